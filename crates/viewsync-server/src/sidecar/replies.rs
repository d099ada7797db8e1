//! How events, outcomes and status are worded for clients.

use bytes::Bytes;
use viewsync::{
    Event, MAX_MESSAGE_BYTES, Member, Origin, Outcome, Phase, Refusal, SendError, SnapshotWriter,
    Uncommitted, Unsaved, View,
};
use viewsync_resp::Value;

/// An event as clients see it: its kind, then its fields.
pub fn tagged<const N: usize>(kind: &'static str, fields: [Value; N]) -> Value {
    Value::array(std::iter::once(Value::bulk(kind)).chain(fields))
}

/// Words an event, and says how many bytes of payload it has. A request for a snapshot is given
/// to `wanted`, which returns the id that the client is to answer it by.
pub fn event(event: Event<'_>, wanted: impl FnOnce(SnapshotWriter) -> u64) -> (Value, usize) {
    let copy = |bytes| Value::Bulk(Bytes::copy_from_slice(bytes));
    let value = match event {
        Event::Message { from, payload } => {
            return (tagged("message", [member(from), copy(payload)]), payload.len());
        }
        Event::Replay { from, payload } => {
            return (tagged("replay", [member(from), copy(payload)]), payload.len());
        }
        Event::SnapshotPart(part) => return (tagged("snapshot-part", [copy(part)]), part.len()),
        Event::View { view, me } => view_event(view, me, false),
        Event::SnapshotWanted(writer) => tagged("snapshot-wanted", [number(wanted(writer))]),
        Event::SnapshotEnd => tagged("snapshot-end", []),
        Event::Reset => tagged("reset", []),
        Event::Minority => tagged("minority", []),
        Event::Primary => tagged("primary", []),
        Event::Excluded => tagged("excluded", []),
    };
    (value, 0)
}

pub fn view_event(view: &View, me: &Member, with_order: bool) -> Value {
    let (id, origin) = (Value::bulk(view.id.to_string()), Value::bulk(origin(view.origin)));
    let order = with_order.then(|| Value::bulk(viewsync_ops::word(view.configuration.order)));
    Value::array(
        [Value::bulk("view"), id, member(me), origin, members(view)].into_iter().chain(order),
    )
}

pub fn unsaved(why: Unsaved) -> Value {
    tagged("unsaved", [Value::bulk(why.to_string())])
}

/// A member's last event.
pub fn left(was_taken_off: bool) -> Value {
    if was_taken_off { tagged("left", [Value::bulk("off-roster")]) } else { tagged("left", []) }
}

/// The event that tells what became of a `SUBMIT`.
pub fn outcome_event(ticket: u64, outcome: Outcome, last: bool) -> Value {
    let (word, detail) = match outcome {
        Outcome::Stable => ("stable", ""),
        Outcome::Refused(refusal) => ("refused", reason(refusal)),
        Outcome::InDoubt => ("in-doubt", if last { "final" } else { "pending" }),
    };
    tagged("outcome", [number(ticket), Value::bulk(word), Value::bulk(detail)])
}

/// The reply to a `SEND`.
pub fn outcome(outcome: Outcome) -> Value {
    match outcome {
        Outcome::Stable => Value::simple("STABLE"),
        Outcome::Refused(refusal) => refused(refusal),
        Outcome::InDoubt => Value::error("INDOUBT the message may or may not have been delivered"),
    }
}

/// The reply to a `SEND` with `COMMITTED`.
pub fn commitment(result: Result<(), Uncommitted>) -> Value {
    match result {
        Ok(()) => Value::simple("COMMITTED"),
        Err(Uncommitted::Refused(refusal)) => refused(refusal),
        Err(Uncommitted::InDoubt) => outcome(Outcome::InDoubt),
    }
}

pub fn refused(refusal: Refusal) -> Value {
    Value::error(format!("REFUSED {}", reason(refusal)))
}

pub fn not_sent(error: SendError) -> Value {
    match error {
        SendError::Refused(refusal) => refused(refusal),
        SendError::TooLarge { .. } => too_large(),
        SendError::Full => Value::error("FULL too many sends are waiting: read events, and retry"),
    }
}

pub fn too_large() -> Value {
    Value::error(format!("ERR payload is larger than {MAX_MESSAGE_BYTES} bytes"))
}

pub fn number(number: u64) -> Value {
    Value::Integer(number.cast_signed())
}

pub fn members(view: &View) -> Value {
    Value::array(view.members.iter().map(member))
}

pub fn phase(phase: Phase) -> &'static str {
    match phase {
        Phase::Seeking => "seeking",
        Phase::Learning => "learning",
        Phase::Primary => "primary",
        Phase::Flushing => "flushing",
        Phase::Minority => "minority",
        Phase::Left => "out",
    }
}

pub fn member(member: &Member) -> Value {
    Value::bulk(member.to_string())
}

fn reason(refusal: Refusal) -> &'static str {
    match refusal {
        Refusal::Minority => "minority",
        Refusal::NotMember => "not-member",
        Refusal::ViewEnded => "view-ended",
        Refusal::DiskFull => "disk-full",
    }
}

fn origin(origin: Origin) -> &'static str {
    match origin {
        Origin::FirstStart => "first-start",
        Origin::NothingLost => "nothing-lost",
        Origin::MayHaveLost => "may-have-lost",
    }
}
