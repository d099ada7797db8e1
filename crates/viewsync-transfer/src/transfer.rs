//! Copying keys from one store to another, in three passes over the source: check, copy and verify.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use hashbrown::HashMap;
use viewsync_ops::{print_error, print_line, size};

use crate::scratch;
use crate::store::{Found, Held, Store, Write, quoted};

/// A batch of keys grows until it has either.
const BATCH_KEYS: usize = 2000;
const BATCH_BYTES: usize = 4 << 20;
const SHOW_EVERY: Duration = Duration::from_secs(1);
const EXAMPLES: usize = 10;
/// Three machines' clocks judge a deadline, and an old Redis gives it only roughly.
pub const CLOCKS_DIFFER_MS: u64 = 1000;

#[derive(Debug, Clone, clap::Args)]
pub struct Choices {
    /// Copy only the keys that match this pattern, which is written as for KEYS
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<String>,
    /// What to do where the destination has another value, or an earlier deadline
    #[arg(long, value_enum, default_value = "refuse", value_name = "WHAT")]
    if_different: IfDifferent,
    /// Leave out the keys that cannot be carried, and say how many there were
    #[arg(long)]
    skip_unsupported: bool,
    /// Only check, and say what would be copied
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum IfDifferent {
    /// Write nothing at all
    Refuse,
    /// Leave the destination's value
    Keep,
    /// Overwrite it, even if it is a newer sale
    Replace,
}

/// How the destination stands to a key of the source.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Missing,
    Same,
    /// The same value expires later there. The cache postpones every deadline when its time steps forward.
    Later,
    /// The same value expires later in the cache, which is the source. It is copied again, since a hold must not end early.
    Outlived,
    Different,
    Unsupported,
}

impl Standing {
    fn of(source: &Held, destination: &Found, is_from_cache: bool) -> Standing {
        let own = match destination {
            Found::Nothing => return Standing::Missing,
            Found::Value(own) if own.value == source.value => own,
            _ => return Standing::Different,
        };
        match (source.deadline_ms, own.deadline_ms) {
            (None, None) => Standing::Same,
            (Some(wanted), Some(own)) if wanted.abs_diff(own) <= CLOCKS_DIFFER_MS => Standing::Same,
            (Some(wanted), Some(own)) if own > wanted => Standing::Later,
            (Some(_), Some(_)) if is_from_cache => Standing::Outlived,
            _ => Standing::Different,
        }
    }
}

/// What is known of one key.
struct Note {
    /// Before anything was written.
    standing: Standing,
    /// From its being written until it is verified.
    is_unverified: bool,
}

/// A count of keys, with the first few.
#[derive(Default)]
struct Tally {
    count: usize,
    examples: String,
}

fn keys(count: usize) -> String {
    format!("{count} key{}", if count == 1 { "" } else { "s" })
}

impl Tally {
    fn add(&mut self, key: &[u8], why: &str) {
        self.count += 1;
        if self.count <= EXAMPLES {
            self.examples +=
                &format!("\n  {}{}{why}", quoted(key), if why.is_empty() { "" } else { ": " });
        } else if self.count == EXAMPLES + 1 {
            self.examples += "\n  and more";
        }
    }
}

pub struct Transfer {
    choices: Choices,
    /// A scan may give a key twice.
    notes: HashMap<Vec<u8>, Note>,
    unsupported: Tally,
    different: Tally,
    later: usize,
    written: usize,
    /// What the keys to be written count against the cache's limit, and what those that they replace do.
    added_bytes: u64,
    freed_bytes: u64,
}

type Batch = Vec<(Vec<u8>, Found)>;

/// Keys that one store had and the other lacked. Each is wrong, unless it was about to expire by its holder's own clock.
fn tally_lasting(
    keys: &[Vec<u8>],
    holder: &mut Store,
    why: &str,
    wrong: &mut Tally,
) -> anyhow::Result<()> {
    for keys in keys.chunks(BATCH_KEYS) {
        let lasting = keys.iter().zip(holder.lives_ms(keys)?).filter(|it| it.1 > CLOCKS_DIFFER_MS);
        lasting.for_each(|(key, _)| wrong.add(key, why));
    }
    Ok(())
}

/// Of the keys that both stores have with one deadline, that which lasts longest. It shows how their clocks differ.
#[derive(Default)]
struct Witness(Option<(u64, Vec<u8>)>);

impl Witness {
    fn consider(&mut self, key: &[u8], held: &Held, standing: Standing) {
        if let Some(deadline_ms) = held.deadline_ms.filter(|_| standing == Standing::Same)
            && self.0.as_ref().is_none_or(|it| it.0 < deadline_ms)
        {
            self.0 = Some((deadline_ms, key.into()));
        }
    }

    fn check_clocks(self, source: &mut Store, destination: &mut Store) -> anyhow::Result<()> {
        let Some((_, key)) = self.0 else { return Ok(()) };
        // In this order, a delay can only hide a difference. The deadlines may themselves differ a little.
        let there_ms = destination.lives_ms(&[&key])?[0];
        let early_ms = source.lives_ms(&[&key])?[0].saturating_sub(there_ms);
        ensure!(
            early_ms <= 2 * CLOCKS_DIFFER_MS,
            "keys such as {} expire {} s sooner in {} than in {}: set the clock that is wrong",
            quoted(&key),
            early_ms / 1000,
            destination.name(),
            source.name()
        );
        Ok(())
    }
}

impl Choices {
    fn writes(&self, standing: Standing) -> bool {
        match standing {
            Standing::Missing | Standing::Outlived => true,
            Standing::Later | Standing::Different => self.if_different == IfDifferent::Replace,
            Standing::Same | Standing::Unsupported => false,
        }
    }

    /// Reads every key of the source. Another thread does that, while this one takes the batch before.
    fn pass(
        &self,
        step: &str,
        source: &mut Store,
        mut take: impl FnMut(Batch) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        source.check_current()?;
        let pattern = self.pattern.as_deref();
        let total = pattern.is_none().then(|| source.key_count()).flatten();
        let total = total.map(|it| format!(" of {it}")).unwrap_or_default();
        let (read, batches) = mpsc::sync_channel(1);
        std::thread::scope(|scope| {
            let reader = scope.spawn(move || {
                let (mut cursor, mut count) = (0, 16);
                loop {
                    let (next, keys) = source.scan(cursor, count, pattern)?;
                    let found = source.read(&Vec::from_iter(keys.iter().map(Vec::as_slice)))?;
                    let batch = Batch::from_iter(keys.into_iter().zip(found));
                    let bytes =
                        batch.iter().map(|(key, found)| memory_bytes(key, found)).sum::<usize>();
                    count =
                        (count * BATCH_BYTES / bytes.max(1)).clamp(1, BATCH_KEYS.min(2 * count));
                    cursor = next;
                    if read.send(batch).is_err() || cursor == 0 {
                        return source.check_current();
                    }
                }
            });
            let (mut done, mut shown_at) = (0, Instant::now());
            for batch in batches {
                done += batch.len();
                take(batch)?;
                if shown_at.elapsed() >= SHOW_EVERY {
                    shown_at = Instant::now();
                    print_error(format!("{step}: {done}{total} keys"));
                }
            }
            reader.join().expect("the reader has not panicked")
        })
    }
}

fn memory_bytes(key: &[u8], found: &Found) -> usize {
    match found {
        Found::Value(it) => it.value.memory_bytes(key),
        _ => 0,
    }
}

/// The keys of a batch that can be carried, each with what the destination has. The others go to `unsupported`.
fn beside(
    batch: Batch,
    destination: &mut Store,
    mut unsupported: impl FnMut(Vec<u8>, &str),
) -> anyhow::Result<Vec<(Vec<u8>, Held, Found)>> {
    let carried = carried(batch, destination, &mut unsupported);
    let found = destination.read(&Vec::from_iter(carried.iter().map(|it| &it.0[..])))?;
    Ok(carried.into_iter().zip(found).map(|((key, held), found)| (key, held, found)).collect())
}

fn carried(
    batch: Batch,
    destination: &Store,
    mut unsupported: impl FnMut(Vec<u8>, &str),
) -> Vec<(Vec<u8>, Held)> {
    let mut carried = Vec::with_capacity(batch.len());
    for (key, found) in batch {
        match found {
            Found::Nothing => {}
            Found::Unsupported(why) => unsupported(key, &why),
            Found::Value(held) => match destination.objection(&key, &held.value) {
                Some(why) => unsupported(key, why),
                None => carried.push((key, held)),
            },
        }
    }
    carried
}

impl Transfer {
    pub fn new(choices: Choices) -> Transfer {
        let (notes, unsupported, different, later, written, added_bytes, freed_bytes) =
            Default::default();
        Transfer {
            choices,
            notes,
            unsupported,
            different,
            later,
            written,
            added_bytes,
            freed_bytes,
        }
    }

    fn to_write(&self) -> usize {
        self.notes.values().filter(|it| self.choices.writes(it.standing)).count()
    }

    /// Leaves the destination as it is. Returns whether to go on and copy.
    pub fn check(&mut self, source: &mut Store, destination: &mut Store) -> anyhow::Result<bool> {
        destination.void_earlier_writes().context("nothing was written")?;
        let checked = self.survey(source, destination).and_then(|samples| {
            self.check_findings(destination)?;
            let goes_on = !self.choices.dry_run && self.to_write() > 0;
            for (type_name, (key, held)) in samples.iter().filter(|_| goes_on) {
                let tried = destination.try_writing(key, &held.value);
                tried.with_context(|| {
                    format!("cannot write a {type_name} such as {}", quoted(key))
                })?;
            }
            Ok(goes_on)
        });
        checked.context("nothing was written")
    }

    /// Notes how each key stands. Returns one of each type that is to be written.
    fn survey(
        &mut self,
        source: &mut Store,
        destination: &mut Store,
    ) -> anyhow::Result<BTreeMap<&'static str, (Vec<u8>, Held)>> {
        let Transfer {
            choices,
            notes,
            unsupported,
            different,
            later,
            added_bytes,
            freed_bytes,
            ..
        } = self;
        let (mut samples, is_from_cache) = (BTreeMap::new(), source.is_cache());
        let mut witness = Witness::default();
        choices.pass("checking", source, |mut batch| {
            batch.retain(|it| !notes.contains_key(&it.0));
            let pairs = beside(batch, destination, |key, why| {
                unsupported.add(&key, why);
                notes.insert(key, Note { standing: Standing::Unsupported, is_unverified: false });
            })?;
            for (key, held, found) in pairs {
                let standing = Standing::of(&held, &found, is_from_cache);
                witness.consider(&key, &held, standing);
                match standing {
                    Standing::Different => different.add(&key, ""),
                    Standing::Later if choices.writes(standing) => different.add(&key, ""),
                    Standing::Later => *later += 1,
                    _ => {}
                }
                if choices.writes(standing) {
                    destination.check_scratch(&key, &held.value)?;
                    *added_bytes += held.value.memory_bytes(&key) as u64;
                    *freed_bytes += memory_bytes(&key, &found) as u64;
                    if scratch::has_room(&key) {
                        samples
                            .entry(held.value.type_name())
                            .or_insert_with(|| (key.clone(), held));
                    }
                }
                notes.insert(key, Note { standing, is_unverified: false });
            }
            Ok(())
        })?;
        witness.check_clocks(source, destination)?;
        Ok(samples)
    }

    fn check_findings(&self, destination: &mut Store) -> anyhow::Result<()> {
        let (name, Tally { count, examples }) = (destination.name(), &self.unsupported);
        ensure!(
            *count == 0 || self.choices.skip_unsupported,
            "{} cannot be carried. Change the source, or give --skip-unsupported:{examples}",
            keys(*count)
        );
        let Tally { count, examples } = &self.different;
        ensure!(
            *count == 0 || self.choices.if_different != IfDifferent::Refuse,
            "{name} has other values or deadlines for {}. Choose with --if-different:{examples}",
            keys(*count)
        );
        let needed = self.added_bytes.saturating_sub(self.freed_bytes);
        if let Some(room) = destination.room_bytes()?.filter(|room| needed > *room) {
            bail!(
                "the keys need {}, and {name} has {} left: raise app.max_memory_mib, and reload",
                size(needed),
                size(room)
            );
        }
        Ok(())
    }

    pub fn copy(&mut self, source: &mut Store, destination: &mut Store) -> anyhow::Result<()> {
        let Transfer { choices, notes, written, .. } = self;
        let copied = choices.pass("copying", source, |batch| {
            let mut writes = Vec::new();
            for (key, held) in carried(batch, destination, |_, _| {}) {
                let new = Note { standing: Standing::Missing, is_unverified: false };
                let note = notes.entry_ref(&key[..]).or_insert(new);
                if choices.writes(note.standing) && !note.is_unverified {
                    note.is_unverified = true;
                    writes.push(Write { key, held, replaces: note.standing != Standing::Missing });
                }
            }
            *written += writes.len();
            destination.write(&writes)
        });
        copied.context("only some keys were copied, each of them whole: run this again")
    }

    /// Compares the two stores as they are now, so it also finds what was written to either meanwhile.
    pub fn verify(&mut self, source: &mut Store, destination: &mut Store) -> anyhow::Result<()> {
        let Transfer { choices, notes, later, .. } = self;
        let (mut wrong, from, to) = (Tally::default(), source.name(), destination.name());
        let is_from_cache = source.is_cache();
        let (mut missing, mut witness) = (Vec::new(), Witness::default());
        *later = 0;
        let verified = choices.pass("verifying", source, |mut batch| {
            let is_left_out = |it: &Note| {
                it.standing != Standing::Same
                    && it.standing != Standing::Later
                    && !choices.writes(it.standing)
            };
            batch.retain(|it| !notes.get(&it.0).is_some_and(is_left_out));
            for (key, held, found) in beside(batch, destination, |key, why| wrong.add(&key, why))? {
                let standing = Standing::of(&held, &found, is_from_cache);
                witness.consider(&key, &held, standing);
                match standing {
                    Standing::Missing if held.deadline_ms.is_some() => missing.push(key.clone()),
                    Standing::Missing => wrong.add(&key, "missing"),
                    Standing::Different => wrong.add(&key, "different"),
                    Standing::Later | Standing::Outlived => *later += 1,
                    _ => {}
                }
                notes.get_mut(&key).into_iter().for_each(|it| it.is_unverified = false);
            }
            Ok(())
        });
        let verified = verified.and_then(|()| {
            tally_lasting(&missing, source, "missing, or a clock is wrong", &mut wrong)?;
            let unseen = notes.iter().filter(|it| it.1.is_unverified).map(|it| it.0.clone());
            let why = format!("copied, and then deleted from {from}");
            tally_lasting(&Vec::from_iter(unseen), destination, &why, &mut wrong)
        });
        verified.context("the keys were copied, but not all were verified: run this again")?;
        let Tally { count, examples } = wrong;
        ensure!(
            count == 0,
            "after the copy, {to} and {from} differ in {}. Does a program still write to either?{examples}",
            keys(count)
        );
        witness.check_clocks(source, destination)
    }

    pub fn report(&self, destination: &Store) {
        let (name, is_dry) = (destination.name(), self.choices.dry_run);
        let say = |done: &str, planned: &str, rest: &str, Tally { count, examples }: &Tally| {
            if *count > 0 {
                print_line(format!(
                    "{} {} {rest}:{examples}",
                    if is_dry { planned } else { done },
                    keys(*count)
                ));
            }
        };
        say("left out", "would leave out", "that cannot be carried", &self.unsupported);
        let differ = format!("that {name} had otherwise");
        match self.choices.if_different {
            IfDifferent::Replace => say("replaced", "would replace", &differ, &self.different),
            _ => say("kept", "would keep", &differ, &self.different),
        }
        if self.later > 0 {
            print_line(format!(
                "{name} has the same values with other deadlines for {}",
                keys(self.later)
            ));
        }
        let is_there = |it: &&Note| {
            matches!(it.standing, Standing::Same | Standing::Later)
                && !self.choices.writes(it.standing)
        };
        let (there, bytes) = (self.notes.values().filter(is_there).count(), size(self.added_bytes));
        print_line(match is_dry {
            true => format!(
                "would copy {} ({bytes} in the cache), and found {there} there already",
                keys(self.to_write())
            ),
            false => {
                format!(
                    "copied and verified {}, and found {there} there already",
                    keys(self.written)
                )
            }
        });
    }
}
