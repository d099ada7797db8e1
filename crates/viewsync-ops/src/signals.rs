//! The ways in which a process is told to end.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::error::Error;
use crate::output::{FLUSH_LIMIT, flush_output};

/// Catches SIGTERM and SIGINT from the moment it is made, so that neither ends the process.
#[derive(Debug)]
pub struct Termination {
    terminate: Signal,
    interrupt: Signal,
}

impl Termination {
    /// Installs the handlers. Must be called inside a tokio runtime.
    pub fn catch() -> io::Result<Termination> {
        Ok(Termination {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    /// Waits for the next of either signal. Cancel-safe.
    pub async fn requested(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }

    /// Waits for the next SIGINT. Cancel-safe.
    pub(crate) async fn interrupted(&mut self) {
        self.interrupt.recv().await;
    }
}

/// Catches SIGHUP, which would otherwise end the process.
pub(crate) fn catch_hangups() -> Result<Signal, Error> {
    signal(SignalKind::hangup()).map_err(Error::io("catch signals"))
}

/// Ends this process at the first panic, in whichever task or thread. The runtime would otherwise carry
/// on without that task, and nothing would restart a server that no longer does its work.
pub(crate) fn end_on_panic() {
    /// What a panic in `main` gives. To abort would keep the sockets open while a core is dumped.
    const EXIT_CODE: i32 = 101;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report must be made on this thread, and blocks if the log's reader has stalled.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(2 * FLUSH_LIMIT);
            std::process::exit(EXIT_CODE);
        });
        flush_output();
        report(panic);
        std::process::exit(EXIT_CODE);
    }));
}

/// Ends this process when its parent ends, however that happens. The parent holds the other end of
/// standard input.
pub(crate) fn end_with_parent() {
    // A stopped process cannot notice its input closing, so the kernel is asked too where it can be.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
}
