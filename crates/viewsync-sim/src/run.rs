//! One seed's run, from the first start to the final rest.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::agenda::{MS, Micros, SECOND};
use crate::calm::Calm;
use crate::dice::Dice;
use crate::expectations::{await_everyone, come_to_rest};
use crate::layout::{Layout, Load};
use crate::marks::{Mark, Verbosity, tell};
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::recovery::{Recovery, heal};
use crate::violation::{Checked, Violation};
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
    /// How long a view took once a majority was healed. Calm runs have none.
    pub recovery: Option<Micros>,
    /// How often each of the protocol's marks was reached.
    pub reached: BTreeMap<Mark, u64>,
}

/// Draws a fleet, a load and faults from the seed, and runs them.
pub fn run(seed: u64, verbosity: Verbosity) -> Report {
    // Neighbouring seeds give the generator neighbouring states; its output has no such pattern.
    let mut dice = Dice::new(seed).fork();
    let mut world = World::new(Layout::draw(&mut dice), dice.any(), verbosity);
    tell!("== seed {seed}: {:?}", world.layout());
    let result = catch_unwind(AssertUnwindSafe(|| play(&mut world, &mut dice)));
    let result = result.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into();
        Err(Violation { promise: "no-crash", detail })
    });
    Report {
        servers: world.servers().len(),
        duration: world.now(),
        steps: world.steps(),
        recovery: result.clone().ok().flatten(),
        violation: result.err(),
        reached: world.reached().clone(),
    }
}

fn play(world: &mut World, dice: &mut Dice) -> Checked<Option<Micros>> {
    let mut operators: Vec<_> = world.groups().map(|group| Operator::new(world, group)).collect();
    let everyone: Vec<usize> = world.servers().collect();
    let calm = dice.one_in(12).then(|| dice.pick(&Calm::ALL));
    if calm.is_some() || !dice.one_in(5) {
        heal(world, &everyone, dice);
        await_everyone(world, &mut operators)?;
    }

    let duration = dice.between(200 * MS, 3 * SECOND);
    let load = Load::draw(dice, duration);
    tell!("== {calm:?} for {duration} µs under {load:?}");
    world.set_load(Some(load));
    let mut recovery = None;
    if let Some(calm) = calm {
        calm.visit(world, dice)?;
    } else {
        Nemesis::new(world, &mut operators, dice.fork()).rage(duration)?;
        world.set_load(dice.one_in(2).then_some(Load::LIGHT));
        let group = dice.below(operators.len());
        let operator = &mut operators[group];
        recovery = Some(Recovery { world, operator, group, dice: dice.fork() }.demand()?);
    }

    tell!("== healing everything");
    heal(world, &everyone, dice);
    for operator in &mut operators {
        operator.give_up_on(Vec::new());
        operator.settle(world);
    }
    world.seats().for_each(|(server, group)| world.join(server, group));
    world.set_load(dice.one_in(2).then_some(Load::LIGHT));
    await_everyone(world, &mut operators)?;
    come_to_rest(world, &operators)?;
    Ok(recovery)
}
