/* Handing over from view to view under crashes: can everybody who is needed still get the decision and the chunks?
 *
 * This is about retention, joiners, leavers and exclusion. A run is a storm, in which anything may happen.
 * From every state of it, and for every set of servers that might have crashed by then, the model tries a calm: no
 * new decisions, and those who live can all talk. When nothing more can happen, nobody may be stuck.
 *
 * A decision is one step (see flush.pml). Each view carries one chunk, so `stores[v]` says who has view v's.
 * A server here is a member's name: one that comes back is one of the joiners.
 */
#ifndef SERVERS
#define SERVERS 4
#endif
#ifndef FOUNDERS    /* the members of view 0; the other servers may join */
#define FOUNDERS 3
#endif
#ifndef VIEWS
#define VIEWS 2
#endif
#include "common.h"
#undef me           /* a variable here, since the calm takes steps for everybody */

mtype = {
    joiner_keeps_unstable, position_is_kept, wedged_discard_nothing, chunks_kept_for_all, dropped_keep_chunks,
    decision_outlives_chunks, exclusion_needs_decision, later_view_excludes, exclusion_waits_for_all,
    leaver_waits, ready_keeps_name, dismissal_before_wedge, few_joiners
};
bit no_ghosts, successor_installed, dropped_find_out, joiners_cost_nothing;

#define LAST (VIEWS - 1)

byte newest;
byte members[VIEWS], wedged[VIEWS], installed[VIEWS];
byte taken[VIEWS];          /* who took the chunk in before wedging or, for a learner, from its donor */
byte stores[VIEWS];         /* who can serve it */
byte knows[VIEWS];          /* who can tell how the view ended */
byte in_cut, in_base;       /* views whose chunk is in the cut; and whose chunk some member of the next lacked */

byte view[SERVERS];         /* a member's view, a ready learner's, or NONE */
byte donor[SERVERS];        /* of a ready learner; NONE for a member */
byte sponsored;             /* learners that their donor would list in its promise */
byte excluded, renamed, crashed, exited;
bool storm, moved;

#define ALIVE        (EVERYONE & ~crashed & ~exited)
#define current          view[me]
#define IN_PLAY      (current != NONE && !IN(me, excluded | renamed))
#define MEMBER       (IN_PLAY && donor[me] == NONE)
#define READY        (IN_PLAY && donor[me] != NONE)
#define UNWEDGED     (MEMBER && !IN(me, wedged[current]))
#define INFORMED     (IN_PLAY && IN(me, knows[current]))
#define KEPT         IN(me, members[current + 1])
#define OPEN(v)      (v == newest && v < LAST)  /* what is done in a view after its decision could as well come before */
#define SETTLED(v)   SUBSET(members[v], installed[v])
/* A joiner has the chunk's effect if its donor fed it, but must still be able to serve it to those who lack it. */
#define LACKS        (IN(current, in_cut) && !IN(me, stores[current]) && \
                      (!IN(me, taken[current]) || READY && IN(current, in_base) && RULE(joiner_keeps_unstable)))

byte i, kept, joiners, acceptors;    /* scratch */
inline tidy() { i = 0; kept = 0; joiners = 0; acceptors = 0 }

/* What a live server keeps trying, in storm and calm alike. */
#define CAN_LEARN (knows[current] & ALIVE || \
                   MEMBER && MAJORITY(ALIVE & ~excluded & installed[current] & ~installed[current + 1], members[current]))
/* Somebody alive in view v can tell this server that nobody will ever need its vote again. */
#define TELLS(v)  (installed[v] & ALIVE && \
                   (v >= current + 3 || v == current + 2 && (SETTLED(v) || !RULE(exclusion_waits_for_all))))
inline advance() {
    if
    :: IN_PLAY && current < newest && !INFORMED && CAN_LEARN ->     /* from whoever knows, or by another ballot */
        ADD(me, knows[current]);
        if
        :: MEMBER && !KEPT ->
            ADD(me, excluded);
            stores[current] = stores[current] & ~(RULE(dropped_keep_chunks) -> 0 : BIT(me))
        :: else
        fi;
        moved = true
    :: INFORMED && KEPT && LACKS && stores[current] & ALIVE ->      /* fetch */
        ADD(me, stores[current]);
        moved = true
    :: INFORMED && KEPT && !LACKS ->                                /* install */
        if
        :: current > 0 -> REMOVE(me, stores[current - 1]); REMOVE(me, knows[current - 1])
        :: else
        fi;
        current++; donor[me] = NONE; REMOVE(me, sponsored); ADD(me, installed[current]);
        moved = true
    :: IN_PLAY && newest > 0 && (TELLS(newest) || TELLS((newest - 1))) && RULE(later_view_excludes) ->
        ADD(me, excluded);
        moved = true
    :: else
    fi
}

active [SERVERS] proctype Server() provided (storm) {
    byte me = _pid;
end:
    do
    :: atomic { IN_PLAY && current < newest -> advance(); moved = false }
    :: d_step { /* send the chunk or take it in */
        UNWEDGED && OPEN(current) && !IN(me, taken[current]) -> ADD(me, taken[current]); ADD(me, stores[current]) }
    :: d_step { /* discard it when it is stable */
        MEMBER && (UNWEDGED || !RULE(wedged_discard_nothing)) && IN(me, stores[current]) &&
        SUBSET(members[current], taken[current]) -> REMOVE(me, stores[current]) }
    :: d_step { /* wedge */
        UNWEDGED && OPEN(current) -> ADD(me, wedged[current]) }
    :: d_step { /* let go of the previous view */
        MEMBER && current > 0 &&
        (SETTLED(current) || !RULE(chunks_kept_for_all) && MAJORITY(installed[current], members[current])) ->
        REMOVE(me, stores[current - 1]);
        knows[current - 1] = knows[current - 1] & ~(RULE(decision_outlives_chunks) -> 0 : BIT(me)) }

    :: atomic { /* a learner declares itself ready, with or without the chunk */
        current == NONE || READY && INFORMED && !KEPT ->
        select(i : 0 .. SERVERS - 1);
        if
        :: IN(i, ALIVE & ~excluded) && OPEN(view[i]) && donor[i] == NONE && !IN(i, wedged[view[i]]) ->
            current = view[i]; donor[me] = i; ADD(me, sponsored)
        :: else
        fi;
        tidy() }
    :: d_step { /* its donor feeds it */
        READY && current == newest && IN(donor[me], taken[current]) -> ADD(me, taken[current]) }
    :: d_step { /* its donor dismisses it */
        READY && (!IN(donor[me], wedged[current]) || !RULE(dismissal_before_wedge)) ->
        sponsored = sponsored & ~(IN(donor[me], wedged[current]) -> 0 : BIT(me));
        ADD(me, renamed) }
    :: d_step {
        !RULE(ready_keeps_name) && READY && current < newest && installed[current + 1] -> ADD(me, renamed) }
    :: d_step {
        !RULE(exclusion_needs_decision) && MEMBER && current < newest && !KEPT && installed[current + 1] & ALIVE ->
        ADD(me, excluded) }
    od
}

/* The most joiners that one view admits: the kept members alone stay a majority, unless there is only one. */
#define MOST_JOINERS (RULE(few_joiners) -> (COUNT(kept) > 1 -> COUNT(kept) - 1 : 1) : SERVERS)

/* A member whose promise went unheard is like one that has not wedged, only with less freedom. */
#define reporters wedged[newest]

inline decide() {
    choose_majority(kept, reporters, members[newest]);
    for (i : 0 .. SERVERS - 1) {
        if
        :: IN(i, sponsored) && view[i] == newest && IN(donor[i], reporters) &&
           (IN(i, taken[newest]) || SUBSET(kept & taken[newest], stores[newest]) || !RULE(position_is_kept)) ->
            if
            :: ADD(i, joiners)
            :: true
            fi
        :: else
        fi
    }
    if
    :: COUNT(joiners) <= MOST_JOINERS ->
        CHECK(joiners_cost_nothing, COUNT(kept) == 1 || MAJORITY(kept, kept | joiners));
        if
        :: reporters & taken[newest] ->
            ADD(newest, in_cut);
            in_base = in_base | (SUBSET(kept | joiners, taken[newest]) -> 0 : BIT(newest));
            choose_majority(acceptors, installed[newest], members[newest]);
            stores[newest] = stores[newest] | acceptors & ~taken[newest]
        :: else
        fi;
        newest++;
        members[newest] = kept | joiners
    :: else
    fi;
    tidy()
}

/* A view whose majority lives must get going if an application may have heard of it (the gate takes a majority), or
 * if the view before it has not lost its majority to crashes. */
#define VIABLE (MAJORITY(ALIVE, members[newest]) && \
                (MAJORITY(installed[newest], members[newest]) || MAJORITY(~crashed, members[newest - 1])))

inline check_nobody_is_stuck() {
    if
    :: newest > 0 && VIABLE ->
        CHECK(successor_installed, MAJORITY(installed[newest] & ALIVE, members[newest]));
        for (i : 0 .. SERVERS - 1) {
            /* One that is two views behind may have to wait for the next, which drops whoever has not installed. */
            CHECK(dropped_find_out, !IN(i, ALIVE & ~excluded & ~members[newest]) || view[i] == NONE || donor[i] != NONE ||
                                    view[i] + 2 == newest && !SETTLED(newest))
        }
    :: else
    fi;
    tidy()
}

/* A leaver may end once a majority has installed the view after its own. */
inline find_free_leavers() {
    for (me : 0 .. SERVERS - 1) {
        if
        :: IN(me, excluded) && (MAJORITY(installed[current + 1], members[current + 1]) || !RULE(leaver_waits)) ->
            ADD(me, exited)
        :: else
        fi
    }
}

/* Ends the run, in the same state every time so that the search stores only one. */
inline calm() {
    moved = MAJORITY(ALIVE, members[newest]);
    do
    :: moved ->
       moved = false;
       for (me : 0 .. SERVERS - 1) {
           if
           :: IN(me, ALIVE) -> advance()
           :: else
           fi
       }
    :: else -> break
    od;
    check_nobody_is_stuck();
    for (i : 0 .. LAST) { members[i] = 0; wedged[i] = 0; installed[i] = 0; taken[i] = 0; stores[i] = 0; knows[i] = 0 }
    for (i : 0 .. SERVERS - 1) { view[i] = 0; donor[i] = 0 }
    in_cut = 0; in_base = 0; sponsored = 0; excluded = 0; renamed = 0; crashed = 0; exited = 0; storm = false
}

init {
    byte me;
    d_step {
        members[0] = BIT(FOUNDERS) - 1;
        installed[0] = members[0];
        for (i : 0 .. SERVERS - 1) { view[i] = (i < FOUNDERS -> 0 : NONE); donor[i] = NONE }
        tidy();
        storm = true
    }
    do
    :: atomic { newest < LAST && MAJORITY(wedged[newest], members[newest]) -> decide() }
    :: atomic {
        newest > 0 ->
        /* Any dropped member may have been leaving. If it was allowed to end, that does not count as a crash. */
        CHECK(no_ghosts, !(renamed & members[newest]));
        find_free_leavers();
        choose(crashed, EVERYONE);
        exited = exited & crashed; crashed = crashed & ~exited;
        d_step { calm() };
        break }
    od
}
