//! What must come true in the end. Each function names what is still missing, if anything is.

use viewsync_proto::{Need, Outcome, Phase, View};

use crate::agenda::{MS, Micros, SECOND};
use crate::marks::server_name;
use crate::operator::Operator;
use crate::violation::{Checked, Violation};
use crate::world::World;

/// How often an expectation is looked at.
pub(crate) const GLANCE: Micros = 40 * MS;

/// Joining has no promised deadline, and a server that keeps failing is made to wait.
pub(crate) const TIMEOUT: Micros = 120 * SECOND;

/// Runs the world until nothing is missing.
pub(crate) fn await_that(
    world: &mut World,
    promise: &'static str,
    within: Micros,
    mut missing: impl FnMut(&mut World) -> Option<String>,
) -> Checked {
    let deadline = world.now() + within;
    while let Some(what) = missing(world) {
        if world.now() >= deadline {
            return Err(overdue(promise, within, &what));
        }
        world.run_for(GLANCE)?;
    }
    Ok(())
}

pub(crate) fn overdue(promise: &'static str, after: Micros, what: &str) -> Violation {
    Violation { promise, detail: format!("after {} s, {what}", after / SECOND) }
}

/// Waits until every group has its whole roster in one view.
pub(crate) fn await_everyone(world: &mut World, operators: &mut [Operator]) -> Checked {
    await_that(world, "everyone-returns", TIMEOUT, |world| {
        operators.iter_mut().for_each(|operator| operator.look_in(world));
        absentee(world, operators)
    })
}

/// Likewise, but with no help from the operators.
pub(crate) fn await_plan(
    world: &mut World,
    promise: &'static str,
    operators: &[Operator],
) -> Checked {
    await_that(world, promise, TIMEOUT, |world| absentee(world, operators))
}

/// Stops the load, waits until every question has its answer, and checks the end of the run.
pub(crate) fn come_to_rest(world: &mut World, operators: &[Operator]) -> Checked {
    world.set_load(None);
    let missing = |world: &mut World| {
        operators.iter().for_each(|operator| operator.discard_old_history(world));
        absentee(world, operators).or_else(|| unfinished(world)).or_else(|| in_flux(world))
    };
    await_that(world, "no-lost-sends", TIMEOUT, missing)?;
    world.check_at_rest()
}

fn absentee(world: &World, operators: &[Operator]) -> Option<String> {
    if let Some(server) = world.servers().find(|it| world.is_stopping(*it)) {
        return Some(format!("{} is still stopping", server_name(server)));
    }
    operators.iter().enumerate().find_map(|(group, operator)| {
        let roster = operator.roster(world);
        let is_planned = |view: &View| {
            view.members.len() == roster.len() && *view.configuration == *operator.plan()
        };
        let Some(view) = world.latest_view(group).filter(|view| is_planned(view)) else {
            return Some(format!("g{group} has no view of its whole roster"));
        };
        roster.iter().find_map(|&server| not_settled_in(world, server, group, view))
    })
}

pub(crate) fn not_settled_in(
    world: &World,
    server: usize,
    group: usize,
    view: &View,
) -> Option<String> {
    let app = world.app(server, group).filter(|app| !app.in_minority() && !app.leaving);
    let settled = app.and_then(|app| app.view()).is_some_and(|mine| mine.id == view.id);
    (!settled).then(|| format!("{} is not a primary member of {}", server_name(server), view.id))
}

pub(crate) fn unfinished(world: &World) -> Option<String> {
    world.slots().find_map(|(server, group)| {
        let app = world.app(server, group)?;
        let what = if let Some(message) = app.open_sends().next() {
            format!("the outcome of {message:?}")
        } else if app.open_barriers() > 0 {
            "a barrier".into()
        } else if app.awaiting_room {
            "room".into()
        } else if app.has_work() {
            "its application".into()
        } else {
            return None;
        };
        Some(format!("{} still waits for {what} in g{group}", server_name(server)))
    })
}

/// Applications hear of a view change last, so they may all be content in the middle of one.
fn in_flux(world: &mut World) -> Option<String> {
    world.slots().find_map(|(server, group)| {
        let status = world.status(server, group)?;
        let current = status.view.as_ref() == world.latest_view(group).map(|view| &**view);
        let settled = current && status.phase == Phase::Primary;
        // The group does not know a retired server whose note is of an earlier identity, and cannot
        // tell it to leave. That server must know that it is out.
        let is_forgotten = status.needs == Some(Need::Admission)
            && status.wanted.as_ref().is_some_and(|it| !it.lists(&world.names(&[server])[0]))
            && status
                .identity
                .zip(world.latest_view(group))
                .is_some_and(|(it, view)| it != view.identity);
        (!settled && !is_forgotten)
            .then(|| format!("{} is still {:?} in g{group}", server_name(server), status.phase))
    })
}

/// A member that cannot reach a majority must say so, and must have answered its sends.
pub(crate) fn unaware_minority(world: &World, group: usize) -> Option<String> {
    world.servers().find_map(|server| {
        let prompt = world.is_running(server) && world.pace(server, group) == 0;
        let app = world.app(server, group).filter(|_| prompt)?;
        if let Some(view) = app.view() {
            let (reaches, hears) = (side(world, server, true), side(world, server, false));
            let members = world.servers_of(view).into_iter();
            if members.filter(|m| reaches.contains(m) && hears.contains(m)).count()
                >= view.majority()
            {
                return None;
            }
            if !app.in_minority() {
                return Some(format!("{} is cut off and reports no minority", server_name(server)));
            }
        }
        let silent =
            app.open_sends().find(|id| world.outcome(group, *id) != Some(Outcome::InDoubt))?;
        Some(format!("{} has no majority, and no answer for {silent:?}", server_name(server)))
    })
}

/// The running servers that this one can reach, or hear, if need be through others.
fn side(world: &World, server: usize, outward: bool) -> Vec<usize> {
    let (mut found, mut next) = (vec![server], 0);
    while let Some(&near) = found.get(next) {
        for far in world.servers() {
            let path = if outward { world.path(near, far) } else { world.path(far, near) };
            if path.passes() && world.is_running(far) && !found.contains(&far) {
                found.push(far);
            }
        }
        next += 1;
    }
    found
}
