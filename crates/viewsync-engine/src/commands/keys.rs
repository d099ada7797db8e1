//! Commands that are the same for every type, or for every kind of collection.

use super::Words;
use super::arguments::{are_flush_options, take, take_option};
use crate::call::Call;
use crate::data::{Entry, Kind, Tree};
use crate::error::{Error, NO_SUCH_KEY, Result, SYNTAX, fail, quoted};
use crate::format::edit::{Edit, PieceChange};
use crate::rules::Rules;
use crate::text::glob;
use crate::text::number::integer;

/// Answers with the number of words for which `action` says yes.
pub fn count_each(
    call: &mut Call,
    words: &Words,
    action: impl Fn(&mut Call, &[u8]) -> Result<bool>,
) -> Result {
    let count =
        words.iter().map(|word| action(call, word).map(usize::from)).sum::<Result<usize>>()?;
    call.reply.integer(count);
    Ok(())
}

pub fn exists(call: &mut Call, words: &Words) -> Result {
    count_each(call, &words[1..], |call, key| Ok(call.keys.get(key).is_some()))
}

pub fn del(call: &mut Call, words: &Words) -> Result {
    count_each(call, &words[1..], Call::delete)
}

pub fn type_of(call: &mut Call, words: &Words) -> Result {
    call.reply.status(call.keys.get(words[1]).map_or("none", Entry::type_name));
    Ok(())
}

pub fn rename(call: &mut Call, words: &Words) -> Result {
    let (from, to) = (words[1], words[2]);
    call.keys.get(from).ok_or(NO_SUCH_KEY)?;
    call.reply.ok();
    if from == to { Ok(()) } else { call.edit(Edit::Rename { from, to }) }
}

pub fn renamenx(call: &mut Call, words: &Words) -> Result {
    let (from, to) = (words[1], words[2]);
    call.keys.get(from).ok_or(NO_SUCH_KEY)?;
    let is_free = call.keys.get(to).is_none();
    call.reply.flag(is_free);
    if is_free { call.edit(Edit::Rename { from, to }) } else { Ok(()) }
}

pub fn copy(call: &mut Call, words: &Words) -> Result {
    let (from, to, mut rest) = (words[1], words[2], &words[3..]);
    let mut replaces = false;
    while let Some(option) = take_option(&mut rest) {
        match &option[..] {
            b"replace" => replaces = true,
            b"db" if integer(take(&mut rest)?)? == 0 => {}
            b"db" => return fail("ERR DB index is out of range"),
            _ => return Err(SYNTAX),
        }
    }
    if from == to {
        return fail("ERR source and destination objects are the same");
    }
    let is_allowed = call.keys.get(from).is_some() && (replaces || call.keys.get(to).is_none());
    call.reply.flag(is_allowed);
    if is_allowed { call.edit(Edit::Copy { from, to }) } else { Ok(()) }
}

pub fn dbsize(call: &mut Call, _: &Words) -> Result {
    call.reply.integer(call.listed().iter().map(Tree::len).sum::<usize>());
    Ok(())
}

/// A named user's spares the keys of others. A stamp is told apart only by the plain text that a pattern begins with,
/// since a needless voiding costs no more than a write that is sent again.
pub fn void_stamps(call: &mut Call, _: &Words) -> Result {
    call.require_owner()?;
    let rules = call.rules.as_deref().map(Rules).filter(|it| !it.has_all_keys());
    let mut pay = glob::paying(&mut call.budget);
    let mut outcome = Ok(());
    call.loans.end_where(|key| {
        let is_own = rules.map_or(Ok(true), |it| it.has_key(key, &mut pay));
        is_own.map_err(|error| outcome = Err(error)).unwrap_or(false)
    });
    outcome?;
    for prefix in rules.map_or(vec![Vec::new()], |it| it.key_prefixes().collect()) {
        *call.voidings.entry(prefix).or_default() += 1;
    }
    call.reply.ok();
    Ok(())
}

pub fn flush(call: &mut Call, words: &Words) -> Result {
    if !are_flush_options(&words[1..]) {
        return Err(SYNTAX);
    }
    void_stamps(call, words)?;
    let Some(whole) = call.host.piece() else {
        return if call.keys.key_count() > 0 { call.edit(Edit::Flush) } else { Ok(()) };
    };
    let holdings = call.keys.holdings.all().iter().filter(|it| it.contents.entries().len() > 0);
    let pieces = holdings.filter_map(|it| it.piece.as_ref()).filter(|it| whole.includes(it));
    Vec::from_iter(pieces.map(|it| it.encode()))
        .iter()
        .try_for_each(|piece| call.edit(Edit::Piece { change: PieceChange::Flush, piece }))
}

pub fn len(call: &mut Call, words: &Words, kind: Kind) -> Result {
    call.reply.integer(call.keys.collection(words[1], kind)?.len());
    Ok(())
}

pub fn contains(call: &mut Call, words: &Words, kind: Kind) -> Result {
    call.reply.flag(call.keys.collection(words[1], kind)?.get(words[2]).is_some());
    Ok(())
}

pub fn remove(call: &mut Call, words: &Words, kind: Kind) -> Result {
    count_each(call, &words[2..], |call, member| call.remove(words[1], kind, member))
}

/// The count is exact, so `SAMPLES` is only checked.
pub fn memory(call: &mut Call, words: &Words) -> Result {
    if !words[1].eq_ignore_ascii_case(b"usage") {
        return Err(format!("ERR unsupported command 'memory {}'", quoted(words[1])).into());
    }
    let key = words.get(2).ok_or_else(|| Error::arity("memory|usage"))?;
    for option in words[3..].chunks(2) {
        match option {
            [name, count] if name.eq_ignore_ascii_case(b"samples") && integer(count)? >= 0 => {}
            _ => return Err(SYNTAX),
        }
    }
    match call.keys.get(key) {
        Some(entry) => call.reply.integer(entry.cost() as i64),
        None => call.reply.null(),
    }
    Ok(())
}
