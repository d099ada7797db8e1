//! Unions, intersections and differences. A set counts as a sorted set whose scores are all 1.

use super::Words;
use super::arguments::{at_least, key_count, lower, name, take, take_option};
use crate::call::Call;
use crate::data::{Collection, Kind, Member};
use crate::error::{Error, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::{Budget, STEPS_PER_SEARCH};
use crate::text::number::{float, integer};

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

type Scored<'a> = (&'a [u8], f64);

struct Inputs {
    kind: Kind,
    /// Each with its weight. They are clones, which cost nothing, so that one of them can be overwritten.
    sets: Vec<(Collection, f64)>,
    aggregate: fn(f64, f64) -> f64,
    /// Every score counts as 1.
    only_counts: bool,
    with_scores: bool,
    /// 0 for none.
    limit: usize,
}

fn zero_if_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn sum(one: f64, other: f64) -> f64 {
    zero_if_nan(one + other)
}

impl Inputs {
    /// Of the options, it takes only those that are `allowed`.
    fn read(
        call: &Call,
        kind: Kind,
        keys: &Words,
        mut rest: &Words,
        allowed: &[&str],
    ) -> Result<Inputs> {
        let find =
            |key| call.keys.collection(key, kind).or_else(|_| call.keys.collection(key, Kind::Set));
        let sets = keys.iter().map(|key| Ok((find(key)?.clone(), 1.0))).collect::<Result<_>>()?;
        let mut inputs =
            Inputs { kind, sets, aggregate: sum, only_counts: false, with_scores: false, limit: 0 };
        while let Some(option) = take_option(&mut rest) {
            match allowed.iter().copied().find(|it| it.as_bytes() == &option[..]) {
                Some("weights") if rest.len() >= keys.len() => {
                    for (_, weight) in &mut inputs.sets {
                        *weight =
                            float(take(&mut rest)?).or(fail("ERR weight value is not a float"))?;
                    }
                }
                Some("aggregate") => {
                    let how = lower(take(&mut rest)?);
                    inputs.only_counts = &how[..] == b"count";
                    inputs.aggregate = match &how[..] {
                        b"sum" | b"count" => sum,
                        b"min" => f64::min,
                        b"max" => f64::max,
                        _ => return Err(SYNTAX),
                    }
                }
                Some("withscores") => inputs.with_scores = true,
                Some("limit") => {
                    inputs.limit = at_least(0, take(&mut rest)?, "ERR LIMIT can't be negative")?
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(inputs)
    }

    /// For a command on sorted sets, whose word `at` counts the keys.
    fn read_sorted(call: &Call, words: &Words, at: usize, allowed: &[&str]) -> Result<Inputs> {
        let count = usize::try_from(integer(words[at])?).ok().filter(|&count| count > 0);
        let count = count.ok_or_else(|| {
            format!("ERR at least 1 input key is needed for '{}' command", name(words))
        })?;
        let (keys, rest) = words[at + 1..].split_at_checked(count).ok_or(SYNTAX)?;
        Inputs::read(call, Kind::Sorted, keys, rest, allowed)
    }

    fn score(&self, input: usize, member: &Member) -> f64 {
        let (set, weight) = &self.sets[input];
        weight * if set.kind() == Kind::Sorted && !self.only_counts { member.score() } else { 1.0 }
    }

    fn combine(&self, operation: Operation, budget: &mut Budget) -> Result<Vec<Scored<'_>>> {
        let mut result = Vec::<Scored>::new();
        let mut order = Vec::from_iter(0..self.sets.len());
        // Redis adds scores from the smallest input up, and a sum of floats depends on the order.
        if let (Operation::Intersection, _) | (Operation::Union, Kind::Sorted) =
            (operation, self.kind)
        {
            order.sort_by_key(|&input| self.sets[input].0.len());
        }
        if operation == Operation::Union {
            let mut places = hashbrown::HashMap::new();
            for input in order {
                for member in self.sets[input].0.iter() {
                    budget.search(member.name())?;
                    let place = *places.entry(member.name()).or_insert(result.len());
                    let score = zero_if_nan(self.score(input, member));
                    match result.get_mut(place) {
                        Some((_, total)) => *total = (self.aggregate)(*total, score),
                        None => result.push((member.name(), score)),
                    }
                }
            }
            return Ok(result);
        }
        'members: for member in self.sets[order[0]].0.iter() {
            budget.visit(1)?;
            let mut total = zero_if_nan(self.score(order[0], member));
            for &input in &order[1..] {
                budget.search(member.name())?;
                match (self.sets[input].0.get(member.name()), operation) {
                    (Some(same), Operation::Intersection) => {
                        total = (self.aggregate)(total, self.score(input, same))
                    }
                    (None, Operation::Difference) => {}
                    _ => continue 'members,
                }
            }
            result.push((member.name(), total));
            if result.len() == self.limit {
                break;
            }
        }
        Ok(result)
    }

    fn answer_with_count(&self, call: &mut Call) -> Result {
        call.reply.integer(self.combine(Operation::Intersection, &mut call.budget)?.len());
        Ok(())
    }
}

/// Replaces a key with a set or a sorted set, and answers with its size.
pub fn store<'a>(
    call: &mut Call,
    key: &[u8],
    kind: Kind,
    mut members: impl ExactSizeIterator<Item = Scored<'a>>,
) -> Result {
    call.reply.integer(members.len());
    if members.len() == 0 {
        call.announce("");
    }
    call.delete(key)?;
    members.try_for_each(|(member, score)| match kind {
        Kind::Sorted => call.edit(Edit::PutScore { key, member, score }),
        _ => call.edit(Edit::PutMember { key, member }),
    })
}

pub fn of_sets(call: &mut Call, words: &Words, operation: Operation) -> Result {
    let inputs = Inputs::read(call, Kind::Set, &words[1..], &[], &[])?;
    let members = inputs.combine(operation, &mut call.budget)?;
    call.reply.set(members.len());
    call.budget.timed(members.iter()).for_each(|(name, _)| call.reply.bulk(name));
    Ok(())
}

pub fn store_set(call: &mut Call, words: &Words, operation: Operation) -> Result {
    let inputs = Inputs::read(call, Kind::Set, &words[2..], &[], &[])?;
    let members = inputs.combine(operation, &mut call.budget)?;
    store(call, words[1], Kind::Set, members.into_iter())
}

pub fn sintercard(call: &mut Call, words: &Words) -> Result {
    const TOO_FEW: Error = Error::new("ERR Number of keys can't be greater than number of args");
    let (keys, rest) = words[2..].split_at_checked(key_count(words[1])?).ok_or(TOO_FEW)?;
    // Here Redis finds a bad option before a key of the wrong type.
    Inputs::read(call, Kind::Set, &[], rest, &["limit"])?;
    Inputs::read(call, Kind::Set, keys, rest, &["limit"])?.answer_with_count(call)
}

pub fn zintercard(call: &mut Call, words: &Words) -> Result {
    Inputs::read_sorted(call, words, 1, &["limit"])?.answer_with_count(call)
}

/// The first is not for a command that stores.
fn sorted_options(operation: Operation) -> &'static [&'static str] {
    if operation == Operation::Difference {
        &["withscores"]
    } else {
        &["withscores", "weights", "aggregate"]
    }
}

pub fn of_sorted(call: &mut Call, words: &Words, operation: Operation) -> Result {
    let inputs = Inputs::read_sorted(call, words, 1, sorted_options(operation))?;
    let mut members = inputs.combine(operation, &mut call.budget)?;
    call.budget.spend_each(members.len(), STEPS_PER_SEARCH)?;
    members.sort_unstable_by(|one, other| {
        (one.1 + 0.0).total_cmp(&(other.1 + 0.0)).then_with(|| one.0.cmp(other.0))
    });
    call.reply.scored(call.budget.timed(members.into_iter()), inputs.with_scores);
    Ok(())
}

pub fn store_sorted(call: &mut Call, words: &Words, operation: Operation) -> Result {
    let inputs = Inputs::read_sorted(call, words, 2, &sorted_options(operation)[1..])?;
    let members = inputs.combine(operation, &mut call.budget)?;
    store(call, words[1], Kind::Sorted, members.into_iter())
}
