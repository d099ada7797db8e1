//! Every timeout and retry interval of the protocol, and how they add up to promise 5.
//!
//! A group's timeouts follow from two durations, which answer different questions:
//!
//! - The **beat** says how soon to ask again, and so how long an answer stays fresh. A shorter one
//!   costs packets.
//! - **`evict_after`** says how long to wait for a member before going on without it. A shorter one
//!   costs healthy members their places.
//!
//! Only [`Timing::new`] ties one to the other. The figures in brackets are those of the defaults.
//! Safety rests on none of these: a wrong value can only delay a group, or cost it a member.
//! The few delays that batch writes belong to the ways of spreading data, in `group/spread/`.

use std::time::Duration;

/// The default for [`Configuration::evict_after`](crate::Configuration::evict_after).
pub(crate) const EVICT_AFTER: Duration = Duration::from_millis(500);
/// The least and the most that it may be set to.
pub(crate) const SHORTEST_EVICT_AFTER: Duration = Duration::from_millis(1);
pub(crate) const LONGEST_EVICT_AFTER: Duration = Duration::from_secs(3600);

/// How long an operator's `init` or `force` stays in effect.
pub const ORDER_LASTS: Duration = Duration::from_secs(10);

/// How long a dial may take to connect. It bounds how long a healed cut goes unnoticed.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest that a dialler waits between connecting and being answered. A driver should give a
/// caller this long to finish TLS.
pub const LONGEST_HANDSHAKE: Duration = Duration::from_secs(16);
/// For TLS and the hello. A peer whose host answers and whose process does not may be starved, and
/// a fixed limit would have it spend all that it has on handshakes that come too late. So a dialler
/// waits twice as long each time, and whoever is dialled always waits the longest.
pub(crate) const HELLO_TIMEOUTS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(8), LONGEST_HANDSHAKE];
/// How long a connection that has been turned down stays open, so that its last bytes can leave.
pub(crate) const LINGER: Duration = Duration::from_millis(200);
/// How long a caller that was turned away is remembered: several times the longest wait between
/// its dials.
pub(crate) const TURNED_AWAY_FOR: Duration = Duration::from_secs(10);
/// The wait between failed dials doubles from the first of these to the second.
pub(crate) const QUICKEST_REDIAL: Duration = Duration::from_millis(2);
pub(crate) const SLOWEST_REDIAL: Duration = Duration::from_millis(500);
/// A connection is dialled afresh once a ping has gone unanswered for this long. After a cut, TCP
/// waits ever longer to retransmit, and a new connection notices the healing sooner.
pub(crate) const REDIAL_UNANSWERED: Duration = Duration::from_secs(1);
/// Peers that no group watches are pinged this often, so that a flush finds the path to them warm.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(8);
/// How long two processes with one name are reported after they last met. They take each other's
/// connection about once a second, for as long as both run.
pub(crate) const NAMESAKES_REPORTED_FOR: Duration = Duration::from_secs(10);

/// The timeouts of one group. The lesser of two is the less patient.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timing {
    /// How long a member may be silent or behind, on a link that is not congested (500 ms).
    pub evict_after: Duration,
    /// How often an unanswered request is repeated, and a quiet neighbour pinged (100 ms).
    pub beat: Duration,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing::new(EVICT_AFTER)
    }
}

impl Timing {
    /// The beat has a ceiling, so that patience with slow members does not also put off every join,
    /// and the naming of a culprit.
    pub fn new(evict_after: Duration) -> Timing {
        let beat = (evict_after / 5).clamp(Duration::from_millis(1), Duration::from_secs(1));
        Timing { evict_after, beat }
    }
}

/// Links.
impl Timing {
    /// How often every link is looked over (500 ms). It is a whole number of beats, so that this
    /// shares its wake-up with the groups' own.
    pub fn link_review_interval(self) -> Duration {
        5 * self.beat
    }

    /// How often a round trip is measured, at least, on a link that is never quiet (1 s).
    pub fn sounding_interval(self) -> Duration {
        10 * self.beat
    }

    /// The most that one late pong adds to the measure of congestion (25 ms).
    pub fn longest_counted_delay(self) -> Duration {
        self.beat / 4
    }

    /// How long silence is borne on the most congested link (1.5 s).
    pub fn most_patience(self) -> Duration {
        3 * self.evict_after
    }

    /// Peers are told at once when congestion has moved their patience by this much (250 ms).
    pub fn notable_change_of_patience(self) -> Duration {
        self.evict_after / 2
    }

    /// How long a peer that is borne for `patience` may owe a pong before it is dialled afresh.
    pub fn rescue_dial_after(patience: Duration, round_trip: Duration) -> Duration {
        patience * 3 / 10 + 2 * round_trip
    }

    /// How long each of those dials may take to connect.
    pub fn rescue_dial_timeout(self, round_trip: Duration) -> Duration {
        self.beat / 2 + 2 * round_trip
    }
}

/// Failure detection.
impl Timing {
    /// How long a ping may go unanswered before it raises an alert (75 ms). An alert is itself a
    /// load, so a link that has earned more `patience` is slower to raise one.
    pub fn alert_after(self, patience: Duration) -> Duration {
        self.beat.mul_f64(0.75 * patience.div_duration_f64(self.evict_after))
    }

    /// How long a barrier, a wave or a view change may be outstanding before it counts as held up
    /// (100 ms). Each should take only a round trip or two.
    pub fn held_up_after(self) -> Duration {
        self.beat
    }

    /// About how long a member has been silent by the time that this has raised an alert (200 ms):
    /// a beat before it is pinged, and another for the answer.
    pub fn time_to_notice(self) -> Duration {
        2 * self.beat
    }

    /// How long an alert gives everyone to speak, before the quiet are named as late (50 ms).
    pub fn time_to_answer_alert(self) -> Duration {
        self.beat / 2
    }

    /// How often a member on alert forms its opinion afresh (25 ms).
    pub fn alert_review_interval(self) -> Duration {
        self.beat / 4
    }

    /// How long an opinion counts, and how long an alert outlasts the last alarm (300 ms).
    pub fn opinion_lasts(self) -> Duration {
        3 * self.beat
    }

    /// How often a member that sees no trouble makes sure that its view still exists (2 s).
    pub fn roll_call_interval(self) -> Duration {
        20 * self.beat
    }

    /// How long a broken link is borne if it holds something up (200 ms).
    pub fn broken_link_borne(self) -> Duration {
        2 * self.beat
    }

    /// How long a broken link is borne if data goes around it (1.5 s).
    pub fn bypassed_link_borne(self) -> Duration {
        15 * self.beat
    }

    /// The longest round trip to a majority with which a member still keeps up (300 ms).
    pub fn remote_round_trip(self) -> Duration {
        3 * self.beat
    }

    /// The longest round trip to a majority with which a member may blame a slow link (50 ms).
    pub fn near_round_trip(self) -> Duration {
        self.beat / 2
    }

    /// How long a link must be remote to count as broken (1.2 s). Queues on a busy machine last for
    /// a second.
    pub fn slow_link_borne(self) -> Duration {
        12 * self.beat
    }

    /// How often a view's traffic is counted (1 s).
    pub fn traffic_count_interval(self) -> Duration {
        10 * self.beat
    }

    /// How long a view counts as busy after a heavy count (5 s).
    pub fn busy_lasts(self) -> Duration {
        50 * self.beat
    }

    /// An application with more lag than this is close to falling behind (25 ms).
    pub fn strained_lag(self) -> Duration {
        self.beat / 4
    }

    /// How long a member that came close to falling behind says so (300 ms).
    pub fn strain_lasts(self) -> Duration {
        3 * self.beat
    }

    /// An application with more lag than this is behind (100 ms).
    pub fn behind_lag(self) -> Duration {
        self.beat
    }

    /// How long a member may stay behind (400 ms). The lag that put it there counts towards
    /// `evict_after`.
    pub fn behind_borne(self) -> Duration {
        self.evict_after.saturating_sub(self.behind_lag())
    }
}

/// Barriers and view changes.
impl Timing {
    /// How long a large view's barrier waits for its chunk before everyone is asked (50 ms).
    pub fn barrier_asks_after(self) -> Duration {
        self.beat / 2
    }

    /// How long a member lets `ahead` able members of lower rank start a ballot first (100 ms for
    /// each, and at most 800 ms).
    pub fn turn_to_coordinate(self, ahead: usize) -> Duration {
        ahead.min(8) as u32 * self.beat
    }

    /// How long each phase of a ballot may take (500 ms). Members that are slow to promise get this
    /// long once in each flush.
    pub fn phase_timeout(self) -> Duration {
        self.evict_after
    }

    /// How long the accept phase may take if a holder of the cut has crashed (25 ms).
    pub fn phase_timeout_without_holder(self) -> Duration {
        self.beat / 4
    }

    /// How long a member that has promised waits for its coordinator, which may itself be waiting
    /// for a straggler (600 ms).
    pub fn coordinator_timeout(self) -> Duration {
        self.phase_timeout() + self.beat
    }

    /// How long a coordinator rests after it has been outbid or unanswered `setbacks` times before
    /// (100 ms, doubling to 800 ms).
    pub fn ballot_back_off(self, setbacks: u32) -> Duration {
        (1 << setbacks.min(3)) * self.beat
    }

    /// How long a coordinator rests once it finds that the bad links are its own (300 ms).
    pub fn stand_down(self) -> Duration {
        3 * self.beat
    }

    /// The most that is added at random to the rest after a ballot is abandoned (25 ms).
    pub fn ballot_jitter(self) -> Duration {
        self.beat / 4
    }

    /// How long an installer's fetch may get nowhere before it counts as in a minority (1 s).
    pub fn fetch_timeout(self) -> Duration {
        10 * self.beat
    }

    /// How long that fetch may get nowhere before the installer no longer counts as alive (2 s).
    pub fn fetch_hopeless_after(self) -> Duration {
        20 * self.beat
    }
}

/// Joining and leaving.
impl Timing {
    /// The least that a server rests after a failed attempt to join or to found a group (50 ms).
    /// Up to a beat is added at random.
    pub fn rest_between_attempts(self) -> Duration {
        self.beat / 2
    }

    /// How long a donor's application may take over the next part of a snapshot (60 s).
    pub fn snapshot_part_timeout(self) -> Duration {
        600 * self.beat
    }

    /// How long a donor may say nothing in this group (1 s). Its link is no guide, since another
    /// group may keep that alive after it has left this one.
    pub fn donor_timeout(self) -> Duration {
        10 * self.beat
    }

    /// How long a learner may be silent (2 s).
    pub fn learner_timeout(self) -> Duration {
        20 * self.beat
    }

    /// How often a learner asks whether its spill has been read back from disk (1 ms).
    pub fn spill_poll_interval(self) -> Duration {
        self.beat / 100
    }

    /// A learner's or a donor's application with this much lag has no time to spare (50 ms).
    pub fn overloaded_lag(self) -> Duration {
        self.beat / 2
    }

    /// How long an overloaded donor goes on excusing a learner that is overloaded too (500 ms).
    pub fn overload_lasts(self) -> Duration {
        5 * self.beat
    }

    /// How long a learner must stay level before it is put forward (100 ms, doubled for each of its
    /// recent `failures`).
    pub fn probation(self, failures: u32) -> Duration {
        (1 << failures) * self.beat
    }

    /// A view of one or two cannot afford to be choosy, so its probation is at most this (800 ms).
    pub fn longest_probation_without_slack(self) -> Duration {
        8 * self.beat
    }

    /// How long each failure counts against a server (10 s).
    pub fn failure_forgiven_after(self) -> Duration {
        100 * self.beat
    }

    /// How long a server that was evicted for lagging stays out unless it becomes quicker (15 s).
    /// There is a limit because the load may have fallen for good.
    pub fn slowness_forgiven_after(self) -> Duration {
        150 * self.beat
    }

    /// How long a leaver waits for its sends to become stable (1 s).
    pub fn drain_timeout(self) -> Duration {
        10 * self.beat
    }

    /// How long a leaver waits in all, before it goes as if it had crashed (3 s).
    pub fn leave_timeout(self) -> Duration {
        30 * self.beat
    }
}

/// Finding a group, and forming it anew.
impl Timing {
    /// How often members tell the servers outside their view that the group is here (1 s).
    pub fn claim_interval(self) -> Duration {
        10 * self.beat
    }

    /// How long a server with no primary goes on asking one that has called it (1.5 s).
    pub fn caller_remembered_for(self) -> Duration {
        15 * self.beat
    }

    /// How often a server with no primary asks the others for their standings (200 ms).
    pub fn inquiry_interval(self) -> Duration {
        2 * self.beat
    }

    /// How long such an answer counts (500 ms).
    pub fn standing_lasts(self) -> Duration {
        5 * self.beat
    }

    /// How long a server that starts a group by itself gives its neighbours to answer first (300 ms).
    pub fn listen_before_starting(self) -> Duration {
        3 * self.beat
    }

    /// How long each of a founder's two rounds may take (1 s).
    pub fn founding_round_timeout(self) -> Duration {
        10 * self.beat
    }

    /// How long a server that has given up its view waits for its application to hear so (500 ms).
    /// That keeps events in a natural order, but nothing rests on it, and the application may be hung.
    pub fn exclusion_notice_timeout(self) -> Duration {
        5 * self.beat
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::MAX_MEMBERS;

    /// Promise 5: once crashes stop and a majority can talk, a view is installed within this long.
    const PROMISED: Duration = Duration::from_secs(5);

    /// From a member's going silent, on the most congested link, until every member has a verdict.
    fn detection(timing: Timing) -> Duration {
        let patience = timing.most_patience();
        let alert = 2 * timing.beat + timing.alert_after(patience);
        let accusation = patience - timing.time_to_notice() + timing.alert_review_interval();
        alert + accusation + timing.beat
    }

    /// From a verdict to a decision, in a ballot that has to wait for a straggler.
    fn flush(timing: Timing) -> Duration {
        timing.turn_to_coordinate(MAX_MEMBERS) + 2 * timing.phase_timeout()
    }

    /// These sums count the waiting, and take round trips to be short. The simulator holds whole
    /// runs, with their duels and retries, to the same five seconds.
    #[test]
    fn a_silent_member_is_dropped_within_the_five_seconds() {
        let timing = Timing::default();
        let longest_rest = 2 * timing.ballot_back_off(u32::MAX);
        // A coordinator's rest ends by the clock, so it overlaps with detection.
        let total = detection(timing).max(longest_rest) + flush(timing);
        assert_eq!([detection(timing), flush(timing)].map(|it| it.as_millis()), [1850, 1800]);
        assert!(total <= PROMISED, "{total:?}");
    }

    #[test]
    fn a_healed_cut_brings_a_view_within_the_five_seconds() {
        let timing = Timing::default();
        // The cut swallows a dial just before it heals, and the next waits out its back-off.
        let reconnection = CONNECT_TIMEOUT + SLOWEST_REDIAL;
        // Probes are answered, and the majority that has come back waits for the rest.
        let regrouping = timing.beat + timing.evict_after;
        let total = reconnection + regrouping + flush(timing);
        assert_eq!([reconnection, regrouping].map(|it| it.as_millis()), [2500, 600]);
        assert!(total <= PROMISED, "{total:?}");
    }

    #[test]
    fn timeouts_outlast_what_they_wait_for_even_with_less_patience() {
        let impatient = Timing { evict_after: Duration::from_millis(250), ..Timing::default() };
        let configured = [50, 500, 5000, 60_000].map(|ms| Timing::new(Duration::from_millis(ms)));
        for timing in configured.into_iter().chain([impatient]) {
            assert!(timing.opinion_lasts() > 2 * timing.beat, "one may be lost");
            assert!(timing.phase_timeout() > 2 * timing.beat, "a vote is asked for again");
            assert!(timing.evict_after > timing.time_to_notice(), "the accused is asked first");
            assert!(timing.behind_borne() > timing.beat, "the others hear of it first");
            assert!(timing.standing_lasts() > 2 * timing.inquiry_interval(), "one may be lost");
            assert!(timing.caller_remembered_for() > timing.claim_interval());
            assert!(timing.founding_round_timeout() > timing.exclusion_notice_timeout());
            assert!(timing.fetch_hopeless_after() > timing.fetch_timeout());
            assert!(timing.leave_timeout() > timing.drain_timeout() + timing.beat);
        }
    }
}
