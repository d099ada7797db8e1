//! All that a run will do, worked out from its options alone, so that every machine agrees on it
//! without talking to the others. Servers, groups and machines are known by their numbers.

use std::fmt::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use viewsync_conditions::address_of;

/// How many groups of each size 600 servers have, the busiest first: as in `scenarios/fleet-peak.toml`.
const SHAPE: [(usize, usize); 5] = [(5, 40), (10, 20), (15, 9), (30, 5), (90, 3)];
const WARM_UP_S: f64 = 4.0;
const EDIT_S: f64 = 8.0;
pub const OVERLOAD: &str = "overload";
/// How many times its ceiling an overloaded fleet is offered, and how long it then has to recover.
const OVERLOAD_FACTOR: u32 = 3;
const OVERLOAD_ENDS_IN_S: f64 = 2.0;
/// A smaller fleet than this is one group.
const FEWEST_FOR_SHAPE: u32 = 12;
const FAULT_LASTS_S: f64 = 2.0;
/// A group gets this long to take a member back before it loses another.
const RECOVERY_S: f64 = 5.0;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Options {
    /// There is a group for every four, of 3 to 40 members. Fewer than 12 are one group, and need --faults 0
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(3..))]
    pub servers: u32,
    /// Requests a second. The faults and the edit are at the first rate, and the others follow in turn
    #[arg(long, default_value = "20000", value_delimiter = ',')]
    pub rates: Vec<u32>,
    /// Which servers a buyer asks
    #[arg(long, value_enum, default_value_t = Buyers::Event)]
    pub buyers: Buyers,
    /// The share of requests that claim a seat. The rest read one
    #[arg(long, default_value_t = 50, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    pub claims: u8,
    /// The share of requests that the busiest event gets [default: as Zipf's law says]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    pub busiest: Option<u8>,
    /// How long each rate is held with no faults
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    pub steady: u32,
    /// How long servers are killed and frozen for. With 0, there is no roster edit either
    #[arg(long, default_value_t = 15, value_name = "SECONDS")]
    pub faults: u32,
    /// The time from one fault to the next
    #[arg(long, default_value_t = 1, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub fault_every: u32,
    /// The kinds of fault, which take turns
    #[arg(long, value_enum, default_value = "kill,freeze", value_delimiter = ',')]
    pub harms: Vec<Harm>,
    // Gains: shows how much of a latency is the machines' own. Off because it does not test the cache. Turn it
    // on for a run beside the cache's, on the same machines. See journal/2027-01-08-the-peak-on-100-machines.md.
    /// Run bare servers in place of the cache, whose rounds begin at least this far apart for each member. Needs --faults 0
    #[arg(long, value_name = "MICROSECONDS")]
    pub floor: Option<u64>,
    /// End with three times this many requests a second, from buyers who ask once more after a second, and then the first rate again
    #[arg(long, value_name = "CEILING", value_parser = clap::value_parser!(u32).range(1..100_000_000))]
    pub overload: Option<u32>,
    /// How long that overload lasts
    #[arg(long, default_value_t = 30, value_name = "SECONDS", requires = "overload")]
    pub overload_for: u32,
    /// The groups' `deadline_ms` [default: the cache's]
    #[arg(long, value_name = "MS")]
    pub deadline: Option<u32>,
    /// The groups' `answer_at` [default: the cache's]
    #[arg(long, value_parser = ["stable", "committed"])]
    pub answer_at: Option<String>,
    /// Lower the servers' priority by this much, so that buyers on their machine keep up with an overload
    // With 10 they are 0.2 s late, and not seconds. It is off because anything else on the machine then starves the
    // servers. See journal/2027-01-08-the-fleets-peak.md.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..20))]
    pub nice: u8,
    /// Chooses the rosters, the faults and the requests
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The machines that the servers are spread over
    #[arg(long, default_value = "127.0.0.1", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// Each machine uses three ports for each of its servers, from this one up
    #[arg(long, default_value_t = 7100)]
    pub base_port: u16,
    /// On an emulated network, how many zones there are
    #[arg(skip)]
    pub zones: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Buyers {
    /// The owner of its event's group, which it finds as a Sentinel client does
    Owner,
    /// Those on the roster of its event's group
    Event,
    /// Any in the fleet
    Any,
}

/// A part of the run that is reported by itself.
pub struct Phase {
    pub name: &'static str,
    pub rate: u32,
    /// In seconds from the start.
    pub span: Range<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Harm {
    Kill,
    Freeze,
}

pub struct Fault {
    pub harm: Harm,
    pub server: usize,
    pub span: Range<f64>,
}

pub struct Plan {
    pub options: Options,
    /// Each group's roster, before the edit and after it.
    pub rosters: [Vec<Vec<usize>>; 2],
    pub phases: Vec<Phase>,
    pub faults: Vec<Fault>,
}

impl Plan {
    pub fn new(options: Options) -> anyhow::Result<Plan> {
        ensure!(options.rates.iter().all(|rate| *rate > 0), "a rate must be above 0");
        let has_shape = options.servers >= FEWEST_FOR_SHAPE;
        ensure!(has_shape || options.faults == 0, "a fleet of one group needs --faults 0");
        let ports = 3 * (options.servers as usize).div_ceil(options.hosts.len());
        ensure!(usize::from(options.base_port) + ports <= 1 << 16, "too few ports");
        let mut random = Rng::with_seed(options.seed);
        let all = Vec::from_iter(0..options.servers as usize);
        let mut rosters = if has_shape { deal(&options, &mut random) } else { vec![all] };
        if options.floor.is_some() {
            let is_plain = options.faults == 0 && options.buyers == Buyers::Event;
            ensure!(is_plain, "--floor needs --faults 0, and no --buyers");
            put_distinct_servers_first(&mut rosters)?;
        }
        let phases = phases(&options);
        let faults = phases.iter().find(|phase| phase.name == "faults");
        let faults = faults
            .map_or(Vec::new(), |it| choose_faults(&options, &rosters, &it.span, &mut random));
        let edited = match has_shape {
            true => edit(&rosters, options.servers as usize, &mut random),
            false => rosters.clone(),
        };
        Ok(Plan { options, rosters: [rosters, edited], phases, faults })
    }

    pub fn load(dir: &Path) -> anyhow::Result<Plan> {
        let path = dir.join("options.json");
        let text = std::fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
        Plan::new(serde_json::from_slice(&text)?)
    }

    pub fn servers(&self) -> usize {
        self.options.servers as usize
    }

    pub fn machine_of(&self, server: usize) -> usize {
        server % self.options.hosts.len()
    }

    /// A server's host, and its port for clients. Those for peers and operators are the next two.
    pub fn address(&self, server: usize) -> (&str, u16) {
        let place = (server / self.options.hosts.len()) as u16;
        (&self.options.hosts[self.machine_of(server)], self.options.base_port + 3 * place)
    }

    /// How many requests are due by then, on average.
    pub fn requests_by(&self, at_s: f64) -> f64 {
        let seconds = |span: &Range<f64>| at_s.clamp(span.start, span.end) - span.start;
        self.phases.iter().map(|phase| f64::from(phase.rate) * seconds(&phase.span)).sum()
    }

    pub fn edit(&self) -> Option<&Range<f64>> {
        self.phases.iter().find(|phase| phase.name == "edit").map(|phase| &phase.span)
    }

    /// Where a load balancer would send a group's buyers. It learns of the edit only when that is over.
    pub fn roster_at(&self, group: usize, at_s: f64) -> &[usize] {
        if self.options.floor.is_some() {
            return &self.rosters[0][group][..1];
        }
        &self.rosters[usize::from(self.edit().is_some_and(|edit| at_s >= edit.end))][group]
    }

    /// Whether the server is down or frozen then, or may still be on its way back.
    pub fn is_harmed(&self, server: usize, at_s: f64) -> bool {
        self.faults.iter().any(|fault| fault.server == server && fault.touches(at_s))
    }

    /// All that is not about where things are has its default.
    pub fn fleet_file(&self, is_edited: bool) -> Result<String, std::fmt::Error> {
        let mut text = String::from(
            "cluster = 'onsale'\nauto_init = false\ntls.dir = 'certs'\n\
             auth = { client_token_file = 'client.token', operator_token_file = 'operator.token' }\n",
        );
        for server in 0..self.servers() {
            let (host, port) = self.address(server);
            let [client, mut address, http] =
                [0, 1, 2].map(|next| format!("{host}:{}", port + next));
            let mut rack = String::new();
            if let Some(zones) = self.options.zones {
                address = format!("{}:{}", address_of(server), port + 1);
                rack = format!(", rack = 'z{}'", server % zones);
            }
            let addresses = format!("client = '{client}', address = '{address}', http = '{http}'");
            writeln!(text, "servers.s{server} = {{ {addresses}{rack} }}")?;
        }
        for (group, roster) in self.rosters[usize::from(is_edited)].iter().enumerate() {
            let names: Vec<_> = roster.iter().map(|server| format!("s{server}")).collect();
            let deadline = self.options.deadline.map(|ms| format!(", app.deadline_ms = {ms}"));
            let app = format!("app.prefix = 'e{group}:'{}", deadline.unwrap_or_default());
            let answer =
                self.options.answer_at.as_ref().map(|it| format!(", app.answer_at = '{it}'"));
            // An overload sells more seats than the default has room for.
            let room = self.options.overload.map_or("", |_| ", app.max_memory_mib = 16384");
            let app = app + &answer.unwrap_or_default() + room;
            writeln!(text, "groups.g{group} = {{ roster = {names:?}, {app} }}")?;
        }
        Ok(text)
    }
}

impl Fault {
    fn touches(&self, at_s: f64) -> bool {
        (self.span.start..self.span.end + RECOVERY_S).contains(&at_s)
    }
}

/// Every server is in as many groups as any other, give or take one, and a group is spread over machines.
fn deal(options: &Options, random: &mut Rng) -> Vec<Vec<usize>> {
    let (servers, machines) = (options.servers as usize, options.hosts.len());
    let sizes = SHAPE.iter().flat_map(|&(count, size)| {
        std::iter::repeat_n(size.min(servers / 2), (count * servers).div_ceil(600))
    });
    let mut groups_of = vec![0; servers];
    let mut roster_of = |size| {
        let (mut roster, mut on_machine) = (Vec::new(), vec![0; machines]);
        while roster.len() < size {
            let free = (0..servers).filter(|server| !roster.contains(server));
            let best =
                free.min_by_key(|&it| (on_machine[it % machines], groups_of[it], random.u32(..)));
            let best = best.expect("a roster is smaller than the fleet");
            on_machine[best % machines] += 1;
            groups_of[best] += 1;
            roster.push(best);
        }
        roster
    };
    sizes.map(&mut roster_of).collect()
}

/// A bare server answers for one group at most. The smallest groups choose first.
fn put_distinct_servers_first(rosters: &mut [Vec<usize>]) -> anyhow::Result<()> {
    let mut taken = std::collections::BTreeSet::new();
    for roster in rosters.iter_mut().rev() {
        let free = roster.iter().position(|server| taken.insert(*server));
        roster.swap(0, free.context("too few servers for --floor")?);
    }
    Ok(())
}

/// The busiest group has one server replaced, and the busiest group of three moves to other servers.
fn edit(rosters: &[Vec<usize>], servers: usize, random: &mut Rng) -> Vec<Vec<usize>> {
    let mut edited = rosters.to_vec();
    let small = rosters.iter().position(|roster| roster.len() == 3).expect("the shape has some");
    for (group, replaced) in [(0, 1), (small, 3)] {
        let outsiders = (0..servers).filter(|server| !rosters[group].contains(server));
        edited[group].splice(..replaced, random.choose_multiple(outsiders, replaced));
    }
    edited
}

fn phases(options: &Options) -> Vec<Phase> {
    let (first, steady_s) = (options.rates[0], f64::from(options.steady));
    let mut parts = vec![("warm-up", first, WARM_UP_S), ("steady", first, steady_s)];
    if options.faults > 0 {
        // The last victim is back before the edit, which waits for every server.
        let faults_s = f64::from(options.faults) + FAULT_LASTS_S + RECOVERY_S / 2.0;
        parts.extend([("faults", first, faults_s), ("edit", first, EDIT_S)]);
    }
    parts.extend(options.rates[1..].iter().map(|&rate| ("steady", rate, steady_s)));
    if let Some(ceiling) = options.overload {
        parts.push((OVERLOAD, OVERLOAD_FACTOR * ceiling, options.overload_for.into()));
        parts.extend([("recovery", first, OVERLOAD_ENDS_IN_S), ("after", first, steady_s)]);
    }
    let mut end = 0.0;
    let phase = |(name, rate, seconds)| {
        end += seconds;
        Phase { name, rate, span: end - seconds..end }
    };
    parts.into_iter().map(phase).collect()
}

/// Each fault is aimed at the busiest group that can bear one, so no group is short of two members.
fn choose_faults(
    options: &Options,
    rosters: &[Vec<usize>],
    span: &Range<f64>,
    random: &mut Rng,
) -> Vec<Fault> {
    let mut faults: Vec<Fault> = Vec::new();
    let mut at_s = span.start;
    while at_s + FAULT_LASTS_S + RECOVERY_S / 2.0 < span.end {
        let is_short = |roster: &&Vec<usize>| {
            faults.iter().any(|fault| fault.touches(at_s) && roster.contains(&fault.server))
        };
        let spared: Vec<usize> = rosters.iter().filter(is_short).flatten().copied().collect();
        // Half are aimed at the smallest groups, which have the least slack.
        let is_small = faults.len() % 4 >= 2;
        let mut aims = rosters.iter().filter(|roster| !is_small || roster.len() == 3);
        let victim = aims.find_map(|roster| {
            random.choice(Vec::from_iter(roster.iter().filter(|it| !spared.contains(it))))
        });
        if let Some(&server) = victim {
            let harm = options.harms[faults.len() % options.harms.len()];
            faults.push(Fault { harm, server, span: at_s..at_s + FAULT_LASTS_S });
        }
        at_s += f64::from(options.fault_every);
    }
    faults
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn the_default_fleet_has_its_shape_and_no_group_loses_two_members_at_once() {
        let hosts = Vec::from_iter((0..100).map(|it| format!("h{it}"))).join(",");
        let matches =
            Options::augment_args(Command::new("")).get_matches_from(["", "--hosts", &hosts]);
        let plan = Plan::new(Options::from_arg_matches(&matches).unwrap()).unwrap();
        let rosters = &plan.rosters[0];
        assert_eq!((rosters.len(), rosters[0].len(), rosters[149].len()), (150, 40, 3));
        assert_eq!(BTreeSet::from_iter(rosters.iter().flatten()).len(), 600);
        assert_eq!(plan.faults.len(), 15);
        for roster in rosters {
            let machines = BTreeSet::from_iter(roster.iter().map(|it| plan.machine_of(*it)));
            assert_eq!(machines.len(), roster.len());
            for fault in &plan.faults {
                let harmed = roster.iter().filter(|it| plan.is_harmed(**it, fault.span.start));
                assert!(harmed.count() <= 1);
            }
        }
        assert_eq!(rosters.iter().zip(&plan.rosters[1]).filter(|(old, new)| old != new).count(), 2);
    }
}
