//! Listing keys and members. They are kept in the order of a fixed hash, and a cursor is the next hash, so a
//! scan gives whatever is there throughout exactly once, whichever members answer it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;

use super::arguments::{take, take_option};
use super::{Command, Words};
use crate::call::Call;
use crate::data::{CURSOR_BITS, Entry, Kind, Tree};
use crate::error::{Error, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::Budget;
use crate::reply::Reply;
use crate::rules::Rules;
use crate::text::glob;
use crate::text::number::{format_float, integer};

/// Redis gives a collection of up to this size in one reply, whatever the count.
const WHOLE_UP_TO: usize = 128;
/// `COUNT` is a hint, so a larger one gets a shorter page and no error.
const MAX_PAGE: usize = 10_000;
/// About how many keys are looked at for a page of a user's own.
const LEAST_SEARCHED: usize = 2048;
const END_OF_ORDERS: u64 = 1 << CURSOR_BITS;

#[derive(Default)]
struct Options<'a> {
    count: usize,
    pattern: Option<&'a [u8]>,
    type_name: Option<&'a [u8]>,
    omits_values: bool,
}

impl<'a> Options<'a> {
    fn parse(mut rest: &Words<'a>, kind: Option<Kind>) -> Result<Options<'a>> {
        let mut options = Options { count: 10, ..Options::default() };
        while let Some(option) = take_option(&mut rest) {
            match (&option[..], kind) {
                (b"count", _) => match integer(take(&mut rest)?)? {
                    ..=0 => return Err(SYNTAX),
                    count => options.count = count as usize,
                },
                (b"match", _) => options.pattern = Some(take(&mut rest)?),
                (b"type", None) => options.type_name = Some(take(&mut rest)?),
                (b"novalues", Some(Kind::Hash)) => options.omits_values = true,
                (b"novalues", _) => return fail("ERR NOVALUES option can only be used in HSCAN"),
                _ => return Err(SYNTAX),
            }
        }
        Ok(options)
    }

    fn matches(&self, name: &[u8], budget: &mut Budget) -> Result<bool> {
        self.pattern.map_or(Ok(true), |pattern| glob::matches(pattern, name, budget))
    }
}

fn cursor(word: &[u8]) -> Result<u64> {
    str::from_utf8(word).ok().and_then(|it| it.parse().ok()).ok_or(Error::new("ERR invalid cursor"))
}

/// Begins the reply with the next cursor, and gives each tree's ranks that come before that.
fn page<T: Clone>(
    trees: &[Tree<T>],
    cursor: u64,
    count: usize,
    reply: &mut Reply,
) -> Vec<Range<usize>> {
    let order_at = |tree: &Tree<T>, rank| tree.range(rank..tree.len()).next().map(|it| it.0);
    let start = |tree: &Tree<T>| tree.rank(cursor, |_| false);
    let last = trees.iter().filter_map(|it| order_at(it, start(it) + count - 1)).min();
    // Names with one hash go in one page, since no cursor lies between them.
    let end = |tree: &Tree<T>| last.map_or(tree.len(), |last| tree.rank(last, |_| true));
    let next = trees.iter().filter_map(|it| order_at(it, end(it))).min();
    begin_page(next.unwrap_or(0), reply);
    trees.iter().map(|it| start(it)..end(it)).collect()
}

fn begin_page(next: u64, reply: &mut Reply) {
    reply.array(2);
    reply.bulk(itoa::Buffer::new().format(next).as_bytes());
}

fn ranks_between(tree: &Tree<Entry>, from: u64, to: u64) -> Range<usize> {
    tree.rank(from.min(to), |_| false)..tree.rank(to, |_| false)
}

/// A hash lets its key's name be guessed. So this user's page ends at a key of its own or, if there are too few of
/// those nearby, at a distance that depends only on the rough number of keys.
fn end_of_users_page(
    trees: &[Tree<Entry>],
    cursor: u64,
    count: usize,
    rules: Rules,
    budget: &mut Budget,
) -> Result<u64> {
    let keys = trees.iter().map(Tree::len).sum::<usize>().next_power_of_two();
    let distance = END_OF_ORDERS / keys as u64 * count.max(LEAST_SEARCHED) as u64;
    let mut end = cursor.saturating_add(distance).min(END_OF_ORDERS);
    let mut own = BTreeSet::new();
    for tree in trees {
        for (order, entry) in tree.range(ranks_between(tree, cursor, end)) {
            if *order >= end {
                break;
            }
            budget.visit(1)?;
            if rules.has_key(entry.key(), &mut glob::paying(budget))?
                && own.insert(*order)
                && own.len() > count
            {
                end = own.pop_last().expect("it has some");
            }
        }
    }
    Ok(end)
}

/// Lists these ranks of each tree.
fn list_keys(
    call: &mut Call,
    pages: Vec<(Tree<Entry>, Range<usize>)>,
    options: &Options,
) -> Result {
    call.budget.visit(pages.iter().map(|it| it.1.len()).sum())?;
    let (mut listed, mut due) = (Vec::new(), Vec::new());
    for (_, entry) in pages.iter().flat_map(|(tree, ranks)| tree.range(ranks.clone())) {
        call.budget.time_item()?;
        let has_type = |name: &[u8]| name.eq_ignore_ascii_case(entry.type_name().as_bytes());
        if options.type_name.is_none_or(has_type)
            && call.rules.as_ref().map_or(Ok(true), |it| {
                Rules(it).has_key(entry.key(), &mut glob::paying(&mut call.budget))
            })?
            && options.matches(entry.key(), &mut call.budget)?
        {
            if entry.is_due(call.context.expired_before_ms) {
                due.push(entry.clone())
            } else {
                listed.push(entry.key())
            }
        }
    }
    call.reply.bulks(call.budget.timed(listed.into_iter()));
    // While they are shared, each edit would copy its way down the tree.
    drop(pages);
    due.iter().try_for_each(|entry| call.edit(Edit::Expire { key: entry.key() }))
}

/// What every key begins with that a command for every group may concern.
pub fn prefix_of_keys(command: &Command, words: &Words) -> Vec<u8> {
    let pattern = match command.name {
        "keys" => Some(words[1]),
        "scan" => Options::parse(&words[2..], None).ok().and_then(|it| it.pattern),
        _ => None,
    };
    glob::literal_prefix(pattern.unwrap_or_default())
}

pub fn keys(call: &mut Call, words: &Words) -> Result {
    let options = Options { pattern: Some(words[1]), ..Options::default() };
    let pages = call.listed().into_iter().map(|it| (it.clone(), 0..it.len())).collect();
    list_keys(call, pages, &options)
}

pub fn scan(call: &mut Call, words: &Words) -> Result {
    let (cursor, options) = (cursor(words[1])?, Options::parse(&words[2..], None)?);
    let trees = call.listed();
    let count = options.count.min(MAX_PAGE);
    let ranks = match call.rules.as_deref().map(Rules).filter(|it| !it.has_all_keys()) {
        None => page(&trees, cursor, count, &mut call.reply),
        Some(rules) => {
            let end = end_of_users_page(&trees, cursor, count, rules, &mut call.budget)?;
            begin_page(end % END_OF_ORDERS, &mut call.reply);
            trees.iter().map(|it| ranks_between(it, cursor, end)).collect()
        }
    };
    list_keys(call, trees.into_iter().zip(ranks).collect(), &options)
}

pub fn members(call: &mut Call, words: &Words, kind: Kind) -> Result {
    let (cursor, held) = (cursor(words[2])?, call.keys.collection(words[1], kind)?);
    let options = Options::parse(if held.is_empty() { &[] } else { &words[3..] }, Some(kind))?;
    let count = if held.len() <= WHOLE_UP_TO { WHOLE_UP_TO } else { options.count.min(MAX_PAGE) };
    let ranks = page(slice::from_ref(held.by_name()), cursor, count, &mut call.reply).remove(0);
    call.budget.visit(ranks.len())?;
    let candidates = if ranks.len() == held.len() {
        held.listed()
    } else {
        held.by_name().range(ranks).map(|it| &it.1).collect()
    };
    let mut listed = Vec::new();
    for member in candidates {
        if options.matches(member.name(), &mut call.budget)? {
            listed.push(member);
        }
    }
    let in_pairs = kind != Kind::Set && !options.omits_values;
    call.reply.array(listed.len() * (1 + usize::from(in_pairs)));
    for member in listed {
        call.reply.bulk(member.name());
        match kind {
            Kind::Sorted => call.reply.bulk(&format_float(member.score())),
            _ if in_pairs => call.reply.bulk(member.value()),
            _ => {}
        }
    }
    Ok(())
}
