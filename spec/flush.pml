/* One view change in full: Paxos on the members and the cut, with the barrier, committed sends and safe delivery.
 *
 * A message, once sent, stays in a variable that anybody may read at any later time or never. That covers loss,
 * delay, repetition and reordering. A crash is a member that takes no more steps. Streams are cut independently,
 * so there is one sender. The other models take what is checked here for granted.
 */
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef CHUNKS
#define CHUNKS 1
#endif
#ifndef COMMIT      /* the sender reports chunks as committed */
#define COMMIT 0
#endif
#ifndef SAFE        /* safe delivery, which waits until a majority holds a chunk */
#define SAFE 0
#endif
#ifndef BARRIER     /* one member runs a barrier */
#define BARRIER 0
#endif
#include "common.h"

mtype = {
    wedge_stops_sealing, wedge_stops_delivery, wedge_stops_acks, wedge_stops_barriers,
    keep_only_reporters, adopt_accepted, fetch_before_accept, honour_promise, install_after_decision,
    stable_needs_delivery, safe_waits_for_acks, commit_needs_majority, barrier_needs_fresh_answers
};
bit one_story, same_messages, own_sends_kept, cut_survives, stable_means_saved, uniform, barrier_is_current;
bit committed_is_delivered;

#define SENDER 0
#define READER 1

byte held[SERVERS], delivered[SERVERS], acked[SERVERS];
byte promised[SERVERS], accepted[SERVERS];      /* ballots, from 1 */
byte installed;
#define wedged (promised[me] > 0)

typedef Ballot {
    byte reporters, reported_held[SERVERS], reported_accepted[SERVERS];
    byte kept, cut;                             /* the proposal, once kept != 0 */
    byte votes
};
Ballot ballot[BALLOTS + 1];
#define DECIDED(b) MAJORITY(ballot[b].votes, EVERYONE)

byte committed, stable;
bool barrier_begun, decided_before_barrier;
byte confirmed;

byte b, i, set, best;                           /* scratch */
inline tidy() { b = 0; i = 0; set = 0; best = 0 }

inline check_decisions() {
    for (b : 1 .. BALLOTS) {
        if
        :: DECIDED(b) ->
            best = (best -> best : b);
            CHECK(one_story, ballot[b].kept == ballot[best].kept && ballot[b].cut == ballot[best].cut);
            CHECK(own_sends_kept, !IN(SENDER, ballot[b].kept) || held[SENDER] == ballot[b].cut);
            CHECK(stable_means_saved, stable <= ballot[b].cut);
            CHECK(committed_is_delivered, committed <= ballot[b].cut);
            set = 0;
            for (i : 0 .. SERVERS - 1) {
                CHECK(same_messages, !IN(i, ballot[b].kept) || delivered[i] <= ballot[b].cut);
                CHECK(same_messages, !IN(i, installed) || delivered[i] == ballot[b].cut);
                CHECK(uniform, !SAFE || delivered[i] <= ballot[b].cut);
                set = set | (held[i] >= ballot[b].cut -> BIT(i) : 0)
            }
            CHECK(cut_survives, MAJORITY(set, EVERYONE))
        :: else
        fi
    }
    tidy()
}

/* Sets `set` to the members whose counter has passed n. */
#define beyond(counter, n) for (i : 0 .. SERVERS - 1) { set = set | (counter[i] > n -> BIT(i) : 0) }

/* The coordinator of ballot b has heard the promises in `set`. The others no longer matter, and are forgotten. */
inline propose() {
    for (i : 0 .. SERVERS - 1) {
        if
        :: IN(i, set) ->
            ballot[b].cut = (ballot[b].reported_held[i] > ballot[b].cut -> ballot[b].reported_held[i] : ballot[b].cut);
            best = (ballot[b].reported_accepted[i] > best -> ballot[b].reported_accepted[i] : best)
        :: else
        fi;
        ballot[b].reported_held[i] = 0; ballot[b].reported_accepted[i] = 0
    }
    ballot[b].reporters = 0;
    if
    :: best && RULE(adopt_accepted) -> ballot[b].kept = ballot[best].kept; ballot[b].cut = ballot[best].cut
    :: else ->
        set = (RULE(keep_only_reporters) -> set : EVERYONE);
        choose_majority(ballot[b].kept, set, EVERYONE)
    fi
}

active [SERVERS] proctype Member() {
end:
    do
    :: d_step { /* seal */
        me == SENDER && held[me] < CHUNKS && (!wedged || !RULE(wedge_stops_sealing)) -> held[me]++ }
    :: d_step { /* take in a chunk, or fetch one when wedged */
        held[me] < held[SENDER] -> held[me]++ }
    :: d_step { /* acknowledge holding */
        (SAFE || COMMIT) && acked[me] < held[me] && (!wedged || !RULE(wedge_stops_acks)) -> acked[me] = held[me] }
    :: d_step { /* deliver */
        delivered[me] < held[me] && (!wedged || !RULE(wedge_stops_delivery)) ->
        beyond(acked, delivered[me]);
        delivered[me] = delivered[me] + (!SAFE || MAJORITY(set, EVERYONE) || !RULE(safe_waits_for_acks));
        tidy() }
    :: d_step { /* report a chunk committed; acknowledgements stay true, so even a wedged sender may */
        COMMIT && me == SENDER && committed < held[me] ->
        beyond(acked, committed);
        committed = committed + (MAJORITY(set, EVERYONE) || !RULE(commit_needs_majority) && set);
        tidy() }
    :: d_step { /* report a chunk stable */
        me == SENDER && stable < held[me] ->
        if
        :: RULE(stable_needs_delivery) -> beyond(delivered, stable)
        :: else -> beyond(held, stable)
        fi;
        stable = stable + (set == EVERYONE);
        for (i : 0 .. SERVERS - 1) { CHECK(stable_means_saved, delivered[i] >= stable) }
        tidy() }

    :: atomic { /* wedge and promise; the promise may be lost */
        promised[me] < BALLOTS ->
        select(b : promised[me] + 1 .. BALLOTS);
        promised[me] = b;
        if
        :: !ballot[b].kept ->
            ADD(me, ballot[b].reporters);
            ballot[b].reported_held[me] = held[me];
            ballot[b].reported_accepted[me] = accepted[me]
        :: else
        fi;
        tidy() }
    :: atomic { /* accept */
        select(b : 1 .. BALLOTS);
        if
        :: ballot[b].kept && (b >= promised[me] || !RULE(honour_promise)) &&
           (held[me] >= ballot[b].cut || !RULE(fetch_before_accept)) ->
            promised[me] = (b > promised[me] -> b : promised[me]);
            accepted[me] = b;
            ADD(me, ballot[b].votes)
        :: else
        fi;
        tidy() }
    :: atomic { /* deliver the rest of the view and install the next */
        !IN(me, installed) && wedged ->
        select(b : 1 .. BALLOTS);
        if
        :: IN(me, ballot[b].kept) && held[me] >= ballot[b].cut && (DECIDED(b) || !RULE(install_after_decision)) ->
            delivered[me] = (ballot[b].cut > delivered[me] -> ballot[b].cut : delivered[me]);
            ADD(me, installed)
        :: else
        fi;
        tidy() }

    :: d_step { /* begin a barrier */
        BARRIER && me == READER && !barrier_begun ->
        barrier_begun = true;
        for (b : 1 .. BALLOTS) { decided_before_barrier = decided_before_barrier || DECIDED(b) }
        tidy() }
    :: d_step { /* confirm it */
        BARRIER && (barrier_begun || !RULE(barrier_needs_fresh_answers)) &&
        (!wedged || !RULE(wedge_stops_barriers)) -> ADD(me, confirmed) }
    od
}

active proctype Coordinators() {
end:
    do
    :: atomic {
        select(b : 1 .. BALLOTS);
        if
        :: MAJORITY(ballot[b].reporters, EVERYONE) -> choose_majority(set, ballot[b].reporters, EVERYONE); propose()
        :: else
        fi;
        tidy() }
    od
}

/* Its one step is possible in every state and changes nothing, so these are invariants. */
active proctype Invariants() {
end:
    do
    :: d_step {
        CHECK(barrier_is_current, !(decided_before_barrier && MAJORITY(confirmed, EVERYONE)));
        check_decisions() }
    od
}
