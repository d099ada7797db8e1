/* Recovery: all its cases racing each other and the old chain, with restarts that forget everything.
 *
 * Anybody may start an attempt at any time. Whether the old chain looks dead is deliberately not asked: that test
 * only spares a live group, and no promise may rest on it. A server answers a round at any moment after it was
 * asked, and the founder acts on the answer at any moment after that.
 *
 * Views are numbered in the order in which they are proposed, across epochs. Each has at most one proposed
 * successor, which stands for Paxos (see flush.pml). An application is as advanced as its server's installed view
 * (see chain.pml for the difference). The roster is everybody, and never changes (see reconfiguration.pml).
 */
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef START       /* the members of view 0, as a mask; 0 for a first start */
#define START 3
#endif
#ifndef BALLOTS     /* attempts; each ballot is used once, in any order that the rules allow */
#define BALLOTS 2
#endif
#ifndef CHANGES     /* ordinary view changes */
#define CHANGES 1
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef LOSSES      /* servers that go for good, which an operator may then name */
#define LOSSES 0
#endif
#ifndef ORDERED     /* the servers, as a mask, that may each be given a plan for `init`; if any, nobody else begins an attempt */
#define ORDERED 0
#endif
#ifndef CUT_OFF     /* 1: the servers that an `init` names as absent need not be stopped, but only not yet running the group */
#define CUT_OFF 0
#endif
/* Ways to recover while a roster server is absent. The protocol has none of them; checks.txt shows why. */
#define plain      1    /* all but one of the roster answer */
#define paired     2    /* and a first view has two members, so that no server is a primary by itself */
#define cautious   3    /* and a witness is believed only if there is a second one */
#define witnessed  4    /* none of those: the half rule needs a majority of the last view to answer, not all of it */
#ifndef ABSENT
#define ABSENT 0
#endif
#define PAIRED (ABSENT == paired || ABSENT == cautious)
#include "common.h"

mtype = {
    second_round, confirm_same_process, confirm_no_higher, confirm_same_place, place_includes_accepted,
    confirming_gives_up, founder_checks_itself, ballot_above_epochs, half_are_witnesses, witness_accepted_nothing,
    witness_has_one_founder, first_view_once, first_view_no_higher, donor_is_newer,
    founder_most_advanced, origin_needs_witnesses, init_needs_majority, init_needs_blank, confirm_same_note,
    plan_names_processes, successor_never_runs, joiner_same_name,
    /* Assumptions, which only the operator can keep. */
    gone_means_gone
};
#ifndef SPLIT_ONLY  /* overlook lost data, and look for two live epochs (1), or for those or a false "nothing lost" (2) */
#define SPLIT_ONLY 0
#endif
bit one_epoch, votes_are_remembered, nothing_lost_is_true = SPLIT_ONLY == 1;
bit founder_keeps_state = SPLIT_ONLY != 0, first_start_is_true = SPLIT_ONLY != 0;
bit half_is_unused, force_is_unused, second_epoch_is_unreached, acceptors_are_unused;     /* see PROBE */
#ifndef PROBE       /* 1 to 4: fail on founding by half, by force, a second time, by acceptors; shows that the search gets there */
#define PROBE 0
#endif

#define VIEWS (1 + CHANGES + BALLOTS)

typedef View {
    byte epoch, members, before;
    byte stay;          /* servers that are, or may yet become, the member that it lists */
    byte installed;     /* every server that has ever installed it */
    byte votes          /* members that accepted its successor */
};
View views[VIEWS];
byte used, changes;
byte tip;               /* the newest view installed in the epoch founded last */
byte sealed;            /* views that a founder has declared to be the last of their epoch */
byte stillborn;         /* views whose successor a founder has declared never to have run */
#define DECIDED(v)   (views[v].before == NONE || MAJORITY(views[views[v].before].votes, views[views[v].before].members))
#define NEWER(v, w)  (v != NONE && (w == NONE || views[v].epoch > views[w].epoch || views[v].epoch == views[w].epoch && v > w))

/* What a process remembers. A restart clears it all. */
byte last[SERVERS];     /* the view that it installed last, or NONE */
byte promised[SERVERS];
byte pledged;           /* has confirmed another server's attempt since */
byte stateful;          /* its application has the state of `last` */
byte learners;
byte backed[SERVERS];   /* with ABSENT: whose attempts those were */
byte handed;            /* with ORDERED: its application has been handed a view */
#define MEMBER(i)    (last[i] != NONE && IN(i, views[last[i]].stay))
#define ACCEPTED(i)  IN(i, views[last[i]].votes)

mtype:Round = { asking, confirming, over };
typedef Attempt {
    mtype:Round round;
    byte founder;
    byte answered;      /* in this round; in the second, those who confirmed */
    byte willing;       /* answered the first round, and would confirm */
    byte newest, witnesses, best, best_holders;     /* folded from the standings */
    byte sworn, unborn;     /* members of `newest`, whatever they accepted; those who have yet to install a view that lists them */
    byte needed, waiting;                           /* who must confirm; who did, and would install the first view */
    bool remembered,                                /* whether any who answered is in `handed` */
         nothing_lost, by_acceptors, by_half, by_force, by_init
};
Attempt attempts[BALLOTS + 1];
#define attempt attempts[b]

byte unordered = ORDERED;
byte plan[SERVERS];     /* the participants of the `init` that a server holds, or 0 */
byte restarts, gone;
bool started, has_run;

byte b, v, i, set;      /* scratch */
inline tidy() { b = 0; v = 0; i = 0; set = 0 }

inline disqualify(server) { for (i : 1 .. BALLOTS) { REMOVE(server, attempts[i].willing) } }
inline change_place(server) {
    if
    :: RULE(confirm_same_place) -> disqualify(server)
    :: else
    fi
}
inline end_stay(server) {
    for (i : 0 .. VIEWS - 1) { REMOVE(server, views[i].stay) }
    for (i : 1 .. BALLOTS) { REMOVE(server, attempts[i].waiting) }
}
inline close(a) {
    attempts[a].round = over; attempts[a].founder = 0; attempts[a].answered = 0;
    attempts[a].willing = 0; attempts[a].newest = 0; attempts[a].witnesses = 0; attempts[a].best = 0;
    attempts[a].best_holders = 0; attempts[a].needed = 0; attempts[a].waiting = 0;
    attempts[a].nothing_lost = false; attempts[a].by_half = false; attempts[a].by_force = false;
    attempts[a].by_init = false; attempts[a].remembered = false;
    attempts[a].sworn = 0; attempts[a].unborn = 0; attempts[a].by_acceptors = false
}
inline crash() {
    end_stay(me);
    for (b : 1 .. BALLOTS) {
        if
        :: attempt.round && attempt.founder == me -> close(b)
        :: else ->
            REMOVE(me, attempt.willing);
            /* Without the rule, a new process confirms: it knows of nothing that has changed. */
            attempt.willing = attempt.willing | (RULE(confirm_same_process) -> 0 : BIT(me) & (attempt.answered | attempt.needed))
        fi
    }
    last[me] = NONE; promised[me] = 0; REMOVE(me, pledged); REMOVE(me, stateful); REMOVE(me, learners);
    backed[me] = 0; REMOVE(me, handed); plan[me] = 0;
    /* No founder will again reach a plan that lists this process. */
    for (i : 0 .. SERVERS - 1) { plan[i] = (IN(me, plan[i]) && RULE(plan_names_processes) -> 0 : plan[i]) }
}
inline accept() {
    ADD(me, views[last[me]].votes);
    if
    :: RULE(place_includes_accepted) -> change_place(me)
    :: else
    fi
}
inline install(w) {
    CHECK(votes_are_remembered, last[me] != w);
    for (i : 0 .. VIEWS - 1) { views[i].stay = views[i].stay & ~(i == last[me] -> BIT(me) : 0) }
    ADD(me, views[w].stay);
    views[w].installed = views[w].installed | BIT(me);
    last[me] = w; REMOVE(me, pledged); backed[me] = 0; REMOVE(me, learners); ADD(me, stateful);
    tip = (tip != NONE && views[w].epoch == views[tip].epoch && w > tip -> w : tip);
    change_place(me)
}

/* The first round: promise, and add this server's standing to what the founder knows. */
inline answer() {
    for (i : 1 .. BALLOTS) {
        attempts[i].willing = attempts[i].willing & ~(RULE(confirm_no_higher) && i < b -> BIT(me) : 0)
    }
    for (i : 0 .. VIEWS - 1) {
        views[i].stay = views[i].stay & ~(RULE(first_view_no_higher) && views[i].before == NONE && i != last[me] -> BIT(me) : 0)
    }
    for (i : 1 .. BALLOTS) {
        attempts[i].waiting = attempts[i].waiting & ~(RULE(first_view_no_higher) -> BIT(me) : 0)
    }
    if
    :: !RULE(second_round) -> end_stay(me); REMOVE(me, learners); pledged = pledged | (me == attempt.founder -> 0 : BIT(me))
    :: else
    fi;
    promised[me] = b;
    ADD(me, attempt.answered); ADD(me, attempt.willing);
    attempt.remembered = attempt.remembered || IN(me, handed);
    if
    :: NEWER(last[me], attempt.newest) -> attempt.newest = last[me]; attempt.witnesses = 0; attempt.sworn = 0
    :: else
    fi;
    if
    :: last[me] != NONE && last[me] == attempt.newest && (me != attempt.founder || !IN(me, pledged)) -> ADD(me, attempt.sworn)
    :: else
    fi;
    for (i : 0 .. VIEWS - 1) {  /* These searches have one proposed successor, so the set need not say which. */
        attempt.unborn = attempt.unborn | (views[i].before != NONE && last[me] != i &&
                                           (IN(me, views[i].stay) || !RULE(joiner_same_name)) -> BIT(me) : 0)
    }
    /* Others have the laxer test, except with ABSENT: they may have confirmed anybody. */
    if
    :: last[me] != NONE && last[me] == attempt.newest && (!ACCEPTED(me) || !RULE(witness_accepted_nothing)) &&
       SUBSET(backed[me], BIT(attempt.founder)) &&
       (me != attempt.founder || !IN(me, pledged) || !RULE(witness_has_one_founder)) -> ADD(me, attempt.witnesses)
    :: else
    fi;
    if
    :: IN(me, stateful) && NEWER(last[me], attempt.best) -> attempt.best = last[me]; attempt.best_holders = BIT(me)
    :: IN(me, stateful) && last[me] == attempt.best -> ADD(me, attempt.best_holders)
    :: else
    fi
}

#define ENOUGH_WITNESSES (attempt.newest != NONE && IN(me, attempt.witnesses) && \
                          2 * COUNT(attempt.witnesses) >= COUNT(views[attempt.newest].members) && \
                          (ABSENT != cautious || COUNT(attempt.witnesses) >= 2))

inline judge_acceptors() {
    for (v : 0 .. VIEWS - 1) {
        attempt.by_acceptors = attempt.by_acceptors ||
            !attempt.nothing_lost && attempt.newest != NONE && views[v].before == attempt.newest &&
            IN(me, attempt.sworn) && 2 * COUNT(attempt.sworn) >= COUNT(views[attempt.newest].members) &&
            (ABSENT != cautious || COUNT(attempt.sworn) >= 2) &&
            (2 * COUNT(attempt.unborn & views[v].members) >= COUNT(views[v].members) || !RULE(successor_never_runs))
    }
    attempt.sworn = 0; attempt.unborn = 0
}

inline judge() {
    if
    :: attempt.answered == EVERYONE && (attempt.remembered || !ORDERED)
    :: ABSENT && ABSENT != witnessed && COUNT(attempt.answered) == SERVERS - 1
    :: ABSENT == witnessed && ENOUGH_WITNESSES && MAJORITY(attempt.answered, views[attempt.newest].members)
    :: attempt.answered == plan[me] && (!attempt.remembered || !RULE(init_needs_blank)) &&
       (MAJORITY(attempt.answered, EVERYONE) || !RULE(init_needs_majority)) ->
        attempt.by_init = true; attempt.best = NONE
    :: attempt.newest != NONE && SUBSET(views[attempt.newest].members, attempt.answered) &&
       (ENOUGH_WITNESSES || !RULE(half_are_witnesses) && IN(me, attempt.witnesses)) ->
        attempt.by_half = PROBE == 1 && attempt.answered != EVERYONE
    :: LOSSES && (attempt.remembered || !ORDERED) &&
       SUBSET(EVERYONE & ~attempt.answered, (RULE(gone_means_gone) -> gone : EVERYONE)) ->
        attempt.by_force = PROBE == 2 && attempt.answered != EVERYONE
    :: else -> attempt.round = over
    fi;
    if
    :: attempt.round == asking &&
       (attempt.best == NONE || IN(me, attempt.best_holders) || !RULE(founder_most_advanced)) &&
       (attempt.newest == NONE || b > views[attempt.newest].epoch || !RULE(ballot_above_epochs)) ->
        attempt.round = confirming;
        attempt.nothing_lost = ENOUGH_WITNESSES || !RULE(origin_needs_witnesses) && last[me] != NONE;
        judge_acceptors();
        attempt.needed = (RULE(second_round) -> attempt.answered : BIT(me));
        attempt.answered = 0; attempt.newest = 0; attempt.witnesses = 0;
        attempt.remembered = false;
        attempt.best = attempt.best != NONE; attempt.best_holders = 0
    :: else -> close(b)
    fi
}

inline found() {
    CHECK(half_is_unused, !attempt.by_half);
    CHECK(force_is_unused, !attempt.by_force);
    CHECK(second_epoch_is_unreached, PROBE != 3 || used < 1 + (START != 0) + changes);
    CHECK(nothing_lost_is_true, !attempt.nothing_lost || last[me] == tip);
    CHECK(acceptors_are_unused, PROBE != 4 || !attempt.by_acceptors);
    CHECK(nothing_lost_is_true, !attempt.by_acceptors || last[me] == tip || views[tip].before == last[me]);
    stillborn = stillborn | (attempt.by_acceptors -> BIT(last[me]) : 0);
    CHECK(first_start_is_true, !attempt.by_init || !has_run);
    for (i : 0 .. SERVERS - 1) {
        CHECK(founder_keeps_state, tip == NONE || attempt.by_init || last[i] != tip || last[me] == tip && IN(me, stateful))
    }
    sealed = sealed | (attempt.nothing_lost -> BIT(last[me]) : 0);
    end_stay(me);
    v = used; used++; tip = v;
    views[v].epoch = b;
    views[v].members = (attempt.best -> BIT(me) : attempt.needed);
    if
    :: PAIRED ->
        choose(set, attempt.waiting);
        views[v].members = BIT(me) | (set -> set : attempt.waiting)
    :: else
    fi;
    plan[me] = 0;
    views[v].stay = attempt.waiting & views[v].members;
    install(v);
    close(b)
}

active [SERVERS] proctype Server() provided (started && !IN(me, gone)) {
end:
    do
    :: d_step { /* restart */
        restarts < RESTARTS && (last[me] != NONE || promised[me] || IN(me, learners)) -> restarts++; crash(); tidy() }
    :: d_step { /* go for good */
        COUNT(gone) < LOSSES -> crash(); ADD(me, gone); tidy() }

    /* The chain goes on. */
    :: atomic { /* propose a successor: keep a majority, and admit learners */
        changes < CHANGES && MEMBER(me) && views[last[me]].votes == 0 ->
        v = last[me];
        choose(set, EVERYONE);
        b = IN(me, set) && MAJORITY(set & ~learners, views[v].members) && SUBSET(set & ~learners, views[v].members);
        for (i : 0 .. SERVERS - 1) { b = b && (!IN(i, set & learners) || NEWER(v, last[i])) }
        if
        :: b ->
            views[used].epoch = views[v].epoch; views[used].before = v; views[used].members = set;
            for (i : 0 .. SERVERS - 1) {
                views[used].stay = views[used].stay | set & (IN(i, learners) || MEMBER(i) && last[i] == v -> BIT(i) : 0)
            }
            learners = learners & ~set;
            used++; changes++;
            accept()
        :: else
        fi;
        tidy() }
    :: d_step { /* accept it */
        MEMBER(me) && views[last[me]].votes && !ACCEPTED(me) -> accept(); tidy() }
    :: atomic { /* install a view */
        used > 0 ->
        select(v : 0 .. used - 1);
        if
        :: IN(me, views[v].stay) && v != last[me] && DECIDED(v) -> install(v)
        :: !RULE(first_view_once) && v == last[me] && views[v].before == NONE && !MEMBER(me) &&
           promised[me] == views[v].epoch -> install(v)
        :: else
        fi;
        tidy() }
    :: d_step { /* hand the application a view, for which a majority must have installed it */
        ORDERED && MEMBER(me) && !IN(me, handed) ->
        for (i : 0 .. SERVERS - 1) { set = set | (last[i] == last[me] && MEMBER(i) -> BIT(i) : 0) }
        if
        :: MAJORITY(set, views[last[me]].members) ->
            ADD(me, handed); has_run = true;
            if
            :: RULE(confirm_same_note) -> disqualify(me)
            :: else
            fi
        :: else
        fi;
        tidy() }
    :: atomic { /* end the stay, if any, and become a learner: the application is reset */
        !IN(me, learners) ->
        select(v : 0 .. SERVERS - 1);
        if
        :: v != me && MEMBER(v) && (NEWER(last[v], last[me]) || !RULE(donor_is_newer) && !MEMBER(me)) ->
            end_stay(me); change_place(me);
            REMOVE(me, stateful); ADD(me, learners)
        :: else
        fi;
        tidy() }

    :: atomic { /* take a plan for `init`, from an operator who is right that the group has never run */
        IN(me, unordered) && !has_run ->
        if
        :: CUT_OFF -> choose(set, EVERYONE & ~BIT(me))
        :: else -> set = gone
        fi;
        REMOVE(me, unordered); plan[me] = EVERYONE & ~set;
        tidy() }

    /* Recovery. */
    :: atomic {
        select(b : 1 .. BALLOTS);
        if
        :: !attempt.round && b > promised[me] && (!ORDERED || IN(me, ORDERED)) -> /* begin */
            attempt.round = asking; attempt.founder = me;
            attempt.newest = NONE; attempt.best = NONE;
            answer()
        :: attempt.round == asking && !IN(me, attempt.answered) && b > promised[me] -> answer()
        :: attempt.round == asking && attempt.founder == me -> judge()
        :: attempt.round == confirming && attempt.founder != me && IN(me, attempt.needed & attempt.willing) ->
            if /* confirm */
            :: RULE(confirming_gives_up) -> end_stay(me); REMOVE(me, learners)
            :: else
            fi;
            REMOVE(me, attempt.willing); ADD(me, attempt.answered); ADD(me, pledged);
            backed[me] = backed[me] | (ABSENT -> BIT(attempt.founder) : 0);
            attempt.waiting = attempt.waiting | (attempt.best && !PAIRED -> 0 : BIT(me))
        :: attempt.round == confirming && attempt.founder == me && SUBSET(attempt.needed, attempt.answered | BIT(me)) &&
           (IN(me, attempt.willing) || !RULE(founder_checks_itself)) &&
           (attempt.waiting || !PAIRED) -> found()  /* A pair whose second has moved on would never be a primary. */
        :: else
        fi;
        tidy() }
    od
}

/* No view of an earlier epoch has a majority that could confirm a barrier, make a send stable or decide. */
inline check_invariants() {
    for (v : 0 .. VIEWS - 1) {
        if
        :: v < used && DECIDED(v) ->
            CHECK(one_epoch, views[v].epoch == views[tip].epoch || !MAJORITY(views[v].stay & ~views[v].votes, views[v].members));
            CHECK(nothing_lost_is_true, views[v].before == NONE || !IN(views[v].before, sealed));
            CHECK(nothing_lost_is_true, views[v].before == NONE || !IN(views[v].before, stillborn) || !MAJORITY(views[v].installed, views[v].members))
        :: else
        fi
    }
    tidy()
}

init {
    d_step {
        for (i : 0 .. VIEWS - 1) { views[i].before = NONE }
        for (i : 0 .. SERVERS - 1) { last[i] = (IN(i, START) -> 0 : NONE) }
        views[0].members = START; views[0].stay = START; stateful = START;
        used = START != 0;
        tip = (START -> 0 : NONE);
        tidy();
        started = true
    }
end:
    do
    :: d_step { check_invariants() }
    od
}
