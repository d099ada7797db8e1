//! What a hunt sets out to do: a theme with variations, or something improvised.

use self::Target::*;
use self::When::*;
use super::moves::Move::{self, *};
use crate::dice::Dice;
use crate::marks::{Mark, RARE_BRANCHES};

/// When a step's move is made. If a mark does not come, it is made all the same.
#[derive(Debug, Clone, Copy)]
pub(super) enum When {
    Now,
    /// After a few round trips.
    Soon,
    /// After long enough for a silent member to be evicted.
    Later,
    /// While what a server said at one of these marks is on the wire, and has reached nobody.
    At(&'static [Mark]),
    /// A few round trips after one of these marks.
    After(&'static [Mark]),
}

/// Whom a move is aimed at.
#[derive(Debug, Clone, Copy)]
pub(super) enum Target {
    /// The server that reached the mark.
    Actor,
    /// The latest coordinator or founder.
    Leader,
    /// A member of the newest view other than the leader and, if possible, the holder.
    Follower,
    /// The latest donor, or the one server that heard a dying member's last message. Until there
    /// is either, one server picked at random.
    Holder,
    Anyone,
}

/// When, one of which moves, and at whom.
pub(super) type Step = (When, &'static [Move], Target);

pub(super) const BALLOT: Mark = "began a ballot";
pub(super) const CANVASS: Mark = "began to canvass for a new epoch";
pub(super) const FEEDS: Mark = "began to feed a learner";
const WEDGED: Mark = "wedged";
const PROPOSED: Mark = "proposed";
const ACCEPTED: Mark = "accepted a proposal";
const DECIDED: Mark = "decided";
const INSTALLED: Mark = "installed a view";
const DROPPED: Mark = "was dropped from the view";
const READY: Mark = "a learner is ready to be admitted";
const ADMITTED: Mark = "a learner was admitted";
const FOLLOWED: Mark = "a learner followed its donor into another view";
const SECOND_ROUND: Mark = "began the second round of forming anew";
const GAVE_UP: Mark = "gave up the old chain for a new epoch";
const FETCHES: Mark = "fetching chunks from a witness";
const READS: Mark = "read part of a saved file";
const LOADED: Mark = "loaded its saved state";
const SPENT: Mark = "spent a saved file";
const RESUMED: Mark = "resumed its place";

/// Each of these starts a view change, or makes the group recover.
const OPENINGS: &[Move] = &[Fray, Fray, Leave, Exile, Split, Kill, Restart, Outage, BreakLink];

/// What an improvised step may wait for. One hunt in so many uses each.
const CUES: [(u64, &[Mark]); 9] = [
    (4, &[BALLOT, WEDGED]),
    (2, &[PROPOSED]),
    (6, &[ACCEPTED]),
    (2, &[DECIDED]),
    (4, &[INSTALLED, DROPPED]),
    (6, &[FEEDS, READY]),
    (4, &[ADMITTED, FOLLOWED]),
    (5, &[CANVASS, SECOND_ROUND, GAVE_UP, FETCHES]),
    (2, RARE_BRANCHES),
];

/// What an improvised step may do. One hunt in so many uses each.
const MOVES: [(u64, &[Move]); 9] = [
    (2, &[Exile, Exile, Suspend]),
    (3, &[Split, Maroon, Secede]),
    (5, &[Shed, BreakLink]),
    (5, &[Invert]),
    (4, &[Kill, Restart, Fray]),
    (6, &[Wipe]),
    (8, &[Outage, Cull]),
    (6, &[Behead]),
    (8, &[Leave, SlowApp]),
];

/// What a hunt about stops may also wait for, and do.
const RESTART_CUES: &[Mark] = &[READS, LOADED, SPENT, RESUMED];
const STOPS: &[Move] = &[Bounce, Bounce, BounceMost, BounceAll, RollBack];

/// One of the protocol's hard cases, in outline.
struct Theme {
    weight: u64,
    /// In a smaller view, the case cannot arise.
    least_members: usize,
    steps: &'static [Step],
}

const THEMES: &[Theme] = &[
    // Rival coordinators, each of which is cut off with its votes on the wire and then comes back.
    Theme {
        weight: 2,
        least_members: 3,
        steps: &[
            (Now, &[Fray, Leave, Exile], Anyone),
            (At(&[PROPOSED]), &[Exile, Exile, Split, Invert], Actor),
            (At(&[PROPOSED, DECIDED]), &[Exile, Pass], Actor),
            (At(&[DECIDED]), &[Exile], Actor),
            (Later, &[Pass], Actor),
        ],
    },
    // A coordinator that gets the answers to its first ballot only when it has begun another.
    Theme {
        weight: 3,
        least_members: 4,
        steps: &[
            (Now, &[Kill, Leave], Follower),
            (At(&[BALLOT]), &[Deafen], Actor),
            (At(&[BALLOT]), &[Blink], Holder),
            (At(&[DECIDED]), &[Kill], Actor),
            (Now, &[Wake], Holder),
            (At(&[BALLOT]), &[Reunite], Actor),
        ],
    },
    // A proposal that reaches only a minority.
    Theme {
        weight: 3,
        least_members: 5,
        steps: &[
            (Now, &[Leave, Leave, Restart], Anyone),
            (At(&[PROPOSED]), &[Maroon, Maroon, Split], Actor),
            (Later, &[Pass, Invert], Actor),
        ],
    },
    // A member that sleeps through its eviction, and wakes to the answers to its old questions.
    Theme {
        weight: 2,
        least_members: 3,
        steps: &[
            (Now, &[Suspend], Anyone),
            (After(&[INSTALLED]), &[Pass], Actor),
            (Soon, &[Exile, Invert], Leader),
            (Soon, &[Pass], Actor),
        ],
    },
    // Likewise, but its application was busy with the last message of the view before.
    Theme {
        weight: 3,
        least_members: 4,
        steps: &[
            (Now, &[Choke], Follower),
            (Now, &[Kill, Leave], Follower),
            (After(&[INSTALLED]), &[Pass], Actor),
            (Soon, &[Suspend], Holder),
            (Later, &[Wake], Holder),
            (Later, &[Pass], Actor),
        ],
    },
    // A cut that few hold, and their end.
    Theme {
        weight: 3,
        least_members: 3,
        steps: &[
            (Now, &[Fray], Follower),
            (At(&[PROPOSED]), &[Kill, Exile], Holder),
            (At(&[DECIDED]), &[Pass, Behead], Actor),
        ],
    },
    // A decision that only some hear of. They go on alone, and may then be lost with all they did.
    Theme {
        weight: 4,
        least_members: 2,
        steps: &[
            (Now, &[Exile, Maroon, Maroon, Restart], Follower),
            (At(&[DECIDED]), &[Secede], Actor),
            (Later, &[Wipe, Wipe, Invert], Leader),
        ],
    },
    // A vote or a decision that reaches only those who are to be dropped.
    Theme {
        weight: 3,
        least_members: 3,
        steps: &[
            (Now, &[Exile, Maroon], Follower),
            (At(&[PROPOSED, DECIDED]), &[Invert, Pass], Actor),
            (At(&[DECIDED, DROPPED]), &[Invert, Kill], Leader),
            (At(&[DROPPED]), &[Kill], Leader),
        ],
    },
    // A donor that is on its way out as its learner is admitted.
    Theme {
        weight: 3,
        least_members: 4,
        steps: &[
            (Now, &[Restart], Follower),
            (At(&[FEEDS]), &[BreakLink], Holder),
            (At(&[READY]), &[Pass, Pass, Leave, SlowApp], Holder),
            (After(&[ADMITTED]), &[Pass, Kill, Behead], Holder),
        ],
    },
    // Joiners that must stand in for the old members at once.
    Theme {
        weight: 12,
        least_members: 5,
        steps: &[
            (Now, &[Cull], Anyone),
            (At(&[READY]), &[Pass], Actor),
            (At(&[PROPOSED]), &[Shed], Follower),
            (After(&[ADMITTED]), &[Pass], Actor),
            (Soon, &[Behead], Actor),
        ],
    },
    // A majority that dies while applications are a view apart.
    Theme {
        weight: 4,
        least_members: 2,
        steps: &[
            (Now, &[SlowApp], Holder),
            (Soon, &[Restart, Leave, Fray, Cull], Follower),
            (After(&[DECIDED]), &[Pass], Actor),
            (Soon, &[Outage], Leader),
            (At(&[SECOND_ROUND, GAVE_UP]), &[Pass, Exile, Restart], Actor),
        ],
    },
    // Likewise several views apart, while the best state is with a member that has been cut off.
    Theme {
        weight: 3,
        least_members: 3,
        steps: &[
            (Now, &[SlowApp], Leader),
            (Soon, &[Restart], Follower),
            (After(&[ADMITTED]), &[Pass], Actor),
            (Soon, &[Shed], Actor),
            (After(&[DECIDED]), &[Pass], Actor),
            (Soon, &[Restart], Holder),
            (Later, &[Pass], Actor),
        ],
    },
    // A majority that dies in the middle of a join, and a founder that does not last.
    Theme {
        weight: 4,
        least_members: 4,
        steps: &[
            (Now, &[Restart], Anyone),
            (At(&[READY]), &[Restart], Follower),
            (At(&[FOLLOWED]), &[Outage], Leader),
            (At(&[SECOND_ROUND]), &[Pass], Actor),
            (At(&[INSTALLED]), &[Secede], Actor),
            (Soon, &[Wipe], Leader),
        ],
    },
    // A committed message that the next founder may have missed, and that a wedged witness keeps to itself.
    Theme {
        weight: 2,
        least_members: 4,
        steps: &[
            (Now, &[Overlook], Holder),
            (At(&[WEDGED]), &[Halve], Holder),
            (At(&[GAVE_UP, FETCHES]), &[Pass, Pass, Restart, Exile], Follower),
        ],
    },
    // A founder that is cut off between its rounds, while the others forget or found.
    Theme {
        weight: 1,
        least_members: 1,
        steps: &[
            (Now, &[Outage], Anyone),
            (At(&[CANVASS, SECOND_ROUND, GAVE_UP]), &[Exile, Split], Leader),
            (Soon, &[Restart, Wipe, Invert], Anyone),
            (At(&[SECOND_ROUND, INSTALLED]), &[Exile, Invert, Wipe], Actor),
        ],
    },
];

const STOP_THEMES: &[Theme] = &[
    // Stops at each step of a flush, and again in the flush that resumes it.
    Theme {
        weight: 4,
        least_members: 1,
        steps: &[
            (Now, &[Fray, Leave, Exile, Restart, BounceAll], Anyone),
            (At(&[WEDGED, PROPOSED]), &[Pass, Pass, BounceAll], Actor),
            (At(&[ACCEPTED, DECIDED]), &[Pass, Bounce, BounceMost, BounceAll], Actor),
            (At(&[DECIDED, INSTALLED]), STOPS, Actor),
        ],
    },
    // A crash or another stop at each step of a start.
    Theme {
        weight: 3,
        least_members: 1,
        steps: &[
            (Now, &[Pass, Overlook, Choke], Holder),
            (Now, &[BounceAll, BounceAll, BounceMost], Anyone),
            (At(&[READS, LOADED]), &[Pass, Pass, Restart, Bounce], Actor),
            (At(&[SPENT, RESUMED]), &[Pass, Restart, Bounce, Exile], Actor),
            (At(&[ACCEPTED]), &[Pass, Restart, RollBack], Actor),
        ],
    },
    // A resumed member that misses the next view, beside one whose old file has forgotten it.
    Theme {
        weight: 4,
        least_members: 2,
        steps: &[
            (Now, &[BounceAll, BounceMost], Anyone),
            (At(&[PROPOSED, DECIDED]), &[Pass], Actor),
            (At(&[DECIDED]), &[Secede], Actor),
            (Later, &[RollBack], Leader),
            (Now, &[Invert, Invert, Reunite], Leader),
            (Later, &[Pass], Actor),
        ],
    },
    // An old file beside a member that has slept since it was written.
    Theme {
        weight: 3,
        least_members: 3,
        steps: &[
            (Now, &[Bounce], Follower),
            (At(&[RESUMED, ACCEPTED]), &[Suspend, Exile], Holder),
            (Later, &[RollBack], Actor),
            (Now, &[Invert, Halve, Wipe], Holder),
            (Later, &[Pass], Actor),
        ],
    },
    // Stops while the group recovers.
    Theme {
        weight: 2,
        least_members: 2,
        steps: &[
            (Now, &[Pass, Overlook], Holder),
            (Now, &[Outage, Halve], Anyone),
            (At(&[SECOND_ROUND, GAVE_UP, FETCHES]), &[Pass, Bounce, BounceAll], Actor),
            (At(&[INSTALLED, FEEDS]), &[Pass, Bounce, BounceAll], Actor),
            (At(&[READY, ADMITTED]), STOPS, Actor),
        ],
    },
];

pub(super) fn draw(dice: &mut Dice, members: usize, has_stops: bool) -> Vec<Step> {
    // A hunt that knows only a few cues and moves repeats them, and so gets deeper (swarm testing).
    let (mut cues, mut moves) = (dice.some_of(&CUES), dice.some_of(&MOVES));
    let mut themes = THEMES;
    if has_stops && dice.one_in(2) {
        cues.push(RESTART_CUES);
        moves.push(STOPS);
        themes = STOP_THEMES;
    }
    let improvise = |dice: &mut Dice| {
        let cue = dice.pick(&cues);
        let when = dice.weighted(&[(7, At(cue)), (3, After(cue)), (1, Soon), (1, Later)]);
        let target = [(5, Actor), (4, Leader), (1, Follower), (1, Holder), (1, Anyone)];
        (when, dice.pick(&moves), dice.weighted(&target))
    };
    let (mut plan, more) = if dice.one_in(4) {
        (vec![(Now, OPENINGS, Anyone)], dice.between(2, 6))
    } else {
        let fitting = themes.iter().filter(|theme| theme.least_members <= members.max(1));
        let themes: Vec<_> = fitting.map(|theme| (theme.weight, theme.steps)).collect();
        (dice.weighted(&themes).to_vec(), dice.pick(&[0, 0, 0, 1, 2]))
    };
    if dice.one_in(4) {
        let place = dice.below(plan.len());
        plan.insert(place + 1, improvise(dice));
    }
    plan.extend((0..more).map(|_| improvise(dice)));
    plan
}

/// Every mark that a hunt may wait for. One that the protocol no longer logs would blunt it unseen.
pub fn hunted_marks() -> impl Iterator<Item = Mark> {
    CUES.into_iter().flat_map(|(_, marks)| marks).chain(RESTART_CUES).copied()
}
