//! One seed's run, from the first start to the final rest.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use viewsync_owners::Stage;
use viewsync_proto::{Delivery, Origin, View};

use crate::agenda::{MS, Micros, SECOND};
use crate::calm::Calm;
use crate::dice::Dice;
use crate::exodus::exodus;
use crate::expectations::{await_everyone, await_plan, come_to_rest};
use crate::hunt::hunt;
use crate::layout::{LARGE_VIEW, Layout, Load};
use crate::marks::{Mark, Verbosity, tell};
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::ordeal::Ordeal;
use crate::recovery::{Recovery, heal};
use crate::restarts::{calm_restart, cut_in_a_move};
use crate::squeeze::{self, squeeze};
use crate::surge::surge;
use crate::violation::{Checked, Violation, require};
use crate::world::World;

/// What one seed came to. The same seed and the same code always give the same report.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// The first promise that was broken, if any was.
    pub violation: Option<Violation>,
    /// How many servers there were.
    pub servers: usize,
    /// How long the run lasted, in simulated time.
    pub duration: Micros,
    /// How many things happened.
    pub steps: u64,
    /// The longest that a working view took once a majority was healed.
    pub recovery: Micros,
    /// How often each of the protocol's marks was reached.
    pub reached: BTreeMap<Mark, u64>,
}

/// What may be chosen about a run, besides its seed.
#[derive(Debug, Clone, Copy, Default)]
pub struct Options {
    /// How many members the first group has, if that is not left to the seed.
    pub members: Option<usize>,
    /// Leaves out stops and the faults of saved files. Tests of particular seeds from before those need that.
    pub without_stops: bool,
    /// Makes the groups durable.
    pub durable: bool,
    /// Has every group begin with total order, as one in six does otherwise.
    pub total_order: bool,
    /// Adds paths that lose packets to the faults.
    pub lossy: bool,
    /// Has the first group hold the seat cache, with buyers at every server.
    pub cache: bool,
    /// Has a second group hold that cache too, and the buyers' keys move back and forth.
    pub moves: bool,
    /// Has workers wait for jobs beside the buyers and, unless keys move, fill the group.
    pub workers: bool,
    /// How much to print. It changes nothing else.
    pub verbosity: Verbosity,
}

/// Draws a fleet, a load and faults from the seed, and runs them.
pub fn run(seed: u64, options: Options) -> Report {
    // Neighbouring seeds give the generator neighbouring states; its output has no such pattern.
    let mut dice = Dice::new(seed).fork();
    let mut layout = Layout::draw(&mut dice, options.members);
    if !options.without_stops {
        layout = layout.with_stops(&mut dice);
    }
    if options.durable {
        layout = layout.with_logs(&mut dice);
    }
    // It takes nothing from the dice, so the other seeds play as they would without it.
    if seed % 7 < 2 {
        layout.format = viewsync_proto::Format::OLDEST;
    }
    layout.quick_return = seed % 3 == 1 || options.cache;
    layout.total_order = seed % 2 == 1 && !options.without_stops || options.total_order;
    layout.lossy = options.lossy;
    if options.total_order {
        layout.groups.iter_mut().for_each(|(_, delivery)| *delivery = Delivery::Safe);
    }
    layout.cache = options.cache.then(|| dice.pick(&[Stage::Stable, Stage::Committed]));
    if options.moves {
        layout = layout.with_moves(&mut dice);
    }
    if options.workers {
        layout = layout.with_workers(&mut dice);
    }
    let mut world = World::new(layout, dice.any(), options.verbosity);
    world.keep_moving(options.moves);
    tell!("== seed {seed}: {:?}", world.layout());
    let result = catch_unwind(AssertUnwindSafe(|| play(&mut world, &mut dice)));
    let result = result.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into();
        Err(Violation { promise: "no-crash", detail })
    });
    if result.is_err() && options.verbosity > Verbosity::Quiet {
        world.groups().for_each(|group| world.describe(group));
    }
    let violation = result.clone().err();
    Report {
        servers: world.servers().len(),
        duration: world.now(),
        steps: world.steps(),
        recovery: result.unwrap_or(0),
        violation,
        reached: world.reached().clone(),
    }
}

/// Returns the longest recovery.
fn play(world: &mut World, dice: &mut Dice) -> Checked<Micros> {
    let operators =
        &mut world.groups().map(|group| Operator::new(world, group)).collect::<Vec<_>>();
    let troubled_start = dice.one_in(6);
    if !troubled_start {
        restore(world, operators, dice)?;
    }
    let mut longest = 0;
    for number in 0..dice.between(1, if world.servers().len() > 7 { 1 } else { 4 }) {
        let opening = match number {
            0 if troubled_start => Opening::Unformed,
            0 => Opening::Formed,
            _ => Opening::No,
        };
        longest = longest.max(bout(world, operators, dice, opening)?);
    }
    come_to_rest(world, operators)?;
    if world.layout().groups[0].0.len() >= LARGE_VIEW || dice.one_in(12) {
        surge(world, dice)?;
        restore(world, operators, dice)?;
        longest = longest.max(bout(world, operators, dice, Opening::No)?);
        come_to_rest(world, operators)?;
    }
    if world.layout().is_patient()
        && dice.one_in(4)
        && let Some(ordeal) = Ordeal::draw(world, dice)
    {
        longest = longest.max(ordeal.undergo(dice)?);
        restore(world, operators, dice)?;
        come_to_rest(world, operators)?;
    }
    if world.layout().moves {
        world.end_moves()?;
    }
    world.await_buyers()?;
    if world.layout().durable && world.layout().cache.is_none() && dice.one_in(3) {
        cut_in_a_move(world, operators, dice)?;
    }
    if squeeze::suits(world.layout()) {
        restore(world, operators, dice)?;
        come_to_rest(world, operators)?;
        squeeze(world, dice)?;
        restore(world, operators, dice)?;
        come_to_rest(world, operators)?;
    }
    let named = world.reached().keys().any(|mark| mark.starts_with("two processes are running"));
    require!(!named, "no-crash", "a restart was taken for two processes under one name");
    Ok(longest)
}

/// Whether a bout is the first of its run, and if so how the groups stand.
#[derive(PartialEq)]
enum Opening {
    No,
    Formed,
    Unformed,
}

/// The kinds of bout from which a group has to recover.
#[derive(Clone, Copy)]
enum Trouble {
    Rage,
    Ambush,
    Hunt,
    /// A rage in whatever corner a hunt has driven the group into.
    HuntAndRage,
    /// A rage while the group moves to another roster.
    Move,
    Exodus,
    /// A rage while servers are stopped and started.
    Shutdown,
}

/// With their weights.
const TROUBLES: [(u64, Trouble); 6] = [
    (2, Trouble::Exodus),
    (5, Trouble::Move),
    (4, Trouble::Rage),
    (2, Trouble::Ambush),
    (12, Trouble::Hunt),
    (2, Trouble::HuntAndRage),
];

impl Trouble {
    fn cause(
        self,
        world: &mut World,
        operators: &mut [Operator],
        group: usize,
        dice: &mut Dice,
        duration: Micros,
    ) -> Checked {
        match self {
            Trouble::Rage => Nemesis::new(world, operators, dice.fork()).rage(duration),
            Trouble::Ambush => Nemesis::new(world, operators, dice.fork()).ambush(duration),
            Trouble::Move => {
                Nemesis::new(world, operators, dice.fork()).move_house(group, duration)
            }
            Trouble::Shutdown => {
                Nemesis::new(world, operators, dice.fork()).shut_down(group, duration)
            }
            Trouble::Exodus => exodus(world, &mut operators[group], group, dice),
            Trouble::Hunt => {
                // Most of a run's time goes on its load, and a hunt makes its own sends.
                if !dice.one_in(4) {
                    world.set_load(Some(Load::LIGHT));
                }
                hunt(world, group, dice.fork())
            }
            Trouble::HuntAndRage => {
                hunt(world, group, dice.fork())?;
                Trouble::Rage.cause(world, operators, group, dice, duration / 2)
            }
        }
    }
}

/// One period of trouble, and the healing of it. Returns how long recovery took.
fn bout(
    world: &mut World,
    operators: &mut [Operator],
    dice: &mut Dice,
    opening: Opening,
) -> Checked<Micros> {
    let duration = dice.between(200 * MS, 3 * SECOND);
    let load = Load::draw(dice, duration);
    tell!("== trouble for up to {duration} µs under {load:?}");
    world.set_load(Some(load));
    let (mut recovery, has_stops) = (0, world.layout().has_stops());
    if opening == Opening::Formed && world.layout().is_patient() && dice.one_in(6) {
        let of_loss = world.layout().lossy && dice.one_in(2);
        dice.pick(if of_loss { &Calm::OF_LOSS[..] } else { &Calm::ALL }).visit(world, dice)?;
    } else if opening != Opening::Unformed && world.layout().is_patient() && dice.one_in(16) {
        calm_move(world, operators, dice)?;
    } else if opening != Opening::Unformed && has_stops && world.layout().saves && dice.one_in(8) {
        calm_restart(world, operators, dice)?;
    } else {
        let group = dice.below(operators.len());
        let trouble = match opening {
            Opening::Unformed => Trouble::Rage,
            _ if has_stops && dice.one_in(4) => Trouble::Shutdown,
            _ => dice.weighted(&TROUBLES),
        };
        trouble.cause(world, operators, group, dice, duration)?;
        world.set_load(dice.one_in(2).then_some(Load::LIGHT));
        let operator = &mut operators[group];
        recovery = Recovery { world, operator, group, dice: dice.fork() }.demand()?;
    }
    world.set_load(dice.one_in(2).then_some(Load::LIGHT));
    restore(world, operators, dice)?;
    Ok(recovery)
}

/// With no fault, any edit is carried out under load, and loses nothing.
fn calm_move(world: &mut World, operators: &mut [Operator], dice: &mut Dice) -> Checked {
    come_to_rest(world, operators)?;
    world.set_load(Some(Load { gap: 20 * MS, burst: 2, bytes: 200 }));
    let (group, server) = (dice.below(operators.len()), dice.below(world.servers().len()));
    let before: Vec<_> = world.history(group).map(|view| view.id.epoch).collect();
    operators[group].edit(world, dice, server);
    operators[group].settle(world);
    await_plan(world, "moves", operators)?;
    // Only the last step to a roster of one needs a new epoch.
    let is_harmless = |view: &&Arc<View>| {
        before.contains(&view.id.epoch)
            || view.origin == Origin::NothingLost && operators[group].plan().roster.len() == 1
    };
    let harmful = world.history(group).find(|view| !is_harmless(view));
    require!(harmful.is_none(), "calm", "an edit alone led to {harmful:?}");
    Ok(())
}

/// Heals everything, and waits until every server is in all its groups.
fn restore(world: &mut World, operators: &mut [Operator], dice: &mut Dice) -> Checked {
    tell!("== healing everything");
    heal(world, &world.servers().collect::<Vec<_>>(), dice);
    for operator in &mut *operators {
        operator.give_up_on(Vec::new());
        operator.settle(world);
    }
    world.slots().for_each(|(server, group)| world.join(server, group));
    await_everyone(world, operators)?;
    world.declare_whole();
    // It may have lent some of them another file on the way.
    operators.iter_mut().for_each(|operator| operator.settle(world));
    Ok(())
}
