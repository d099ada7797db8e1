//! One server: a process that sends on schedule, checks what it is given, and writes down what it
//! saw. It uses nothing but the library's public interface.
//!
//! It is part of what is measured, so its steady state makes no system call of its own but to set
//! a timer, and allocates nothing but room for twenty samples a second.

mod alarm;
pub mod brief;
mod logging;
mod payload;
mod recorder;
mod replica;
mod sampler;
mod sender;
mod slot;
mod state;

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use viewsync::{Fleet, Server};

use self::brief::{Brief, Order};
use self::recorder::Recorder;
use crate::plan::layout::group_name;
use crate::record::life::Ending;

/// Runs the server whose brief is in this folder.
pub fn main(folder: &Path) -> Result<()> {
    // Works even while this process is paused. If the lab is gone already, stdin says so.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_name(c"viewsync-lab")?;
    viewsync::close_sockets_before_memory()?;
    // A panic in one task must not leave a half-dead server to be taken for a slow one.
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        std::process::exit(101);
    }));
    let brief = Brief::load(folder)?;
    let recorder = Arc::new(Recorder::create(folder, &brief)?);
    logging::install(&brief.log_filter, &recorder)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(brief, recorder))
}

async fn serve(brief: Brief, recorder: Arc<Recorder>) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let stdin = pipe::Receiver::from_owned_fd(std::io::stdin().as_fd().try_clone_to_owned()?)?;
    let mut lines = BufReader::new(stdin).lines();
    if brief.window.is_none() {
        // Wait for `Order::Form`. Dialling the others while they are being started slows that down.
        lines.next_line().await?.context("the lab has gone")?;
    }
    let fleet = Fleet::from_toml(&brief.fleet)?;
    let server = Server::builder(fleet, &brief.name).data_dir(&brief.data_dir).start().await?;
    let (orders, listener) = watch::channel(None);
    let mut slots = Vec::new();
    for slot in &brief.slots {
        let (group, events) = server.join(&group_name(slot.group))?;
        let slot = slot::MemberSlot::new(&brief, slot, group, recorder.clone())?;
        // Each is a task of its own: waking the future that `block_on` runs costs a system call.
        slots.push(tokio::spawn(slot.run(events, listener.clone())));
    }
    let ending = loop {
        tokio::select! {
            _ = terminate.recv() => {
                server.shutdown().await;
                break Ending::Stopped;
            }
            line = lines.next_line() => {
                let order = serde_json::from_str(&line?.context("the lab has gone")?)?;
                orders.send_replace(Some(order));
                if order == Order::Finish {
                    break Ending::Finished;
                }
            }
        }
    };
    // Dropping these would leave the groups, before the other servers have finished.
    let mut memberships = Vec::new();
    for slot in slots {
        memberships.push(slot.await?);
    }
    recorder.end(ending);
    while ending == Ending::Finished && lines.next_line().await?.is_some() {}
    Ok(())
}
