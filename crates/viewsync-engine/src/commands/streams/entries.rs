//! Adding, listing and removing entries.

use super::{id, id_or, ids, interval, put, remove, stream, write_entries};
use crate::call::Call;
use crate::commands::Words;
use crate::commands::arguments::{End, lower, pairs, take, take_option};
use crate::data::Kind;
use crate::data::stream::{Head, Id, entry_name, entry_value, is_record};
use crate::error::{Error, NO_SUCH_KEY, Result, SYNTAX, fail};
use crate::limits::{ENTRY_TOO_LARGE, MAX_ENTRY_BYTES};
use crate::text::number::integer;

/// As in Redis, a trim with `~` removes no more, unless it has a `LIMIT`.
const APPROXIMATE_LIMIT: usize = 10_000;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLen(usize),
    MinId(Id),
}

/// Those of `XADD` and `XTRIM`.
#[derive(Default)]
struct Options {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<usize>,
    needs_stream: bool,
}

impl Options {
    /// Takes the words before the first that is no option.
    fn take(rest: &mut &Words, is_add: bool) -> Result<Options> {
        let not_negative = |word, error| usize::try_from(integer(word)?).or(fail(error));
        let mut options = Options::default();
        while let [word, more @ ..] = *rest {
            match (&lower(word)[..], more) {
                (b"maxlen" | b"minid", [_, ..]) if options.threshold.is_some() => {
                    return fail(
                        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                    );
                }
                (option @ (b"maxlen" | b"minid"), [first, ..]) => {
                    let has_sign = more.len() > 1 && matches!(*first, b"~" | b"=");
                    options.is_approximate = has_sign && *first == b"~";
                    *rest = &more[usize::from(has_sign)..];
                    options.threshold = Some(match (option, take(rest)?) {
                        (b"minid", word) => Threshold::MinId(id(word)?),
                        (_, word) => Threshold::MaxLen(not_negative(
                            word,
                            "ERR The MAXLEN argument must be >= 0.",
                        )?),
                    });
                }
                (b"limit", [limit, more @ ..]) => {
                    options.limit =
                        Some(not_negative(limit, "ERR The LIMIT argument must be >= 0.")?);
                    *rest = more;
                }
                (b"nomkstream", _) if is_add => (options.needs_stream, *rest) = (true, more),
                _ => break,
            }
        }
        Ok(options)
    }

    fn check(&self, is_add: bool) -> Result {
        match (self.threshold, self.limit) {
            (None, Some(1..)) => fail(
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
            ),
            (None, _) if !is_add => {
                fail("ERR syntax error, XTRIM must be called with a trimming strategy")
            }
            (_, Some(_)) if !self.is_approximate => {
                fail("ERR syntax error, LIMIT cannot be used without the special ~ option")
            }
            _ => Ok(()),
        }
    }

    /// Gives the number of entries that it removed.
    fn trim(&self, call: &mut Call, key: &[u8]) -> Result<usize> {
        let Some(threshold) = self.threshold else { return Ok(0) };
        let held = stream(&call.keys, key)?;
        let (len, head) = (held.len(), Head { last_id: held.last_id(), ..held.head() });
        let excess = match threshold {
            Threshold::MaxLen(most) => len.saturating_sub(most),
            Threshold::MinId(least) => len - held.entry_ranks(least..=Id::MAX).len(),
        };
        let limit = self.limit.or(self.is_approximate.then_some(APPROXIMATE_LIMIT));
        let (first, count) =
            (held.0.len() - len, excess.min(limit.filter(|it| *it > 0).unwrap_or(excess)));
        if count > 0 {
            call.announce("xtrim");
            call.remove_range(key, Kind::Stream, first..first + count)?;
            put_head(
                call,
                key,
                Head { removed: head.removed.saturating_add(count as u64), ..head },
            )?;
        }
        Ok(count)
    }
}

pub(super) fn put_head(call: &mut Call, key: &[u8], head: Head) -> Result {
    put(call, key, Head::NAME, &head.value())
}

/// What `XADD` has in the place of an ID.
#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Any,
    InMs(u64),
    Exactly(Id),
}

impl Wanted {
    fn parse(word: &[u8]) -> Result<Wanted> {
        match word {
            b"*" => Ok(Wanted::Any),
            [ms @ .., b'-', b'*'] if !ms.contains(&b'-') => Ok(Wanted::InMs(id_or(ms, 0)?.ms())),
            _ => id(word).map(Wanted::Exactly),
        }
    }

    fn after(self, last: Id, now_ms: u64) -> Result<Id> {
        let Some(next) = last.next() else {
            return fail(
                "ERR The stream has exhausted the last possible ID, unable to add more items",
            );
        };
        match self {
            Wanted::Any => Ok(next.max(Id::new(now_ms, 0))),
            Wanted::InMs(ms) if ms >= next.ms() => Ok(next.max(Id::new(ms, 0))),
            Wanted::Exactly(id) if id >= next => Ok(id),
            _ => fail(
                "ERR The ID specified in XADD is equal or smaller than the target stream top item",
            ),
        }
    }
}

pub fn xadd(call: &mut Call, words: &Words) -> Result {
    let (key, mut rest) = (words[1], &words[2..]);
    let options = Options::take(&mut rest, true)?;
    let wanted = take(&mut rest).map_or(Ok(Wanted::Any), Wanted::parse)?;
    options.check(true)?;
    if pairs(rest).is_none_or(<[_]>::is_empty) {
        return Err(Error::arity("xadd"));
    } else if wanted == Wanted::Exactly(Id::ZERO) {
        return fail("ERR The ID specified in XADD must be greater than 0-0");
    }
    let held = stream(&call.keys, key)?;
    if !held.exists() && options.needs_stream {
        call.reply.null();
        return Ok(());
    }
    let id = wanted.after(held.last_id(), call.context.now_ms)?;
    let (name, value) = (entry_name(id), entry_value(rest));
    if name.len() + value.len() > MAX_ENTRY_BYTES {
        return Err(call.budget.refuse(ENTRY_TOO_LARGE));
    } else if !held.exists() {
        put_head(call, key, Head::default())?;
    }
    call.reply.bulk(&id.text());
    put(call, key, &name, &value)?;
    options.trim(call, key).map(drop)
}

pub fn xtrim(call: &mut Call, words: &Words) -> Result {
    let mut rest = &words[2..];
    let options = Options::take(&mut rest, false)?;
    if !rest.is_empty() {
        return Err(SYNTAX);
    }
    options.check(false)?;
    options.trim(call, words[1]).map(|count| call.reply.integer(count))
}

pub fn xlen(call: &mut Call, words: &Words) -> Result {
    call.reply.integer(stream(&call.keys, words[1])?.len());
    Ok(())
}

pub fn xrange(call: &mut Call, words: &Words, from: End) -> Result {
    let ids = if from == End::Front {
        interval(words[2], words[3])
    } else {
        interval(words[3], words[2])
    }?;
    let (mut count, mut rest) = (usize::MAX, &words[4..]);
    while let Some(option) = take_option(&mut rest) {
        if &option[..] != b"count" {
            return Err(SYNTAX);
        }
        count = integer(take(&mut rest)?)?.max(0) as usize;
    }
    let held = stream(&call.keys, words[1])?;
    if held.exists() && count == 0 {
        call.reply.null_array();
        return Ok(());
    }
    write_entries(call, words[1], from.window(held.entry_ranks(ids), 0, count), from)
}

pub fn xdel(call: &mut Call, words: &Words) -> Result {
    let (key, held) = (words[1], stream(&call.keys, words[1])?);
    let (mut head, mut count) = (Head { last_id: held.last_id(), ..held.head() }, 0);
    for id in if held.exists() { ids(&words[2..])? } else { Vec::new() } {
        if remove(call, key, &entry_name(id))?.is_some() {
            (head.max_deleted_id, count) = (head.max_deleted_id.max(id), count + 1);
        }
    }
    call.reply.integer(count);
    head.removed = head.removed.saturating_add(count);
    if count > 0 { put_head(call, key, head) } else { Ok(()) }
}

pub fn xsetid(call: &mut Call, words: &Words) -> Result {
    let (key, last_id, mut rest) = (words[1], id(words[2])?, &words[3..]);
    let (mut added, mut max_deleted_id) = (None, Id::ZERO);
    while let Some(option) = take_option(&mut rest) {
        match (&option[..], take(&mut rest)?) {
            (b"entriesadded", word) => {
                added = Some(
                    u64::try_from(integer(word)?).or(fail("ERR entries_added must be positive"))?,
                );
            }
            (b"maxdeletedid", word) => max_deleted_id = id(word)?,
            _ => return Err(SYNTAX),
        }
        if last_id < max_deleted_id {
            return fail(
                "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id",
            );
        }
    }
    let held = stream(&call.keys, key)?;
    let old = held.head();
    if !held.exists() {
        return Err(NO_SUCH_KEY);
    } else if last_id < old.max_deleted_id {
        return fail("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
    } else if held.last_entry().is_some_and(|it| last_id < Id::of(it)) {
        return fail("ERR The ID specified in XSETID is smaller than the target stream top item");
    }
    let Some(removed) = added.map_or(Some(old.removed), |it| it.checked_sub(held.len() as u64))
    else {
        return fail(
            "ERR The entries_added specified in XSETID is smaller than the target stream length",
        );
    };
    let max_deleted_id =
        if max_deleted_id == Id::ZERO { old.max_deleted_id } else { max_deleted_id };
    call.reply.ok();
    put_head(call, key, Head { last_id, max_deleted_id, removed })
}

/// Redis's commands cannot set all that a stream has, and one `RESTORE` cannot carry a large one. So a backup is restored by this.
pub fn xload(call: &mut Call, words: &Words) -> Result {
    let records = pairs(&words[2..]).ok_or(Error::arity("xload"))?;
    if !records.iter().all(|[name, value]| is_record(name, value)) {
        return fail("ERR these are not the records of a stream's backup");
    } else if !stream(&call.keys, words[1])?.exists() {
        put_head(call, words[1], Head::default())?;
    }
    call.reply.ok();
    records.iter().try_for_each(|[name, value]| put(call, words[1], name, value))
}
