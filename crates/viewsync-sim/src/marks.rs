//! Listens to the protocol's own `tracing` events.
//!
//! Each event at DEBUG or above has a constant message, its *mark*. Marks count how often a rare
//! branch is reached and tell the nemesis when to strike, so the protocol needs no test hooks.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt::{self, Write as _};
use std::io::{Write as _, stdout};
use std::sync::Once;

use tracing::field::{Field, Visit};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber, callsite, span};

use crate::agenda::{Micros, SECOND};

/// The constant message of one of the protocol's log events.
pub type Mark = &'static str;

/// Branches that few runs reach. One that does should make the most of it, and strike there.
pub(crate) const RARE_BRANCHES: &[Mark] = &[
    "fetching chunks of a cut",
    "searching for another holder of a cut",
    "abandoned a ballot whose cut no majority could fetch",
    "took up a value that an earlier ballot may have decided",
    "gave way to a rival coordinator",
    "kept a member only to make up a majority",
    "a ready learner has lost its donor, and asks how the view ends",
    "the first round did not lead to the same plan",
    "the group has gone on without this server",
    "the group has been formed anew without this server",
];

/// How much of a run to print.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verbosity {
    /// Nothing.
    #[default]
    Quiet,
    /// Faults, marks, and what applications are told, messages aside.
    Story,
    /// Also every message, outcome, connection and frame.
    Everything,
}

#[derive(Default)]
struct Listener {
    verbosity: Verbosity,
    now: Micros,
    server: usize,
    known: HashMap<callsite::Identifier, Mark>,
    heard: Vec<(Mark, Option<String>)>,
}

thread_local! {
    static LISTENER: RefCell<Listener> = RefCell::default();
}

/// Starts listening on this thread.
pub(crate) fn listen(verbosity: Verbosity) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        tracing::subscriber::set_global_default(Ear).expect("the simulator is the only subscriber");
    });
    LISTENER.with_borrow_mut(|listener| {
        listener.verbosity = verbosity;
        listener.heard.clear();
    });
}

/// Says whose doing the next log lines are.
pub(crate) fn attribute(now: Micros, server: usize) {
    LISTENER.with_borrow_mut(|listener| (listener.now, listener.server) = (now, server));
}

/// Hands over the marks heard since the last call, each with the ballot that it names, if any.
pub(crate) fn drain(each: impl FnMut((Mark, Option<String>))) {
    LISTENER.with_borrow_mut(|listener| listener.heard.drain(..).for_each(each));
}

/// The name of the server with this index: a to z, then a1 to z1, and so on.
pub(crate) fn server_name(server: usize) -> String {
    let letter = char::from(b'a' + (server % 26) as u8);
    match server / 26 {
        0 => letter.into(),
        lap => format!("{letter}{lap}"),
    }
}

pub(crate) fn print(level: Verbosity, line: fmt::Arguments<'_>) {
    LISTENER.with_borrow(|listener| {
        if listener.verbosity >= level {
            let (seconds, micros) = (listener.now / SECOND, listener.now % SECOND);
            let server = server_name(listener.server);
            // A reader that has seen enough, such as `head`, is no reason to fail the run.
            let _closed = writeln!(stdout(), "{seconds:3}.{micros:06} {server:2} {line}");
        }
    });
}

/// Prints a line of the run's story.
macro_rules! tell {
    ($($line:tt)+) => { $crate::marks::print($crate::marks::Verbosity::Story, format_args!($($line)+)) };
}

/// Prints a line that only the fullest trace wants.
macro_rules! detail {
    ($($line:tt)+) => { $crate::marks::print($crate::marks::Verbosity::Everything, format_args!($($line)+)) };
}

pub(crate) use {detail, tell};

#[derive(Default)]
struct Line {
    message: String,
    fields: String,
    ballot: Option<String>,
}

impl Line {
    fn of(event: &Event<'_>) -> Line {
        let mut line = Line::default();
        event.record(&mut line);
        line
    }
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "ballot" {
            self.ballot = Some(format!("{value:?}"));
        }
        let _infallible = match field.name() {
            "message" => write!(self.message, "{value:?}"),
            name => write!(self.fields, " {name}={value:?}"),
        };
    }
}

struct Ear;

impl Subscriber for Ear {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        if *metadata.level() == Level::TRACE { Interest::sometimes() } else { Interest::always() }
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        *metadata.level() != Level::TRACE
            || LISTENER.with_borrow(|listener| listener.verbosity == Verbosity::Everything)
    }

    fn event(&self, event: &Event<'_>) {
        let verbosity = LISTENER.with_borrow_mut(|listener| {
            if *event.metadata().level() != Level::TRACE {
                let mark = listener.known.entry(event.metadata().callsite());
                let mark = *mark.or_insert_with(|| Line::of(event).message.leak());
                let ballot = event.metadata().fields().field("ballot");
                listener.heard.push((mark, ballot.and_then(|_| Line::of(event).ballot)));
            }
            listener.verbosity
        });
        if verbosity > Verbosity::Quiet {
            let line = Line::of(event);
            tell!("    {}{}", line.message, line.fields);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
