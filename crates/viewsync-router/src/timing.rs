//! Every timeout and pause, and the clock that they are measured by.

use std::time::Duration;

use viewsync_proto::Time;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often whatever waits is looked at.
pub const TICK: Duration = ms(100);
/// What a full socket has kept out arrives with no gap this long, which is more than a round trip.
pub const FLOOD_ENDS_AFTER: Duration = ms(200);
/// Input that trickles on for longer than this after a full socket is new.
pub const LONGEST_FLOOD: Duration = ms(2000);
/// A longer gap between two looks is this server's own pause.
const PAUSE: Duration = ms(300);

/// How long a request is held while its group's owner answers nothing: twice what a view change may take.
pub const TIMEOUT: Duration = ms(10_000);
/// The same for a group that has no view, and may be about to start or to recover.
pub const LOADING_WAIT: Duration = ms(3000);
/// The same for one that is out of reach. A path may have been mended for this long before a dial shows it.
pub const CUT_OFF_WAIT: Duration = ms(1500);
/// How long a pop is offered back to a group that is full or down. Its client has gone, so nothing else bounds that.
pub const PUTTING_BACK_LASTS: Duration = ms(60_000);
/// The least that an owner is given to answer a batch.
pub const LAST_CHANCE: Duration = ms(400);

/// An owner that has been silent for this long is asked after, if it has a successor.
pub const OVERDUE_AT_COMMITTED: Duration = ms(10);
/// Otherwise only an eviction replaces it, so there is less hurry.
pub const OVERDUE_AT_STABLE: Duration = ms(100);
/// How long one server is given before another is asked too.
pub const ASK_ANOTHER: Duration = ms(200);
/// The usual pause before asking again.
pub const ASK_AGAIN: Duration = ms(25);
/// How often a server may ask after an owner, over all groups, for long.
pub const QUESTION_EARNED_IN: Duration = ms(1);
/// A server with no majority may just have been quicker to answer than those that have one.
pub const BELIEVE_NO_VIEW: Duration = ms(1000);
/// Long enough for every connection to have been given up on, and made afresh.
pub const BELIEVE_CUT_OFF: Duration = ms(2000);
/// A group that refuses requests is asked after for so long after the last.
pub const REFUSAL_LASTS: Duration = ms(3000);
/// A Sentinel or cluster client is sent to another server once this one has refused it for this long.
pub const STRANDED_AFTER: Duration = ms(5000);
/// A group that has had no owner for this long is taken for down, and not for changing its view.
pub const OWNERLESS_IS_DOWN_AFTER: Duration = ms(1000);
/// How often Sentinel's subscribers are told that it is.
pub const DOWN_IS_ANNOUNCED_EVERY: Duration = ms(2000);
/// The same, once the outage has lasted this long.
pub const OLD_DOWN_IS_ANNOUNCED_EVERY: Duration = ms(30_000);
/// The longest that a renewal of Redisson's locks waits, which is a third of its timeout, and the pause before another try.
pub const RENEWAL_WAIT: Duration = ms(1000);
/// A lock that lasts longer is treated as if it lasted this long.
pub const LONGEST_LEASE: Duration = ms(120_000);
/// A cluster client is sent to an owner only when it has been the owner for this long.
pub const OWNER_IS_STEADY_AFTER: Duration = ms(1000);
/// The longest that a lookup holds up a connection.
pub const LOOKUP_WAIT: Duration = ms(500);
/// The same for each step in giving a group a script that it lacks.
pub const SCRIPT_WAIT: Duration = ms(1000);
/// How long a reply shows that its server is there, or a lookup that it need not be repeated.
pub const NEWS_LASTS: Duration = ms(1000);
/// A group halts only beside a rival that runs for this long. One that has been removed stops sooner, once it is heard from.
pub const RIVAL_LASTS: Duration = ms(3000);
/// How often a server whose clients listen to every group asks whether its file lacks one.
pub const CENSUS_EVERY: Duration = ms(3000);
/// How long a relay or a path that has failed is avoided.
pub const DETOUR_LASTS: Duration = ms(5000);
/// Well within the five seconds after which a server forgets a peer that it has not called, and so its silence.
pub const DEAD_PATH_IS_TRIED_EVERY: Duration = ms(3000);
/// A connection that was behind has caught up once it has stayed so for this long.
pub const CAUGHT_UP_AFTER: Duration = ms(50);

/// An owner with no news answers its followers this often.
pub const FEED_HEARTBEAT: Duration = ms(1000);
/// A follower that has had no answer for this long tells its clients that they may have missed something.
pub const FEED_LOST: Duration = ms(3000);
/// A library that has reconnected sends each of its subscriptions within this long of the last.
pub const RESUBSCRIBING: Duration = ms(300);
/// A library that has dropped its connection makes the next within this long.
pub const RECONNECTING: Duration = ms(10_000);
/// How long messages wait for clients to read, once too much is unread. Prompt ones need no more.
pub const CATCHING_UP: Duration = ms(500);
/// A client whose invalidation has waited this long is told to drop everything.
pub const INVALIDATION_WAIT: Duration = ms(300);

/// Reads the time in the middle of a poll.
pub type Stopwatch = fn() -> Time;

/// The time, and when the router next needs to be polled.
#[derive(Default)]
pub struct Clock {
    pub now: Time,
    /// The same, but it stands still while this server is paused, since replies may be waiting for it.
    /// Nothing is given up on by any other clock.
    pub running: Time,
    /// When its latest pause ended.
    pub woke_at: Time,
    /// The library's measure of how late other servers are.
    pub slowness: Duration,
    /// Whether this server is steadily late, so that more batches would only make it later.
    pub is_short_of_cpu: bool,
    pub wake_at: Option<Time>,
    /// With none, as in the simulator, work is charged by its steps alone.
    pub stopwatch: Option<Stopwatch>,
}

impl Clock {
    pub fn set(&mut self, now: Time) {
        if now - self.now > PAUSE {
            self.woke_at = now;
        }
        self.running = self.running + (now - self.now).min(PAUSE);
        self.now = self.now.max(now);
    }

    /// The router must have been polled at every tick since then, or idleness counts too.
    pub fn has_paused_since(&self, time: Time) -> bool {
        self.woke_at > time
    }

    /// This pause, or a longer one while other servers are slow.
    pub fn paced(&self, pause: Duration) -> Duration {
        pause.max((4 * self.slowness).min(LOADING_WAIT))
    }

    /// While servers are late, many waits share each wake-up. Otherwise waiting alone could keep them late.
    pub fn wake_in(&mut self, wait: Duration) {
        self.wake_exactly_at(self.now + wait.max(self.paced(Duration::ZERO).min(2 * TICK)));
    }

    pub fn wake_exactly_at(&mut self, time: Time) {
        self.wake_at = Some(self.wake_at.unwrap_or(Time::NEVER).min(time));
    }

    /// Whether the running time has come to this. If not, the router is polled when it has.
    pub fn has_reached(&mut self, due: Time) -> bool {
        if due > self.running {
            self.wake_in((due - self.running).min(TICK));
        }
        due <= self.running
    }
}
