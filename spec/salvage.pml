/* What becomes of committed sends when a view loses its majority and the group is recovered.
 *
 * There is one view, N, and one attempt to recover; forming.pml covers attempts that race. The flush is reduced to
 * its votes, with the smallest cut that flush.pml allows. Member c sends one chunk, called c, so a set of chunks is a
 * mask. A longer stream only rules some sets out. An acknowledgement is given as early as it may be and is never
 * forgotten, so a chunk counts as committed from the first moment at which anybody could say so.
 *
 * The chunks of N that the founder's application is given after the second round are the tail. They come as replays,
 * so the application need not have been handed N. There is a tail whatever the origin. With no proof that N was the
 * last view, it stops at the cut if a survivor has heard of that, and else under safe delivery at what is known to be committed.
 */
#ifndef SERVERS
#define SERVERS 4
#endif
#ifndef SENDERS
#define SENDERS 1
#endif
#ifndef SAFE        /* safe delivery, which waits until a chunk is committed */
#define SAFE 0
#endif
#ifndef BEHIND      /* 1: the founder's application begins in the view before N, with a committed chunk of that still to take */
#define BEHIND 0
#endif
#ifndef LEARNER     /* 1: a learner takes a snapshot from any member, is fed by it, and survives */
#define LEARNER 0
#endif
#define fetched    1    /* the founder fetches all that any survivor holds */
#define own        2    /* it fetches nothing, and claims no loss only if it holds all that any witness does */
#define own_tight  3    /* the same, but overlooking chunks that too few members can have held to commit them */
#ifndef TAIL
#define TAIL fetched
#endif
#ifndef EAGER       /* 1: also ask that half of N as witnesses, one of them level, is always enough for "nothing lost" */
#define EAGER (TAIL == fetched)
#endif
#include "common.h"

mtype = {
    tail_is_delivered, tail_covers_witnesses, held_in_second_round, confirming_stops_acks, commit_needs_majority,
    half_are_witnesses, witness_keeps_chunks, keep_until_stable, unproved_tail_is_bounded, tail_after_second_round,
    origin_needs_drained, only_unsealed_refused, tail_whatever_the_origin, tail_from_every_survivor,
    learner_keeps_chunks, snapshot_brings_chunks
};
bit committed_survives, survivor_keeps, tail_can_be_fetched, uniform, refused_is_final, witnesses_suffice = !EAGER;

#define CHUNKS (BIT(SENDERS) - 1)

byte held[SERVERS], acked[SERVERS], taken[SERVERS];     /* sets of chunks; `taken` is what the application was given */
byte sealed, committed, stable, refused;
byte wedged, accepted, out, restarted;                  /* sets of members; `out` have given N up */
byte drained, entered;      /* the application has taken everything before N; and has been handed N */
bool decided;
byte cut;
#define ACTIVE(i)   (!IN(i, wedged | out))
#define WITNESS(i)  (!IN(i, accepted | restarted))
#define KEPT(i)     (IN(i, out) && !RULE(witness_keeps_chunks) -> 0 : held[i] & ~(RULE(keep_until_stable) -> stable : committed))

byte founder, answered, confirmed, witnesses, reported[SERVERS];
bool started, founded, claimed;     /* `claimed`: the new epoch says that nothing was lost */

byte learnt, learner_holds;         /* what the learner has applied, and what it keeps of that */
bool has_snapshot, learner_confirmed;

byte c, i, set, heard;        /* scratch */
hidden byte wanted, offered, proved, bound;
inline tidy() { c = 0; i = 0; set = 0 }

inline take_in(chunk) {
    ADD(chunk, held[me]);
    if
    :: ACTIVE(me) || IN(me, confirmed & ~wedged) && !RULE(confirming_stops_acks) -> ADD(chunk, acked[me])
    :: else
    fi;
    for (i : 0 .. SERVERS - 1) { set = set | (IN(chunk, acked[i]) -> BIT(i) : 0) }
    committed = committed | (2 * COUNT(set) + !RULE(commit_needs_majority) > SERVERS -> BIT(chunk) : 0)
}

/* A sealed send is left in doubt, whether or not it is known to be committed. */
inline give_up() {
    ADD(me, out);
    refused = refused | BIT(me) & CHUNKS & ~(RULE(only_unsealed_refused) -> sealed : committed)
}

inline report() { reported[me] = (WITNESS(me) || TAIL == fetched && RULE(tail_from_every_survivor) -> held[me] : 0) }

/* Leaves in `wanted` the chunks that the founder must hold to claim that nothing was lost. */
inline weigh_reports() {
    wanted = 0; offered = 0;
    for (c : 0 .. SENDERS - 1) {
        set = 0;
        for (i : 0 .. SERVERS - 1) {
            set = set | (IN(i, witnesses) && IN(c, reported[i]) -> BIT(i) : 0);
            offered = offered | (IN(i, witnesses) -> KEPT(i) : 0)
        }
        if /* A member that is not a witness may have held anything. */
        :: set && RULE(tail_covers_witnesses) && (TAIL != own_tight || MAJORITY(set | ~witnesses, EVERYONE)) -> ADD(c, wanted)
        :: else
        fi
    }
}

/* Leaves in `bound` the chunks that may be replayed. A survivor knows at least that what it delivered safely is
 * committed. What more the survivors have heard is left open: nothing, all that is committed, or the cut. */
#define heard_nothing 0
#define heard_commits 1
#define heard_the_cut 2
inline find_bound() {
    bound = (heard == heard_commits -> committed : 0);
    for (i : 0 .. SERVERS - 1) { bound = bound | (IN(i, (confirmed | BIT(me)) & ~restarted) -> taken[i] : 0) }
    bound = bound | (SAFE -> learner_holds : 0);
    if
    :: proved || !RULE(unproved_tail_is_bounded) -> bound = CHUNKS
    :: else -> bound = (heard == heard_the_cut && decided -> cut : (SAFE -> bound : CHUNKS))
    fi
}

/* Leaves in `set` what the founder must fetch before it goes on, whatever the origin. */
inline find_reported() {
    set = learner_holds;
    for (i : 0 .. SERVERS - 1) { set = set | reported[i] }
    set = (TAIL == fetched && RULE(tail_covers_witnesses) && IN(me, drained) && (proved || RULE(tail_whatever_the_origin)) -> set & bound : 0)
}

inline found() {
    if
    :: WITNESS(me) -> ADD(me, witnesses); report()
    :: else
    fi;
    weigh_reports();
    proved = IN(me, witnesses) && (2 * COUNT(witnesses) >= SERVERS || !RULE(half_are_witnesses));
    find_bound();
    find_reported();
    if
    :: (proved || (confirmed | BIT(me)) == EVERYONE) && SUBSET(set, held[me]) && (TAIL != fetched || !proved || SUBSET(wanted, held[me])) ->
        give_up();
        founded = true;
        if /* An application that lacks messages from before N is given none of N. */
        :: (proved || RULE(tail_whatever_the_origin)) && IN(me, drained) && RULE(tail_is_delivered) ->
            taken[me] = taken[me] | held[me] & bound
        :: else
        fi;
        claimed = proved && (IN(me, drained) || !RULE(origin_needs_drained)) && SUBSET(wanted, held[me]);
        CHECK(witnesses_suffice, claimed || !proved || !IN(me, drained))
    :: else ->
        /* Only a witness's crash may keep the founder from its tail. It then tries again, with fewer witnesses. */
        CHECK(tail_can_be_fetched, !proved || witnesses & restarted || SUBSET(wanted, held[me] | offered));
        REMOVE(me, witnesses); reported[me] = 0
    fi
}

active [SERVERS] proctype Member() provided (started && !IN(me, restarted) && !(founded && me == founder)) {
end:
    do
    :: d_step { /* seal */
        IN(me, CHUNKS & ~sealed) && ACTIVE(me) -> ADD(me, sealed); take_in(me); tidy() }
    :: atomic { /* take in a chunk, from a frame of any age; when wedged, that is a fetch */
        (sealed & ~held[me]) && (!IN(me, out) || !RULE(confirming_stops_acks)) ->
        select(c : 0 .. SENDERS - 1);
        if
        :: IN(c, sealed & ~held[me]) -> take_in(c)
        :: else
        fi;
        tidy() }
    :: d_step { !IN(me, drained | out) -> ADD(me, drained) }
    :: d_step { IN(me, drained & ~entered & ~out) && !decided -> ADD(me, entered) }
    :: atomic { /* deliver */
        (held[me] & ~taken[me]) && IN(me, entered) ->
        select(c : 0 .. SENDERS - 1);
        if
        :: IN(c, held[me]) && (ACTIVE(me) && (!SAFE || IN(c, committed)) || me == founder && !RULE(tail_after_second_round)) ->
            ADD(c, taken[me]);
            set = CHUNKS;
            for (i : 0 .. SERVERS - 1) { set = set & taken[i] }
            stable = set
        :: else
        fi;
        tidy() }

    :: d_step { /* feed the learner, which lets go of what is stable */
        LEARNER && !learner_confirmed && IN(me, entered & ~out) ->
        set = (RULE(learner_keeps_chunks) && (has_snapshot || RULE(snapshot_brings_chunks)) -> taken[me] & ~learnt : 0);
        learner_holds = (learner_holds | set) & ~stable;
        learnt = learnt | taken[me]; has_snapshot = true;
        tidy() }
    :: d_step { LEARNER && me == founder -> learner_confirmed = true }

    :: d_step { ACTIVE(me) -> ADD(me, wedged) }
    :: d_step { /* accept a successor */
        IN(me, wedged & ~accepted & ~out) ->
        ADD(me, accepted);
        if
        :: !decided && MAJORITY(accepted, EVERYONE) ->
            decided = true;
            for (i : 0 .. SERVERS - 1) { cut = cut | (IN(i, accepted) -> acked[i] : 0) }
        :: else
        fi;
        tidy() }
    :: d_step { !IN(me, out) -> give_up() }
    :: d_step { /* restart; the new process confirms */
        me != founder -> ADD(me, restarted); ADD(me, out); ADD(me, confirmed); held[me] = 0 }

    :: d_step { /* answer the first round, which binds a member to nothing in N */
        !RULE(held_in_second_round) && me != founder && !IN(me, answered) -> ADD(me, answered); report() }
    :: d_step { /* confirm */
        me != founder && !IN(me, confirmed) && (IN(me, answered) || RULE(held_in_second_round)) ->
        give_up();
        ADD(me, confirmed);
        witnesses = witnesses | (WITNESS(me) -> BIT(me) : 0);
        if
        :: RULE(held_in_second_round) -> report()
        :: else
        fi }
    :: d_step { /* fetch from the survivors */
        TAIL == fetched && me == founder ->
        for (i : 0 .. SERVERS - 1) { held[me] = held[me] | (IN(i, confirmed) -> KEPT(i) : 0) }
        held[me] = held[me] | (learner_confirmed -> learner_holds : 0);
        tidy() }
    :: atomic { me == founder && (learner_confirmed || !LEARNER) -> select(heard : heard_nothing .. heard_the_cut); d_step { found(); tidy(); heard = 0 } }
    od
}

/* The old view's stragglers go on after the founder has finished, so these must hold in every state. */
inline check_invariants() {
    CHECK(committed_survives, !claimed || IN(founder, drained) && SUBSET(committed, taken[founder]));
    for (i : 0 .. SERVERS - 1) {
        CHECK(uniform, !SAFE || (!decided || SUBSET(taken[i], cut)) && (!claimed || SUBSET(taken[i], taken[founder])));
        CHECK(survivor_keeps, TAIL != fetched || !founded || !IN(founder, drained) || !IN(i, confirmed & ~restarted)
            || !RULE(tail_covers_witnesses) || !RULE(held_in_second_round)     /* so that those show the loss of a claim */
            || SUBSET(taken[i] & committed, taken[founder]));
        CHECK(refused_is_final, !(refused & (taken[i] | committed)))
    }
    CHECK(survivor_keeps, !founded || !IN(founder, drained) || SUBSET(learnt & committed, taken[founder]));
    tidy()
}

init {
    atomic {
        select(founder : 0 .. SENDERS);     /* members that send nothing are all alike */
        founder = founder % SERVERS;
        drained = EVERYONE & ~(BEHIND << founder); entered = drained;
        started = true
    }
end:
    do
    :: d_step { check_invariants() }
    od
}
