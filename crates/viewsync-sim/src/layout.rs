//! What a simulated fleet is made of.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use viewsync_proto::{Configuration, Delivery, Format, MessageOrder, Name, Settings};

use crate::agenda::{MS, Micros};
use crate::dice::Dice;
use crate::network::Wiring;

const EVICT_AFTER: Micros = Configuration::EVICT_AFTER.as_micros() as Micros;

/// A smaller view is a single row, without relays.
pub(crate) const LARGE_VIEW: usize = 10;

/// How many runs in a thousand have a first group with this many members.
const SIZES: [(u64, (u64, u64)); 8] = [
    (10, (1, 1)),
    (70, (2, 2)),
    (360, (3, 3)),
    (190, (4, 4)),
    (270, (5, 5)),
    (70, (6, 7)),
    (27, (8, 14)),
    (3, (15, 40)),
];

/// The servers, groups and machines of one run. Servers and groups are known by their index.
#[derive(Debug, Clone)]
pub struct Layout {
    /// Each server's settings.
    pub servers: Vec<Settings>,
    /// Each group's first roster, and its kind of delivery.
    pub groups: Vec<(Vec<usize>, Delivery)>,
    /// The eviction timeouts that files may ask for. Every group begins with the first.
    pub timeouts: Vec<Micros>,
    /// Whether groups start without an operator's order.
    pub starts_by_itself: bool,
    /// Whether servers often start with a wall clock that is behind or ahead.
    pub has_wrong_clocks: bool,
    /// The network.
    pub wiring: Wiring,
    /// Among how many zones the servers are dealt in turn.
    pub zones: usize,
    /// The longest that a process takes to get round to its input.
    pub turn_delay: Micros,
    /// Bytes added to every snapshot.
    pub snapshot_ballast: usize,
    /// How many records a learner may spill to disk, if it has one.
    pub spill_records: Option<usize>,
    /// Whether one spill in eight fails a read.
    pub spills_fail: bool,
    /// How much of a spill is read at a time. With 0, a learner waits for every record.
    pub read_ahead_bytes: usize,
    /// A story sets this for as long as no disk is to give back what was spilled to it.
    pub disks_hang: Arc<AtomicBool>,
    /// Whether applications allow a quick return.
    pub quick_return: bool,
    /// Whether a file that asks for safe delivery asks for total order too.
    pub total_order: bool,
    /// Whether the faults include paths that lose packets.
    pub lossy: bool,
    /// Whether servers have somewhere to save their states.
    pub saves: bool,
    /// The longest that a disk takes to carry out a request on a saved file, and again to answer it.
    pub disk_delay: Micros,
    /// How rarely a seed spoils the disk of a stopped server. `None` if its faults include no stops.
    pub stops_for_each_bad_disk: Option<u64>,
    /// If the first group holds a cache, when that answers.
    pub cache: Option<viewsync_owners::Stage>,
    /// Whether the second holds it too, and keys move between them.
    pub moves: bool,
    /// Whether the seats then have a prefix of their own, whose piece gets cut.
    pub has_seats_apart: bool,
    /// If workers wait for jobs beside the buyers, how much room they have.
    pub work: Option<Work>,
    /// Whether groups begin as durable. Edits may then turn that off and on.
    pub durable: bool,
    /// How long a log may grow.
    pub records_between_checkpoints: usize,
    /// The format that groups run in.
    pub format: Format,
}

/// What a cache's workers do to their group.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Work {
    /// They leave it plenty of room.
    Roomy,
    /// They fill it, and it refuses writes.
    Refusing,
    /// They fill it, and it evicts.
    Evicting,
}

impl Work {
    pub(crate) fn fills(self) -> bool {
        self != Work::Roomy
    }
}

impl Layout {
    /// One group on a quick and even network.
    pub fn plain(servers: usize, delivery: Delivery) -> Layout {
        Layout {
            servers: vec![Settings::default(); servers],
            groups: vec![((0..servers).collect(), delivery)],
            timeouts: vec![EVICT_AFTER],
            starts_by_itself: true,
            has_wrong_clocks: false,
            wiring: Wiring {
                latency: MS,
                jitter: 0,
                buffer_bytes: 256 << 10,
                backs_off: false,
                doubled_per_mille: 0,
            },
            zones: 1,
            turn_delay: 0,
            snapshot_ballast: 0,
            spill_records: None,
            spills_fail: true,
            read_ahead_bytes: 0,
            disks_hang: Arc::default(),
            quick_return: false,
            total_order: false,
            lossy: false,
            saves: true,
            disk_delay: MS,
            stops_for_each_bad_disk: None,
            cache: None,
            moves: false,
            has_seats_apart: false,
            work: None,
            durable: false,
            records_between_checkpoints: 200,
            format: Format::NEWEST,
        }
    }

    pub(crate) fn file(
        &self,
        group: usize,
        names: impl Fn(&[usize]) -> Vec<Name>,
    ) -> Configuration {
        let (roster, delivery) = &self.groups[group];
        let evict_after = Duration::from_micros(self.timeouts[0]);
        Configuration {
            delivery: *delivery,
            order: self.order_with(*delivery),
            evict_after,
            durable: self.durable,
            format: self.format,
            ..Configuration::new(names(roster))
        }
    }

    pub(crate) fn order_with(&self, delivery: Delivery) -> MessageOrder {
        match delivery {
            Delivery::Safe if self.total_order => MessageOrder::Total,
            _ => MessageOrder::Sender,
        }
    }

    pub(crate) fn has_stops(&self) -> bool {
        self.stops_for_each_bad_disk.is_some()
    }

    /// Whether every group waits as long for a silent member as it does by default.
    pub(crate) fn is_patient(&self) -> bool {
        self.timeouts == [EVICT_AFTER]
    }

    /// The longest that a frame takes from one protocol to another, when nothing is wrong.
    pub(crate) fn longest_hop(&self) -> Micros {
        self.wiring.latency + self.wiring.jitter + self.turn_delay
    }

    /// The longest that a chunk waits for a sound disk: for the append under way, and for its own.
    pub(crate) fn longest_sync(&self) -> Micros {
        if self.durable { 4 * self.disk_delay } else { 0 }
    }

    /// Adds stops and their disks to most runs.
    pub(crate) fn with_stops(self, dice: &mut Dice) -> Layout {
        Layout {
            saves: !dice.one_in(12),
            disk_delay: dice.pick(&[100, MS, 10 * MS]),
            stops_for_each_bad_disk: dice.pick(&[None, Some(2), Some(6), Some(1_000)]),
            ..self
        }
    }

    /// Its second group is about as large as its first.
    pub(crate) fn with_moves(mut self, dice: &mut Dice) -> Layout {
        let mut roster = dice.shuffled(0..self.servers.len());
        roster.truncate(self.groups[0].0.len());
        self.groups.truncate(1);
        self.groups.push((roster, self.groups[0].1));
        Layout { moves: true, has_seats_apart: dice.one_in(2), format: Format::NEWEST, ..self }
    }

    /// A full group could take no keys from another.
    pub(crate) fn with_workers(mut self, dice: &mut Dice) -> Layout {
        let work =
            if self.moves { Work::Roomy } else { dice.pick(&[Work::Refusing, Work::Evicting]) };
        // A mebibyte cannot pass through a window of 2 KiB within a recovery's deadline.
        for server in self.servers.iter_mut().filter(|_| work.fills()) {
            server.group_budget_bytes = server.group_budget_bytes.max(8 << 20);
        }
        Layout { work: Some(work), has_seats_apart: self.moves, format: Format::NEWEST, ..self }
    }

    pub(crate) fn with_logs(self, dice: &mut Dice) -> Layout {
        Layout {
            durable: true,
            saves: true,
            records_between_checkpoints: dice.pick(&[5, 40, 400, usize::MAX]),
            stops_for_each_bad_disk: Some(dice.pick(&[2, 6, 1_000, 1_000])),
            ..self
        }
    }

    /// Mostly small groups, because they reach the same corners in a fraction of the time.
    pub(crate) fn draw(dice: &mut Dice, size: Option<usize>) -> Layout {
        let (least, most) = dice.weighted(&SIZES);
        let size = size.unwrap_or(dice.between(least, most) as usize);
        let spare = if size < 40 { dice.weighted(&[(12, 0), (4, 1), (2, 2), (2, 3)]) } else { 0 };
        let servers = size + spare;
        let groups = (0..dice.weighted(&[(17, 1), (2, 2), (1, 3)])).map(|group| {
            let mut roster = dice.shuffled(0..servers);
            roster.truncate(if group == 0 { size } else { 1 + dice.below(size) });
            (roster, if dice.one_in(3) { Delivery::Safe } else { Delivery::OnReceipt })
        });
        let groups = groups.collect();
        let budget = dice.pick(&[2 << 10, 8 << 10, 256 << 10, 8 << 20]) * size.max(4);
        let latency = dice.spread(20, 8 * MS);
        let hasty = (latency < MS && dice.one_in(12)).then_some(EVICT_AFTER / 4);
        let timeouts = dice.shuffled(hasty.into_iter().chain([EVICT_AFTER]));
        let settings = |_| Settings { group_budget_bytes: budget * dice.pick(&[1, 1, 1, 2]) };
        Layout {
            servers: (0..servers).map(settings).collect(),
            groups,
            timeouts,
            starts_by_itself: false,
            has_wrong_clocks: dice.one_in(5),
            wiring: Wiring {
                latency,
                jitter: latency * dice.pick(&[0, 1, 1, 3]),
                buffer_bytes: dice.pick(&[4 << 10, 64 << 10, 1 << 20]).max(latency as usize * 8),
                backs_off: dice.one_in(2),
                doubled_per_mille: 0,
            },
            zones: 1 + latency as usize % 4,
            // The second throw is unused. Without it, every recorded seed would play another run.
            turn_delay: (dice.pick(&[0, 50, 500]), size >= LARGE_VIEW && dice.one_in(2)).0,
            snapshot_ballast: dice.weighted(&[(12, 0), (7, 3_000), (1, 70_000)]),
            spill_records: dice.pick(&[None, Some(4), Some(10_000)]),
            ..Layout::plain(0, Delivery::default())
        }
    }
}

/// What applications ask of each group.
#[derive(Debug, Clone, Copy)]
pub struct Load {
    /// The mean time between one server's burst and the next's.
    pub gap: Micros,
    /// The most sends in a burst.
    pub burst: u64,
    /// The largest message.
    pub bytes: usize,
}

impl Load {
    /// Enough to notice a hitch, and too little to cause one.
    pub const LIGHT: Load = Load { gap: 100 * MS, burst: 1, bytes: 16 };

    /// Sends take most of a run's time, so a short run gets them more densely than a long one.
    pub(crate) fn draw(dice: &mut Dice, duration: Micros) -> Load {
        Load {
            gap: duration / dice.spread(8, 150),
            burst: dice.pick(&[1, 3, 8]),
            bytes: dice.weighted(&[(30, 16), (30, 400), (9, 4_000), (1, 100_000)]),
        }
    }
}
