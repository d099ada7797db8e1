//! Standard output and standard error, for a process that must never wait for their reader.
//!
//! A write to a full pipe blocks, and a log collector that stalls does so for many servers at once. So
//! lines wait in a queue for a thread of their own, and are dropped and counted if the queue is full.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

/// About 2 MiB of ordinary lines.
const QUEUED_LINES: usize = 8192;
/// How long a reader gets to take the last lines.
pub(crate) const FLUSH_LIMIT: Duration = Duration::from_secs(1);

static STDOUT: OnceLock<Queue> = OnceLock::new();
static STDERR: OnceLock<Queue> = OnceLock::new();

pub(crate) fn stderr() -> &'static Queue {
    STDERR.get_or_init(|| Queue::new(io::stderr()))
}

/// Like `println!`, but neither waits for the reader nor panics if it has gone. See [`flush_output`].
pub fn print_line(line: impl Display) {
    STDOUT.get_or_init(|| Queue::new(io::stdout())).print(line);
}

/// The same for `eprintln!`. The line keeps its place among the logs.
pub fn print_error(line: impl Display) {
    stderr().print(line);
}

/// Blocks until all that was logged or printed has been written, or for a second if a reader has stalled.
///
/// [`run_to_exit`](crate::run_to_exit) and [`Service::shutdown`](crate::Service::shutdown) end with this.
/// Call it before the process ends in any other way.
pub fn flush_output() {
    let deadline = Instant::now() + FLUSH_LIMIT;
    [&STDOUT, &STDERR].into_iter().filter_map(OnceLock::get).for_each(|it| it.drain(deadline));
}

/// How many lines never reached standard error.
pub(crate) fn lost_log_lines() -> usize {
    STDERR.get().map_or(0, Queue::lost)
}

/// Takes each `write` as one line.
pub(crate) struct Queue {
    lines: NonBlocking,
    counts: Arc<Counts>,
    /// To drop this is no way to flush: with a full queue it prints to standard output, and so can block.
    _thread: WorkerGuard,
}

#[derive(Default)]
struct Counts {
    offered: AtomicUsize,
    written: AtomicUsize,
    failed: AtomicUsize,
}

impl Queue {
    fn new(stream: impl Write + Send + 'static) -> Queue {
        let counts = Arc::<Counts>::default();
        let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES).lossy(true);
        let (lines, _thread) = builder.finish(Counted(stream, counts.clone()));
        Queue { lines, counts, _thread }
    }

    fn print(mut self: &Self, line: impl Display) {
        let _ = self.write_all(format!("{line}\n").as_bytes());
    }

    fn lost(&self) -> usize {
        self.lines.error_counter().dropped_lines() + self.counts.failed.load(SeqCst)
    }

    fn drain(&self, deadline: Instant) {
        let offered = self.counts.offered.load(SeqCst);
        while self.counts.written.load(SeqCst) + self.lost() < offered && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.offered.fetch_add(1, SeqCst);
        self.lines.clone().write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The far end of a queue. A line that a full disk or a closed pipe refuses counts as lost.
struct Counted<W>(W, Arc<Counts>);

impl<W: Write> Write for Counted<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Counted(stream, counts) = self;
        let outcome = if stream.write_all(line).is_ok() { &counts.written } else { &counts.failed };
        outcome.fetch_add(1, SeqCst);
        Ok(line.len())
    }

    /// Neither standard stream holds back a whole line.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    fn in_a_minute() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    #[test]
    fn after_a_stall_each_line_has_either_arrived_whole_and_in_order_or_been_counted() {
        const LINES: usize = 4 * QUEUED_LINES;
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::new(writer);
        (0..LINES).for_each(|number| queue.print(format_args!("{number:0100}")));
        let lost = queue.lost();
        assert!(lost > 0);

        let numbers = BufReader::new(reader).lines().map(|it| it.unwrap().parse().unwrap());
        let numbers: Vec<usize> = numbers.take(LINES - lost).collect();
        assert!(numbers.is_sorted_by(|earlier, later| earlier < later));
        queue.drain(in_a_minute());
        assert_eq!(queue.counts.written.load(SeqCst), numbers.len());
    }

    #[test]
    fn lines_for_a_reader_that_has_gone_are_counted() {
        let queue = Queue::new(io::pipe().map(|(_reader, writer)| writer).unwrap());
        (0..3).for_each(|number| queue.print(number));
        queue.drain(in_a_minute());
        assert_eq!(queue.lost(), 3);
    }
}
