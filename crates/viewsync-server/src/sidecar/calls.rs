//! Requests between members: `ASK` and `CALL`, and the `request` events that any connection may `REPLY` to.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bytes::Bytes;
use viewsync::{CallError, Group, Refusal, Request};
use viewsync_resp::Value;

use super::request::{Call, Callee};
use super::{replies, snapshots};

/// Beyond this many, the oldest is taken for one that the client has ignored.
const MAX_UNANSWERED: usize = 1 << 14;

/// The requests that a member has read, and not replied to.
#[derive(Default)]
pub struct Unanswered(Mutex<BTreeMap<u64, Request>>);

impl Unanswered {
    /// Words the request as an event, and says how many bytes of payload that has.
    pub fn open(&self, mut request: Request) -> (Value, usize) {
        let (id, payload) = (snapshots::next_id(), std::mem::take(&mut request.payload));
        let (from, bytes) = (Value::bulk(request.from.to_string()), payload.len());
        let mut open = self.0.lock().unwrap();
        open.insert(id, request);
        if open.len() > MAX_UNANSWERED {
            open.pop_first();
        }
        (replies::tagged("request", [replies::number(id), from, Value::Bulk(payload)]), bytes)
    }

    pub fn reply(&self, id: u64, payload: Bytes) -> Result<(), Value> {
        let request = self.0.lock().unwrap().remove(&id).ok_or_else(cancelled)?;
        request.reply_if_room(payload);
        Ok(())
    }
}

pub fn cancelled() -> Value {
    Value::error("CANCELLED no request with this id is waiting for a reply")
}

pub async fn make(group: &Group, Call { callee, payload, within }: Call) -> Result<Value, Value> {
    let view = group.view().ok_or_else(|| replies::refused(Refusal::NotMember))?;
    match callee {
        Callee::Member(name) => {
            let member =
                view.members.iter().find(|it| *it.server == name || it.to_string() == name);
            let member = member.ok_or_else(|| failure(CallError::Gone))?;
            group.ask(member, payload, within).await.map(Value::Bulk).map_err(failure)
        }
        Callee::All(Some(id)) if id != view.id => Err(replies::refused(Refusal::ViewEnded)),
        Callee::All(_) => {
            let results = group.call_all(&view, payload, within).await;
            Ok(Value::array(results.into_iter().map(|(member, result)| {
                let word = match result {
                    Ok(_) => "reply",
                    Err(CallError::Gone) => "gone",
                    Err(_) => "no-reply",
                };
                let reply = Value::Bulk(result.unwrap_or_default());
                Value::array([replies::member(&member), Value::bulk(word), reply])
            })))
        }
    }
}

fn failure(error: CallError) -> Value {
    match error {
        CallError::Gone => Value::error("GONE the present view has no such member"),
        CallError::NoReply => {
            Value::error("NOREPLY the member may or may not have seen the request")
        }
        CallError::TooLarge => replies::too_large(),
    }
}
