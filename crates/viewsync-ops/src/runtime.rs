//! The runtime of a server's process.

use std::time::Duration;

use crate::output::flush_output;

/// How long a note that is still being written gets, once all else is over.
const LAST_WRITES: Duration = Duration::from_secs(1);
/// Idle threads are woken by turns, so as many stay as there are jobs in this time. Tokio's own is 10 s.
const IDLE_THREADS_LAST: Duration = Duration::from_secs(1);

/// Runs a program's work on the calling thread. Unlike `#[tokio::main]`, it does not wait for ever for a
/// blocking call that hangs, at a time when no signal can end the process. It then [flushes](flush_output) the log.
///
/// # Panics
///
/// If the runtime cannot be started.
pub fn run_to_exit<T>(main: impl Future<Output = T>) -> T {
    // The disk's threads wake their tasks through that queue. At tokio's 31, a connection that always has
    // more to read lets in a few dozen of their answers a second.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_keep_alive(IDLE_THREADS_LAST)
        .global_queue_interval(2)
        .enable_all()
        .build();
    let runtime = runtime.expect("the process can start a runtime");
    let outcome = runtime.block_on(main);
    runtime.shutdown_timeout(LAST_WRITES);
    flush_output();
    outcome
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{RecvTimeoutError, channel};

    use super::*;

    #[test]
    fn a_blocking_call_that_hangs_does_not_keep_the_process_alive() {
        let ((release, hang), (report, reports)) = (channel(), channel());
        run_to_exit(async {
            let (begin, begun) = tokio::sync::oneshot::channel();
            tokio::task::spawn_blocking(move || {
                begin.send(()).unwrap();
                report.send(hang.recv_timeout(Duration::from_secs(30)))
            });
            begun.await.unwrap();
        });
        let _ = release.send(());
        assert_ne!(reports.recv().unwrap(), Err(RecvTimeoutError::Timeout));
    }
}
