//! A private network with one host for each server, so that cuts are real and harm nobody else.
//!
//! The hosts hang on one bridge. Clients run beside the bridge and are never cut off: a server that
//! has lost its peers but still has its clients is the dangerous kind.

use anyhow::ensure;
use tokio::process::Command;
use viewsync_harness::network;

pub const HOSTS: usize = 6;

pub fn address(host: usize) -> String {
    format!("198.18.0.{}", host + 1)
}

/// Starts this program again as the first process of new namespaces, unless it is that already.
/// When it ends, however it does, every server and link ends with it.
pub fn enter_namespaces() -> anyhow::Result<()> {
    let flags =
        ["--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];
    network::enter_namespaces(&flags)
}

pub async fn build() -> anyhow::Result<()> {
    shell("mount -t tmpfs none /run; ip link add name hub type bridge").await?;
    shell("ip address add 198.18.0.254/24 dev hub; ip link set dev hub up").await?;
    for host in 0..HOSTS {
        let address = address(host);
        shell(&format!(
            "ip netns add h{host}
             ip link add name port{host} type veth peer name eth0 netns h{host}
             ip link set dev port{host} master hub up
             ip -n h{host} address add {address}/24 dev eth0
             ip -n h{host} link set dev eth0 up
             ip -n h{host} link set dev lo up"
        ))
        .await?;
    }
    Ok(())
}

/// A command that runs on a host, under the process id that spawning it reports.
pub fn on_host(host: usize) -> Command {
    let mut command = Command::new("ip");
    command.args(["netns", "exec", &format!("h{host}")]);
    command
}

/// Silently drops every packet from any of `from` to any of `to`, as it arrives.
pub async fn cut(from: &[usize], to: &[usize]) -> anyhow::Result<()> {
    let sources = from.iter().map(|&host| address(host)).collect::<Vec<_>>().join(", ");
    nft(to, &network::rules_to_drop("cuts", &[format!("ip saddr {{ {sources} }}")])).await
}

pub async fn split(one: &[usize], other: &[usize]) -> anyhow::Result<()> {
    tokio::try_join!(cut(one, other), cut(other, one)).map(drop)
}

pub async fn heal() -> anyhow::Result<()> {
    nft(&Vec::from_iter(0..HOSTS), "flush ruleset").await
}

async fn nft(hosts: &[usize], rules: &str) -> anyhow::Result<()> {
    let runs = hosts.iter().map(|&host| async move {
        let status = on_host(host).args(["nft", rules]).status().await?;
        ensure!(status.success(), "nft {rules}: {status}");
        Ok(())
    });
    futures_util::future::try_join_all(runs).await.map(drop)
}

pub async fn shell(script: &str) -> anyhow::Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output().await?;
    ensure!(output.status.success(), "{script}: {output:?}");
    Ok(())
}
