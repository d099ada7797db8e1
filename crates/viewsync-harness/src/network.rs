//! Private networks, in which packets can be dropped without harm to anyone else.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const IS_INSIDE: &str = "VIEWSYNC_HARNESS_INSIDE";

/// Whether this program has been through [`enter_namespaces`].
pub fn is_in_namespaces() -> bool {
    env::var_os(IS_INSIDE).is_some()
}

/// Replaces this process with a copy of itself under `unshare` with these flags. Returns in the copy.
pub fn enter_namespaces(flags: &[&str]) -> Result<()> {
    if is_in_namespaces() {
        return Ok(());
    }
    let mut again = tool("unshare");
    again.args(flags).arg(env::current_exe()?).args(env::args_os().skip(1));
    Err(again.env(IS_INSIDE, "1").exec()).context("cannot run unshare")
}

/// A new network namespace starts with its loopback down.
pub fn bring_up_loopback() -> Result<()> {
    run(tool("ip").args(["link", "set", "dev", "lo", "up"]))
}

/// Commands for `nft` that add a rule to `table` for each kind of packet, such as `ip saddr 10.0.0.1`.
///
/// Packets are dropped as they arrive. On the way out, the sender would be told.
pub fn rules_to_drop(table: &str, packets: &[String]) -> String {
    let hook = "type filter hook input priority 0;";
    let start = format!("add table ip {table}; add chain ip {table} input {{ {hook} }}");
    let rules = packets.iter().map(|packet| format!("; add rule ip {table} input {packet} drop"));
    std::iter::once(start).chain(rules).collect()
}

/// `ip` and `nft` live in sbin, which is not on an ordinary user's path.
pub fn tool(name: &str) -> Command {
    let mut command = Command::new(name);
    command.env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default()));
    command
}

/// Runs a tool to its end. If it fails, the error is what it said.
pub fn run(command: &mut Command) -> Result<()> {
    let name = command.get_program().to_string_lossy().into_owned();
    let output = command.output().with_context(|| format!("cannot run {name}"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
