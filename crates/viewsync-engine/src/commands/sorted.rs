//! Single members of sorted sets.

use smallvec::SmallVec;

use super::Words;
use super::arguments::{End, lower, name, pairs};
use crate::call::Call;
use crate::data::Kind::Sorted;
use crate::data::Member;
use crate::error::{Error, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::text::number::float;

pub fn zscore(call: &mut Call, words: &Words) -> Result {
    let set = call.keys.collection(words[1], Sorted)?;
    for member in &words[2..] {
        call.budget.search(member)?;
        call.reply.double_or_null(set.get(member).map(Member::score));
    }
    Ok(())
}

pub fn zmscore(call: &mut Call, words: &Words) -> Result {
    call.reply.array(words.len() - 2);
    zscore(call, words)
}

pub fn rank(call: &mut Call, words: &Words, from: End) -> Result {
    let with_score = match words[3..] {
        [] => false,
        [option] if option.eq_ignore_ascii_case(b"withscore") => true,
        [_] => return Err(SYNTAX),
        _ => return Err(Error::arity(&name(words))),
    };
    let set = call.keys.collection(words[1], Sorted)?;
    let found = set.get(words[2]).map(|member| {
        let below = set.rank(member.score(), |name| name < member.name());
        (if from == End::Front { below } else { set.len() - 1 - below }, member.score())
    });
    match (found, with_score) {
        (None, false) => call.reply.null(),
        (None, true) => call.reply.null_array(),
        (Some((rank, _)), false) => call.reply.integer(rank),
        (Some((rank, score)), true) => {
            call.reply.array(2);
            call.reply.integer(rank);
            call.reply.double(score);
        }
    }
    Ok(())
}

pub fn zincrby(call: &mut Call, words: &Words) -> Result {
    zadd(call, &[words[0], words[1], b"incr", words[2], words[3]])
}

pub fn zadd(call: &mut Call, words: &Words) -> Result {
    let (key, mut rest) = (words[1], &words[2..]);
    let [mut nx, mut xx, mut gt, mut lt, mut counts_changes, mut increments] = [false; 6];
    while let [option, after @ ..] = rest {
        match &lower(option)[..] {
            b"nx" => nx = true,
            b"xx" => xx = true,
            b"gt" => gt = true,
            b"lt" => lt = true,
            b"ch" => counts_changes = true,
            b"incr" => increments = true,
            _ => break,
        }
        rest = after;
    }
    let pairs = pairs(rest).filter(|it| !it.is_empty()).ok_or(SYNTAX)?;
    if nx && xx {
        return fail("ERR XX and NX options at the same time are not compatible");
    }
    if u8::from(nx) + u8::from(gt) + u8::from(lt) > 1 {
        return fail("ERR GT, LT, and/or NX options at the same time are not compatible");
    }
    if increments && pairs.len() > 1 {
        return fail("ERR INCR option supports a single increment-element pair");
    }
    let scores =
        pairs.iter().map(|[score, _]| float(score)).collect::<Result<SmallVec<[f64; 8]>>>()?;

    if increments {
        call.announce("zincr");
    }
    let (mut count, mut last_score) = (0, None);
    for (mut score, [_, member]) in scores.into_iter().zip(pairs) {
        call.budget.search(member)?;
        let old = call.keys.collection(key, Sorted)?.get(member).map(Member::score);
        if if old.is_some() { nx } else { xx } {
            continue;
        }
        if increments {
            score += old.unwrap_or(0.0);
        }
        if score.is_nan() {
            return fail("ERR resulting score is not a number (NaN)");
        }
        if old.is_some_and(|old| (gt && score <= old) || (lt && score >= old)) {
            continue;
        }
        last_score = Some(score);
        if old != last_score {
            count += usize::from(old.is_none() || counts_changes);
            call.edit(Edit::PutScore { key, member, score })?;
        }
    }
    if increments {
        call.reply.double_or_null(last_score)
    } else {
        call.reply.integer(count)
    }
    Ok(())
}
