//! The timeouts that several rules share, and how they add up to promise 5.
//!
//! - **`evict_after`** says how long to wait for a member before going on without it. A group's
//!   [**timeout**](Timing::timeout) is that, or more while things are [slow](crate::slowness). The failure
//!   detector's waits are fractions of the timeout.
//! - The **tick** says how soon to repeat any other request. It is 100 ms unless `evict_after` is long,
//!   so a short one costs nothing while nobody is silent.
//!
//! The figures in brackets are those of the defaults.
//! Safety rests on none of these: a wrong value can only delay a group, or cost it a member.

use std::time::Duration;

/// The default for [`Configuration::evict_after`](crate::Configuration::evict_after).
pub(crate) const EVICT_AFTER: Duration = Duration::from_millis(200);
/// The least and the most that it may be set to.
pub(crate) const SHORTEST_EVICT_AFTER: Duration = Duration::from_millis(1);
pub(crate) const LONGEST_EVICT_AFTER: Duration = Duration::from_secs(3600);

/// Over a shorter round trip, a frame takes longer to write and read than to travel.
pub(crate) const SHORT_PATH: Duration = Duration::from_micros(500);
/// How long an operator's `init` or `force` stays in effect.
pub const ORDER_LASTS: Duration = Duration::from_secs(10);
/// How long members retain what a dropped member has missed, if they have the room.
pub(crate) const RETAINED_LOG_LASTS: Duration = Duration::from_secs(60);
/// How long a server rests before it asks again for a write to a saved file that has failed.
pub(crate) const FILE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a member that is not durable waits for a roll call, before it begins to ask a large fleet itself.
pub(crate) const ROLL_WAIT: Duration = Duration::from_secs(10);

/// How long a dial may take to connect. It bounds how long a healed cut goes unnoticed. So a
/// driver should also end a dial whose handshake has had bytes unacknowledged for this long.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest that a dialler waits between connecting and being answered. A driver should give a
/// caller this long to finish TLS.
pub const LONGEST_HANDSHAKE: Duration = Duration::from_secs(16);
/// The wait between failed dials doubles from the first of these to the second.
pub(crate) const QUICKEST_REDIAL: Duration = Duration::from_millis(2);
pub(crate) const SLOWEST_REDIAL: Duration = Duration::from_millis(500);
/// The least time between two tries of the direct path to a peer that is relayed.
pub(crate) const QUICKEST_RETURN: Duration = Duration::from_millis(100);
/// A connection is dialled afresh once a ping has gone unanswered for this long. After a cut, TCP
/// waits ever longer to retransmit, and a new connection notices the healing sooner.
pub(crate) const REDIAL_UNANSWERED: Duration = Duration::from_secs(1);
/// Under load that grows up to this. Promise 5 has no room for more.
pub(crate) const LONGEST_UNANSWERED: Duration = Duration::from_millis(2500);
/// A slow frame that has not moved for this long has stopped.
pub(crate) const FRAME_STOPPED_AFTER: Duration = REDIAL_UNANSWERED;
/// A peer that there is data for is pinged this often even if it is heard, since a slow path is never silent.
pub(crate) const UNTESTED_IN_USE: Duration = Duration::from_secs(1);
/// Peers that no group watches are pinged at least this often, so that a flush finds the path to them warm.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(16);

/// How long a server may go on starting a group by itself after its neighbours knew nothing of it.
pub(crate) const START_PERMITTED_FOR: Duration = Duration::from_secs(30);

/// Direct messages are not sent to a server that has been silent for this long, or for `evict_after_ms` if that is more.
pub(crate) const CALL_UNANSWERED: Duration = Duration::from_millis(500);
/// Under load that grows up to this. A guest's connection is closed after twice as long.
pub(crate) const LONGEST_CALL_UNANSWERED: Duration = Duration::from_secs(4);

/// For how long a process counts as starting, and a path that has left a relay as unsettled.
pub(crate) const SETTLES_IN: Duration = Duration::from_secs(4);
/// Beyond this round trip a view may take over five seconds, and `status` says so.
pub(crate) const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// How late a server must be for its own timer to conclude that it was stalled.
pub(crate) const STALLED_AFTER: Duration = Duration::from_millis(50);
/// One stall counts for a quarter of the timeout, and for this at most.
pub(crate) const LONGEST_COUNTED_STALL: Duration = Duration::from_millis(250);
/// For how long a pause that a member came back from makes a server more patient.
pub(crate) const PAUSE_REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Timeouts grow in proportion to any lateness beyond this. Saturated hosts whose pongs were 3 to 20 ms
/// late on average went silent for up to a second.
pub(crate) const BORNE_LATENESS: Duration = Duration::from_millis(5);

/// A root that carries light traffic for several senders takes a batch interval that leaves two rounds of this.
pub(crate) const LIGHT_SEND_TAKES: Duration = Duration::from_millis(12);
/// That interval is no shorter than this. It is also the longest that a root waits for answers before it sends more.
pub(crate) const LONG_BATCH_INTERVAL: Duration = Duration::from_millis(8);
/// With a batch interval no longer than this, sends go with the answers to waves, and take three intervals to be stable.
pub(crate) const LONGEST_CARRYING_INTERVAL: Duration = Duration::from_micros(2500);
/// For how long traffic is counted before the batch interval is set by it.
pub(crate) const TRAFFIC_PERIOD: Duration = Duration::from_millis(40);
/// The least time between one sender's posts for the same wave.
pub(crate) const POST_INTERVAL: Duration = Duration::from_micros(500);
/// How long the answer to a wave waits for the application to deliver it.
pub(crate) const ANSWER_HELD_FOR: Duration = Duration::from_millis(1);
/// A member has at least this long to answer a wave.
pub(crate) const SHORTEST_TIMEOUT: Duration = Duration::from_micros(2500);
/// The wait before another way to a silent member is tried grows from the first of these to the second.
pub(crate) const SHORTEST_RETRY: Duration = Duration::from_millis(8);
pub(crate) const LONGEST_RETRY: Duration = Duration::from_millis(500);
/// How long a way that works is kept. By then the links have gone around a dead path.
pub(crate) const DETOUR_LASTS: Duration = Duration::from_secs(1);
/// For how long after a root was last found late it is given no chunks.
pub(crate) const ROOT_SHUNNED_FOR: Duration = Duration::from_millis(50);
/// The same for one that has called itself slow. A machine stays so for far longer than it takes to move.
pub(crate) const SLOW_ROOT_AVOIDED_FOR: Duration = Duration::from_secs(10);
/// A queue that fills may silence a root for this long before any pong has shown it.
pub(crate) const QUEUE_SHOWS_IN: Duration = Duration::from_millis(50);
/// How long a late member is silent before others are asked for what it carried. That doubles with each probe.
pub(crate) const SALVAGE_AFTER: Duration = Duration::from_millis(16);
/// How often a sender that shares waves in a small view tests its other paths.
pub(crate) const PATH_REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A root whose large chunks have reached no majority allows for paths as thin as 40 KB a second.
pub(crate) const THIN_PATH_TAKES_FOR_A_BYTE: Duration = Duration::from_micros(25);
/// How often a shared root works out who is keeping it waiting.
pub(crate) const AWAITED_REVIEW_INTERVAL: Duration = Duration::from_millis(1);
/// How often a sender considers its share of the window.
pub(crate) const SHARE_REVIEW_INTERVAL: Duration = Duration::from_millis(200);

/// The timeouts of one group. The lesser of two is the less patient.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timing {
    /// How long a member may take to answer, where nothing has earned it more (200 ms).
    pub evict_after: Duration,
    /// How often an unanswered request is repeated (100 ms).
    pub tick: Duration,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing::new(EVICT_AFTER)
    }
}

impl Timing {
    /// The tick has a ceiling, so that a long timeout does not also put off every join.
    pub fn new(evict_after: Duration) -> Timing {
        let tick = (evict_after / 5).clamp(Duration::from_millis(100), Duration::from_secs(1));
        Timing { evict_after, tick }
    }

    /// How long to wait for what takes some work, and not only an answer (500 ms).
    pub fn long_wait(self) -> Duration {
        self.evict_after.max(5 * self.tick)
    }

    /// How long a member may take to answer (200 ms to 1.5 s). That is twice the `longest` pause that a
    /// healthy one has lately made, and grows in proportion to the `lateness`.
    pub fn timeout(self, lateness: Duration, longest: Duration) -> Duration {
        let factor = lateness.div_duration_f64(BORNE_LATENESS);
        let for_load = self.evict_after.min(EVICT_AFTER).mul_f64(factor);
        for_load.max(2 * longest).clamp(self.evict_after, self.longest_timeout())
    }

    /// The most that it grows to (1.5 s).
    pub fn longest_timeout(self) -> Duration {
        3 * self.long_wait()
    }
}

/// Links.
impl Timing {
    /// How long a ping may wait before a relay is sought (50 ms more than three times the `lateness`).
    pub fn pong_overdue_after(self, lateness: Duration) -> Duration {
        self.tick / 2 + (3 * lateness).min(SLOWEST_REDIAL)
    }

    /// How long an answer may wait behind frames that keep moving (40 s). That is the largest frame and a
    /// full socket, at 20 KB a second.
    pub fn slowest_frame(self) -> Duration {
        400 * self.tick
    }

    /// The same for a new connection, whose hello has `waited` so long (up to 100 ms).
    pub fn dial_settles_after(self, waited: Duration) -> Duration {
        (waited / 2).min(QUICKEST_RETURN)
    }

    /// When a seek that came to nothing is repeated, for a pong that is so long `owed` (50 to 500 ms).
    pub fn seek_again_after(self, owed: Duration) -> Duration {
        (owed / 4).max(self.tick / 2).min(SLOWEST_REDIAL)
    }
}

/// Failure detection.
impl Timing {
    /// How often a member asks the next in rank, even if nothing is sent (300 ms, or 900 ms once the view has
    /// been quiet for ten seconds). A send finds a silent member by itself, and this is most of what an idle
    /// group costs. Promise 5 has room for the longer one only while the timeout has grown little.
    pub fn ring_interval(self, quiet_for: Duration) -> Duration {
        let least = if quiet_for < PAUSE_REMEMBERED_FOR { 0 } else { 900 };
        (3 * self.tick).max(Duration::from_millis(least))
    }

    /// How long a barrier, a greeting or a view change may be outstanding before it counts as held up
    /// (100 ms). Each should take only a round trip or two.
    pub fn held_up_after(self) -> Duration {
        self.tick
    }

    /// When an answer that may take `timeout` is overdue, and its asker raises the alarm (a quarter of that).
    pub fn overdue_after(self, timeout: Duration) -> Duration {
        self.quarter_of(timeout).max(self.awaited_after(timeout))
    }

    /// Less for a long `evict_after`, whose alarm need not wait in proportion.
    fn quarter_of(self, timeout: Duration) -> Duration {
        self.probe_interval(Duration::ZERO)
            .mul_f64(timeout.div_duration_f64(self.evict_after) / 2.0)
    }

    /// How long a member can hold up a chunk before it is asked whether it is there, and how often it is
    /// then asked (an eighth of the `timeout`). Healthy chunks may take 10 ms, and must cause no probes.
    pub fn awaited_after(self, timeout: Duration) -> Duration {
        (self.quarter_of(timeout) / 2).max(Duration::from_millis(15).min(timeout / 2))
    }

    /// The `lateness` up to 125 ms, and that for each 24 members of a larger view, since all may be asking all.
    pub fn load(lateness: Duration, members: usize) -> Duration {
        lateness.min(Duration::from_millis(125)) * members.max(24) as u32 / 24
    }

    /// How often a probe is repeated (100 ms, or four times the `load`).
    pub fn probe_interval(self, load: Duration) -> Duration {
        let usual = self.tick.min(self.evict_after / 2).max(SHORTEST_EVICT_AFTER);
        usual.max(4 * load)
    }

    /// How old an answer may be and still end a minority (500 ms), if it has come a long `distance`
    /// (200 ms more than that).
    pub fn answer_lasts(self, distance: Duration) -> Duration {
        let interval = self.probe_interval(Duration::ZERO);
        let usual = self.evict_after.max(5 * interval);
        (distance + 2 * interval).clamp(usual, 3 * usual)
    }

    /// How long a health report counts (300 ms, or three intervals between probes).
    pub fn health_report_lasts(self, load: Duration) -> Duration {
        3 * self.tick.max(self.probe_interval(load))
    }

    /// How long a member may lack direct paths before that counts against it (500 ms). Relays are
    /// found meanwhile, and mended paths are returned to. A longer timeout does not lengthen it, since
    /// that is for a member that may only be paused.
    pub fn paths_settle_after(self) -> Duration {
        self.long_wait().min(5 * QUICKEST_RETURN)
    }

    /// When a member that needs an outsider's relay asks for one on the roster, and how often (250 ms).
    /// A mended path has been tried by then, and there is still time to avoid a minority.
    pub fn relay_replaced_after(self) -> Duration {
        self.paths_settle_after() / 2
    }

    /// An application with more lag than this is behind (100 ms).
    pub fn behind_lag(self) -> Duration {
        self.tick
    }

    /// The lag that costs a member its place, and keeps a learner out (500 ms).
    pub fn lag_limit(self) -> Duration {
        self.long_wait()
    }

    /// How long it must have been behind as well (400 ms). Lag jumps when a pause ends, or a gate opens.
    pub fn behind_borne(self) -> Duration {
        self.lag_limit() - self.behind_lag()
    }

    /// How much longer it may stay behind if the others are busy too, but do catch up (2 s). One that has
    /// been behind does not count as keeping up for as long.
    pub fn streak_borne(self) -> Duration {
        20 * self.tick
    }

    /// How long an application may take to capture a snapshot that the group has asked for, before that counts
    /// as lag (3 s). It may have hung instead, and nothing becomes stable meanwhile.
    pub fn capture_borne(self) -> Duration {
        30 * self.tick
    }

    /// How long a member may acknowledge none of a sender's chunks, while a majority does (10 s).
    pub fn unreached_after(self) -> Duration {
        20 * self.long_wait()
    }
}

/// Barriers and view changes.
impl Timing {
    /// How long a large view's barrier waits for its chunk before everyone is asked (50 ms).
    pub fn barrier_asks_after(self) -> Duration {
        self.tick / 2
    }

    /// How long a barrier waits for the members that answered the last one, which `took` so long (4 to 50 ms).
    pub fn barrier_asks_the_rest_after(self, took: Duration) -> Duration {
        (took * 2).max(Duration::from_millis(4)).min(self.barrier_asks_after())
    }

    /// How long a member lets `ahead` able members of lower rank start a ballot first (100 ms for
    /// each, and at most 800 ms).
    pub fn turn_to_coordinate(self, ahead: usize) -> Duration {
        ahead.min(8) as u32 * self.tick
    }

    /// How long even a ballot that follows another waits for every promise (100 ms, or 50 ms more than twice
    /// the `distance`). A promise follows its author's chunks, which may cost it a round trip.
    pub fn promise_due_after(self, distance: Duration) -> Duration {
        (2 * distance + self.tick / 2).clamp(self.tick, self.longest_timeout())
    }

    /// How long a request that went through relays may be unanswered before it is written directly (10 ms).
    pub fn relayed_answer_due_after(self) -> Duration {
        self.just_answered(Duration::ZERO)
    }

    /// How long the accept phase may take if a holder of the cut has crashed (25 ms).
    pub fn phase_timeout_without_holder(self) -> Duration {
        self.tick / 4
    }

    /// How long a coordinator rests after it has been outbid or unanswered `setbacks` times before
    /// (100 ms, doubling to 800 ms).
    pub fn ballot_back_off(self, setbacks: u32) -> Duration {
        (1 << setbacks.min(3)) * self.tick
    }

    /// How lately all who are to stay must have been heard, for a coordinator that has `waited` to
    /// begin (10 to 200 ms). It grows, or a slow network would never have them all heard at once.
    pub fn just_answered(self, waited: Duration) -> Duration {
        (self.tick / 10 + waited / 2).min(2 * self.tick)
    }

    /// The most that is added at random to the rest after a ballot is abandoned (25 ms).
    pub fn ballot_jitter(self) -> Duration {
        self.tick / 4
    }

    /// How long an installer's fetch may get nowhere before it counts as in a minority (1 s).
    pub fn fetch_timeout(self) -> Duration {
        10 * self.tick
    }

    /// How long that fetch may get nowhere before the installer no longer counts as alive (2 s).
    pub fn fetch_hopeless_after(self) -> Duration {
        20 * self.tick
    }
}

/// Joining and leaving.
impl Timing {
    /// The least that a server rests after a failed attempt to join or to found a group (50 ms).
    /// Up to a tick is added at random.
    pub fn rest_between_attempts(self) -> Duration {
        self.tick / 2
    }

    /// How long a donor's application may take over the next part of a snapshot (60 s).
    pub fn snapshot_part_timeout(self) -> Duration {
        600 * self.tick
    }

    /// How long a donor may say nothing in this group (1 s). Its link is no guide, since another
    /// group may keep that alive after it has left this one.
    pub fn donor_timeout(self) -> Duration {
        10 * self.tick
    }

    /// How long a learner may be silent (2 s).
    pub fn learner_timeout(self) -> Duration {
        20 * self.tick
    }

    /// How long a donor holds its group up for a learner that does no work (200 ms, and two round trips).
    pub fn timeout_for_learner(self, lateness: Duration, distance: Duration) -> Duration {
        (2 * (self.tick + lateness + distance)).min(self.learner_timeout())
    }

    /// What a learner can add to that by having worked for so long, since to start over costs as long again
    /// (a quarter of all but the first second, up to 800 ms).
    pub fn grace_after_learning(self, worked: Duration) -> Duration {
        (worked.saturating_sub(10 * self.tick) / 4).min(8 * self.tick)
    }

    /// How long a learner waits for its disk to take more of a snapshot (1.5 s).
    pub fn stash_timeout(self) -> Duration {
        15 * self.tick
    }

    /// How often a learner asks whether its spill has been read back from disk (1 ms).
    pub fn spill_poll_interval(self) -> Duration {
        self.tick / 100
    }

    /// A learner's or a donor's application with this much lag has no time to spare (50 ms).
    pub fn overloaded_lag(self) -> Duration {
        self.tick / 2
    }

    /// How long a learner that has none must stay within the lag limit, to show that it could keep a place (1 s).
    pub fn trial_lasts(self) -> Duration {
        10 * self.tick
    }

    /// How long an overloaded donor goes on excusing a learner that is overloaded too (500 ms).
    pub fn overload_lasts(self) -> Duration {
        5 * self.tick
    }

    /// How long a learner must stay level before it is put forward (100 ms, doubled for each of its
    /// recent `failures`).
    pub fn probation(self, failures: u32) -> Duration {
        (1 << failures) * self.tick
    }

    /// A view of one or two cannot afford to be choosy, so its probation is at most this (800 ms), unless the
    /// learner was evicted for lag, which takes longer to show.
    pub fn longest_probation_without_slack(self) -> Duration {
        8 * self.tick
    }

    /// How long each failure counts against a server (10 s).
    pub fn failure_forgiven_after(self) -> Duration {
        100 * self.tick
    }

    /// How long a server that was evicted for lagging stays out unless it becomes quicker (15 s).
    /// There is a limit because the load may have fallen for good.
    pub fn slowness_forgiven_after(self) -> Duration {
        150 * self.tick
    }

    /// How long a leaver waits for the next of its sends to become stable (1 s).
    pub fn drain_timeout(self) -> Duration {
        (10 * self.tick).min(Duration::from_secs(5))
    }

    /// How long in all it waits for others to catch up, as members or as learners, and how long its own application
    /// may take over the next part of the snapshot that it saves (20 s). It never grows, since whoever stops a server waits for it.
    pub fn catching_up_believed(self) -> Duration {
        (200 * self.tick).min(Duration::from_secs(20))
    }

    /// How long it waits after the last, before it saves its place and goes (3 s).
    pub fn leave_timeout(self) -> Duration {
        self.drain_timeout() + (20 * self.tick).min(Duration::from_secs(2))
    }
}

/// Finding a group, and recovering it.
impl Timing {
    /// How often members tell the servers outside their view that the group is here (1 s).
    pub fn announcement_interval(self) -> Duration {
        10 * self.tick
    }

    /// How long an announcement keeps a server of the roster unready, if that knows nothing of the group (3 s).
    pub fn missed_for(self) -> Duration {
        (3 * self.announcement_interval()).max(Duration::from_secs(3))
    }

    /// How long a server with no primary goes on asking one that has called it (1.5 s).
    pub fn caller_remembered_for(self) -> Duration {
        15 * self.tick
    }

    /// How often a server with no primary asks the others for their standings (200 ms).
    pub fn inquiry_interval(self) -> Duration {
        2 * self.tick
    }

    /// How long such an answer counts (500 ms).
    pub fn standing_lasts(self) -> Duration {
        5 * self.tick
    }

    /// How many times longer those two are while a new group waits for `init` (10 s and 25 s). Each
    /// server asks the whole roster, so at the usual pace a waiting group costs far more than an idle one.
    pub const SLOWER_BEFORE_INIT: u32 = 50;

    /// The same while a member waits for a roll call before it resumes (1 s and 2.5 s).
    pub const SLOWER_BEFORE_ROLL: u32 = 5;

    /// The same under load (1 to 20). Each of a roster's answers names the whole roster, so the cost of an
    /// inquiry grows with the square of its size. Fifty small groups that are `waiting` cost as much as a large one.
    pub fn inquiries_slower(roster: usize, waiting: usize, lateness: Duration) -> u32 {
        let cost = (roster as f64 / 40.0).powi(2).max(waiting as f64 / 50.0);
        (cost * lateness.div_duration_f64(BORNE_LATENESS).min(2.0)).clamp(1.0, 20.0) as u32
    }

    /// How long a server with no primary gives its roster to answer, before it follows a mere caller (300 ms).
    pub fn look_before_heeding_callers(self) -> Duration {
        3 * self.tick
    }

    /// How long each of a founder's two rounds may take, if so many attempts have run out of time (1 s, then 3 s,
    /// and at most 9 s).
    pub fn founding_round_timeout(self, timeouts: u32) -> Duration {
        (10 + 20 * timeouts.min(4)) * self.tick
    }

    /// How long a server that has given up its view waits for its application to hear so (500 ms).
    /// That keeps events in a natural order, but nothing rests on it, and the application may be hung.
    pub fn exclusion_notice_timeout(self) -> Duration {
        5 * self.tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::MAX_MEMBERS;

    /// Promise 5: once crashes stop and a majority can talk, a view is installed within this long.
    const PROMISED: Duration = Duration::from_secs(5);

    /// From a member's going silent, on the most congested link, until every member has a verdict.
    fn detection(timing: Timing) -> Duration {
        let timeout = timing.longest_timeout();
        timing.ring_interval(Duration::ZERO) + timing.overdue_after(timeout) + timeout + timing.tick
    }

    /// From a verdict to a decision, in a ballot that has to wait for a straggler.
    fn flush(timing: Timing) -> Duration {
        // The wait for everyone to answer overlaps with the wait for its turn.
        let turn = timing.turn_to_coordinate(MAX_MEMBERS).max(timing.long_wait());
        (turn + timing.long_wait()).max(timing.longest_timeout()) + timing.tick
    }

    /// These sums count the waiting, and take round trips to be short. The simulator holds whole
    /// runs, with their duels and retries, to the same five seconds.
    #[test]
    fn a_silent_member_is_dropped_within_the_five_seconds() {
        let timing = Timing::default();
        let longest_rest = 2 * timing.ballot_back_off(u32::MAX);
        // A coordinator's rest ends by the clock, so it overlaps with detection. A member that is
        // cut off from most, but not all, gets a long wait more.
        let total = (detection(timing) + timing.long_wait()).max(longest_rest) + flush(timing);
        assert_eq!([detection(timing), flush(timing)].map(|it| it.as_millis()), [2275, 1600]);
        assert!(total <= PROMISED, "{total:?}");
    }

    /// A CPU quota stops a server for up to a tenth of a second at a time, of which only so much counts.
    #[test]
    fn a_throttled_majority_finds_a_member_silent_within_the_five_seconds() {
        let (timing, stall) = (Timing::default(), Duration::from_millis(100));
        for lateness in (0..=100).map(Duration::from_millis) {
            let timeout = timing.timeout(lateness, lateness);
            let counted = (timeout / 4).min(LONGEST_COUNTED_STALL).min(stall);
            let waits = timing.ring_interval(Duration::ZERO)
                + timing.overdue_after(timeout)
                + timeout
                + timing.tick;
            let total = (waits + flush(timing)).mul_f64(stall.div_duration_f64(counted));
            assert!(total <= PROMISED, "{total:?} at a timeout of {timeout:?}");
        }
    }

    /// Each new connection passes a few small packets, and is left alone if they begin a frame.
    #[test]
    fn a_member_that_passes_no_data_is_dropped_within_the_five_seconds() {
        let timing = Timing::default();
        let total = FRAME_STOPPED_AFTER + detection(timing) + flush(timing);
        assert!(total <= PROMISED, "{total:?}");
    }

    #[test]
    fn a_healed_cut_brings_a_view_within_the_five_seconds() {
        let timing = Timing::default();
        // The cut swallows a dial or its handshake just before it heals, and the next waits out its back-off.
        let reconnection = CONNECT_TIMEOUT + SLOWEST_REDIAL;
        // Probes are answered, and the majority that has come back waits for the rest.
        let regrouping = timing.tick + timing.long_wait();
        let total = reconnection + regrouping + flush(timing);
        assert_eq!([reconnection, regrouping].map(|it| it.as_millis()), [2500, 600]);
        assert!(total <= PROMISED, "{total:?}");
    }

    #[test]
    fn a_member_that_holds_up_a_chunk_is_asked_after_25_ms_unless_it_has_earned_more() {
        let timing = Timing::default();
        let waits = [1, 4].map(|times| timing.awaited_after(times * timing.evict_after));
        assert_eq!(waits.map(|it| it.as_millis()), [25, 100]);
    }

    #[test]
    fn timeouts_outlast_what_they_wait_for_even_with_a_short_evict_after() {
        for timing in [50, 200, 500, 5000, 60_000].map(|ms| Timing::new(Duration::from_millis(ms)))
        {
            assert!(
                timing.health_report_lasts(Duration::ZERO) > 2 * timing.tick,
                "one may be lost"
            );
            assert!(timing.long_wait() > 2 * timing.tick, "a vote is asked for again");
            assert!(
                timing.evict_after >= 2 * timing.probe_interval(Duration::ZERO),
                "the accused is asked twice"
            );
            assert!(timing.behind_borne() > timing.tick, "the others hear of it first");
            assert!(timing.standing_lasts() > 2 * timing.inquiry_interval(), "one may be lost");
            assert!(timing.caller_remembered_for() > timing.announcement_interval());
            assert!(timing.founding_round_timeout(0) > timing.exclusion_notice_timeout());
            assert!(timing.fetch_hopeless_after() > timing.fetch_timeout());
            assert!(timing.leave_timeout() > timing.drain_timeout() + timing.tick);
            assert!(timing.catching_up_believed() <= Duration::from_secs(20));
        }
    }
}
