//! Commands that concern no key.

use super::Words;
use super::arguments::name;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::format::edit::Edit;

pub fn publish(call: &mut Call, words: &Words, is_sharded: bool) -> Result {
    call.require_owner()?;
    call.budget.time_item()?;
    call.reply.integer(call.host.subscribers(words[1], is_sharded));
    call.edit(Edit::Publish { channel: words[1], message: words[2], is_sharded })
}

pub fn ping(call: &mut Call, words: &Words) -> Result {
    match words[1..] {
        [] => call.reply.status("PONG"),
        [message] => call.reply.bulk(message),
        _ => return Err(Error::arity("ping")),
    }
    Ok(())
}

/// Only the owner reads the clocks afresh.
pub fn time(call: &mut Call, _: &Words) -> Result {
    call.require_owner()?;
    call.reply.array(2);
    for part in [call.context.now_ms / 1000, call.context.now_ms % 1000 * 1000] {
        call.reply.bulk(itoa::Buffer::new().format(part).as_bytes());
    }
    Ok(())
}

/// It comes here only when it was queued in a transaction, whose watches have already been checked.
pub fn unwatch(call: &mut Call, _: &Words) -> Result {
    call.reply.ok();
    Ok(())
}

/// For a command that only the connection can carry out.
pub fn misplaced(_: &mut Call, words: &Words) -> Result {
    Err(format!("ERR '{}' is not allowed here", name(words)).into())
}
