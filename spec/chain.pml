/* A chain of views as applications see it: the gate, stability across views, joiners, and whose state is best.
 *
 * Each view change is one step here, and so is a barrier: flush.pml shows that there is one decision, that its cut
 * covers what the kept members have handed out, and that a barrier completes only if nothing was decided when it
 * began. handover.pml covers who can still serve what. A pause or a crash is a member that takes no steps.
 *
 * The first member sends at most one message in each view, so a message is named by its view, and an application's
 * state is a set of views.
 */
#ifndef SERVERS
#define SERVERS 4
#endif
#ifndef FOUNDERS    /* the members of view 0; the other servers may join */
#define FOUNDERS 3
#endif
#ifndef VIEWS
#define VIEWS 3
#endif
#ifndef MESSAGES
#define MESSAGES 1
#endif
#include "common.h"

mtype = {
    gate_runs_barrier, barrier_after_draining, chunk_one_after_gate, chunk_one_from_everyone,
    donor_must_report, origin_needs_caught_up, origin_needs_last_gate, progress_is_the_applications
};
bit same_messages, stable_means_saved, stable_in_last_view, founder_keeps_stable, nothing_lost_is_true,
    nothing_seen_is_lost;

#define SENDER 0

/* The protocol. */
byte newest;                                    /* the newest view decided */
byte members[VIEWS], wedged[VIEWS], holders[VIEWS];
byte sealed, in_cut, stable;                    /* sets of messages */
byte view[SERVERS];                             /* installed, or NONE */
byte first[SERVERS];                            /* the view that admitted it, or NONE */
byte fed[SERVERS];                              /* what a joiner took from its donor before admission */
#define HISTORY(v) (in_cut & (BIT(v) - 1))      /* the messages of all views before v */

/* The applications. Each goes from the gate of a view to inside it, and on to the next gate. */
mtype:Place = { outside, at_gate, through_gate, inside };
mtype:Place place[SERVERS];
byte reached[SERVERS];                          /* the view that `place` is about */
byte state[SERVERS];
byte seen;                                      /* the newest view that any application has heard of */
byte late;                                      /* members that delivered a message after it was reported stable */
byte early_barrier;                             /* only without barrier_after_draining */

#define DRAINED(i, v)  (place[i] != outside && reached[i] >= v)
#define HEARD(i, v)    (DRAINED(i, v) && (reached[i] > v || place[i] == inside))
#define CHUNK_ONE(i, v) (RULE(chunk_one_after_gate) -> HEARD(i, v) : DRAINED(i, v))
/* How advanced a server says that its state is, when the group is recovered. */
#define PROGRESS(i)    (RULE(progress_is_the_applications) -> reached[i] - (place[i] != inside) : view[i])

/* A member whose promise went unheard is like one that has not wedged, only with less freedom. */
#define reporters wedged[newest]

byte v, i, set, kept;                           /* scratch */
inline tidy() { v = 0; i = 0; set = 0; kept = 0 }

/* Admits the next joiner, if any, which has everything that its donor had handed out. */
inline admit() {
    i = FOUNDERS;
    do
    :: i < SERVERS && first[i] != NONE -> i++
    :: else -> break
    od;
    if
    :: i < SERVERS ->
        select(v : 0 .. SERVERS - 1);           /* the donor */
        if
        :: IN(v, (RULE(donor_must_report) -> reporters : members[newest])) ->
            fed[i] = (IN(v, holders[newest]) -> BIT(newest) : 0);
            first[i] = newest + 1;
            ADD(i, kept)
        :: else
        fi
    :: true
    fi
}

bool started;

active [SERVERS] proctype Member() provided (started) {
end:
    do
    :: d_step { /* seal a message */
        me == SENDER && view[me] != NONE && !IN(me, wedged[view[me]]) && !IN(view[me], sealed) &&
        COUNT(sealed) < MESSAGES ->
        ADD(view[me], sealed); ADD(me, holders[view[me]]) }
    :: d_step { /* take it in */
        view[me] != NONE && IN(view[me], sealed) && !IN(me, wedged[view[me]] | holders[view[me]]) ->
        ADD(me, holders[view[me]]) }
    :: d_step { /* wedge */
        view[me] == newest && newest < VIEWS - 1 && !IN(me, wedged[view[me]]) -> ADD(me, wedged[view[me]]) }
    :: d_step { /* install the next view, however far behind the application is */
        view[me] < newest && IN(me, members[view[me] + 1]) -> view[me]++ }
    :: d_step { /* install the first view of a stay */
        view[me] == NONE && first[me] != NONE -> view[me] = first[me] }

    :: d_step { /* a joiner's application applies the snapshot and the replay */
        place[me] == outside && view[me] != NONE ->
        state[me] = HISTORY(first[me]) | fed[me]; fed[me] = 0;
        reached[me] = first[me]; place[me] = at_gate }
    :: d_step { /* deliver */
        place[me] == inside && !IN(reached[me], state[me]) &&
        (IN(me, holders[reached[me]]) || view[me] > reached[me] && IN(reached[me], in_cut)) ->
        ADD(reached[me], state[me]);
        late = late | (IN(reached[me], stable) -> BIT(me) : 0) }
    :: d_step { /* come to the next gate */
        place[me] == inside && view[me] > reached[me] && SUBSET(HISTORY(reached[me] + 1), state[me]) ->
        reached[me]++; place[me] = at_gate }
    :: d_step { /* begin a barrier that will complete, in whichever view the protocol has reached */
        place[me] == at_gate && (view[me] == newest || IN(me, early_barrier) || !RULE(gate_runs_barrier)) ->
        place[me] = through_gate; REMOVE(me, early_barrier) }
    :: d_step {
        !RULE(barrier_after_draining) && view[me] == newest && view[me] > reached[me] -> ADD(me, early_barrier) }
    :: d_step { /* hear of the view, any time later */
        place[me] == through_gate ->
        CHECK(same_messages, state[me] == HISTORY(reached[me]));
        CHECK(stable_means_saved, !IN(me, late));
        place[me] = inside;
        seen = (reached[me] > seen -> reached[me] : seen) }

    /* Acknowledgements may be arbitrarily old, but what they say stays true. */
    :: d_step { /* report this view's message stable */
        me == SENDER && IN(view[me], sealed & ~stable) ->
        for (i : 0 .. SERVERS - 1) { set = set | (IN(view[me], state[i]) -> BIT(i) : 0) }
        stable = stable | (SUBSET(members[view[me]], set) -> BIT(view[me]) : 0);
        tidy() }
    :: d_step { /* chunk 1 is stable: report the messages of earlier views */
        me == SENDER && (sealed & ~stable & (BIT(view[me]) - 1)) ->
        for (i : 0 .. SERVERS - 1) { set = set | (CHUNK_ONE(i, view[me]) -> BIT(i) : 0) }
        if
        :: SUBSET(members[view[me]], set) || !RULE(chunk_one_from_everyone) && MAJORITY(set, members[view[me]]) ->
            stable = stable | sealed & (BIT(view[me]) - 1)
        :: else
        fi;
        tidy() }
    od
}

/* The epoch might end in any state, so what recovery relies on must hold in all of them. */
inline check_invariants() {
    CHECK(stable_means_saved, SUBSET(stable & (BIT(newest) - 1), in_cut));
    for (i : 0 .. SERVERS - 1) {
        CHECK(stable_in_last_view, !HEARD(i, seen) || SUBSET(stable, state[i]));
        /* Whoever ranks with a survivor of the last view may be chosen as the founder. */
        CHECK(founder_keeps_stable, place[i] == outside || PROGRESS(i) < seen ||
                                    SUBSET(stable | HISTORY(seen), state[i]));
        /* Witnesses prove that view[i] is the newest. */
        CHECK(nothing_lost_is_true, view[i] != newest || place[i] == outside && RULE(origin_needs_caught_up) ||
                                    SUBSET(stable, state[i]));
        /* An application may answer from the state that it entered a view with, stable or not. */
        CHECK(nothing_seen_is_lost, view[i] != newest || place[i] == outside ||
                                    !DRAINED(i, newest) && RULE(origin_needs_last_gate) ||
                                    SUBSET(HISTORY(seen), state[i]))
    }
    tidy()
}

init {
    d_step {
        members[0] = BIT(FOUNDERS) - 1;
        for (i : 0 .. SERVERS - 1) {
            view[i] = (i < FOUNDERS -> 0 : NONE);
            first[i] = view[i];
            place[i] = (i < FOUNDERS -> inside : outside)
        }
        tidy();
        started = true
    }
end:
    do
    :: d_step { check_invariants() }
    :: atomic { /* decide the next view */
        newest < VIEWS - 1 && MAJORITY(wedged[newest], members[newest]) ->
        choose_majority(kept, reporters, members[newest]);
        in_cut = in_cut | (reporters & holders[newest] -> BIT(newest) : 0);
        admit();
        newest++;
        members[newest] = kept;
        tidy() }
    od
}
