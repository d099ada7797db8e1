/* Rosters that are part of the decided view, under arbitrary files and unreliable disks.
 *
 * A view change is one step, on the strength of flush.pml, and so are both rounds of forming anew, on the strength of
 * forming.pml. As there, anybody may try to form anew at any time, with any servers that answer. A server that takes
 * no steps is paused or cut off, and keeps whatever it knew.
 *
 * Views are numbered in the order in which they come to exist, across epochs, and a note is the number of a view.
 * Only `tip`, the newest, can have a live majority: founding an epoch checks that the last one has none.
 *
 * A restart, or hearing a note, enables no view change, so each is put off until the servers of the next attempt have
 * been picked. To make up for that, any note of the running epoch may be heard, whether or not anybody holds it.
 */
#ifndef SERVERS
#define SERVERS 4
#endif
#ifndef START       /* the roster and members of view 0, as a mask; 0 if the group has never run */
#define START 3
#endif
#ifndef CHANGES     /* ordinary view changes */
#define CHANGES 2
#endif
#ifndef EPOCHS      /* times that the group is formed anew; the last is checked, and not run */
#define EPOCHS 2
#endif
#ifndef EDITS       /* 0: any file may say anything at any moment. 1, 2: so many edits, which reach each server in order */
#define EDITS 0
#endif
#ifndef FIRST       /* the rosters that those edits want, as masks; 0 tries every one */
#define FIRST 0
#endif
#ifndef SECOND
#define SECOND 0
#endif
#define kept     0  /* a note is on disk before anybody else hears of it, and stays there */
#define lossy    1  /* a restart may find no note, or an earlier one */
#define restored 2  /* or any note at all, even one that everybody had lost; and a frame may bring one at any time */
#ifndef DISKS
#define DISKS kept
#endif
#ifndef REMEMBERED  /* 1: assume that no earlier roster forms anew while a server of a later one is absent */
#define REMEMBERED 0
#endif
#ifndef FORCE       /* 1: an operator may name servers as gone */
#define FORCE 0
#endif
#define primaries 1 /* overlook lost data, and go on looking for two live epochs */
#define warning   2 /* allow those too, but only if the second says that data may have been lost */
#define edits     3 /* ask only whether state is lost when nobody has crashed */
#ifndef ONLY
#define ONLY 0
#endif
#ifndef PROBE       /* fail on getting somewhere, to show that the search does */
#define PROBE 0
#endif
#include "common.h"

mtype = {
    two_approve, only_force_waives_two, members_stay_on_roster, notes_forbid, two_files_forbid, lone_file_forbids,
    founder_on_roster, first_view_on_roster, init_needs_blank, memory_or_majority, memory_on_roster, roster_vouches,
    any_note_vouches, gossip_only_removes,
    /* No property fails without one of these. They keep a group available, or limit the harm of a broken assumption. */
    majority_approves, kept_members_approve, enter_when_admitted, drop_after_growing, drop_needs_majority,
    newcomer_wants_it, listed_to_answer, blank_takes_no_gossip, blank_file_forbids, one_file_forbids_force,
    only_two_shrink_anew, note_forbids_half, note_forbids_nothing_lost,
    /* Assumptions, which only the operator can keep. */
    gone_means_gone, force_asks_everyone, init_only_once
};
bit one_epoch = ONLY > primaries, second_primary_warns = ONLY != warning;
bit nothing_lost_is_true = ONLY != 0, first_start_is_true = ONLY != 0, founder_keeps_state = ONLY != 0;
bit edit_keeps_state = ONLY != 0 && ONLY != edits;
bit half_is_unused, roster_is_never_replaced, roster_never_shrinks_to_one;     /* PROBE=1, 2, 3 */

#define VIEWS (CHANGES + EPOCHS)

typedef View {
    byte members, roster;       /* `members` is cleared once it has a successor */
    byte identity, epoch;
    byte before         /* the view that it took its roster from, or NONE */
};
View views[VIEWS];
byte used, changes, epochs;
#define LAST_ATTEMPT (epochs + 1 == EPOCHS)
#define tip (used - 1)
byte stay;              /* servers that are, or may yet become, members of the tip */
byte saved, savers;     /* the newest view that all its members installed, and they: older state may lack a stable message */
#define NEWER(v, w)  (v != NONE && (w == NONE || views[v].epoch > views[w].epoch || views[v].epoch == views[w].epoch && v > w))
#define CURRENT(v)   (views[v].epoch == views[tip].epoch)

byte note[SERVERS];     /* or NONE, for a blank server */
byte last[SERVERS];     /* the view whose state it holds, or NONE; a restart clears it */
byte witnesses;         /* installed `last`, and have neither accepted a successor nor confirmed a founder */
byte edition[SERVERS], editions[3];
#define FILE(i)      editions[edition[i]]
#define MEMBER(i)    (IN(i, stay) && last[i] == tip)
#define MAY_LEARN(i, v)   (CURRENT(v) && (!EDITS || IN(i, views[v].roster | FILE(i))))
#define ON_OWN_ROSTER(i)  IN(i, views[note[i]].roster)

byte gone;
bool crashed, started;
bool sole_survivor;     /* the tip is the first view of an epoch that was forced with one participant */
byte asked;             /* the servers that will take part in the next attempt; 0 until the epoch's last view change */

byte v, i, set, keep, joiners, wanted, ballot;   /* scratch */
hidden byte members, roster, wanting, allowed, needed, named, namers, noted, newest, latest[2], vouched, top;
hidden byte nothing_lost, outdated;     /* none of these outlives a d_step */
inline tidy() { v = 0; i = 0; set = 0; keep = 0; joiners = 0; wanted = 0; ballot = 0 }

/* Forming anew borrows the scratch variables of a view change. */
#define by_half   0
#define by_roster 1
#define by_force  2
#define by_init   3
#define way       keep      /* which of them this attempt takes */
#define lost      joiners   /* the servers that the operator names as gone */

inline forget(server) { last[server] = NONE; REMOVE(server, witnesses); REMOVE(server, stay); crashed = true }

inline list_members() {
    members = 0;
    for (i : 0 .. SERVERS - 1) { members = members | (MEMBER(i) -> BIT(i) : 0) }
}

inline list_wanting(which) {
    wanting = 0;
    for (i : 0 .. SERVERS - 1) { wanting = wanting | (!EDITS || FILE(i) == which -> BIT(i) : 0) }
}

/* Decides a successor that has `keep` and `joiners`, with a step towards `wanted` unless that is 0. */
inline decide() {
    list_members();
    list_wanting(wanted);
    allowed = SUBSET(joiners, views[tip].roster | wanting) || !RULE(newcomer_wants_it);
    wanting = wanting & members;
    allowed = allowed && SUBSET(keep, members) && !(joiners & gone) &&
        (COUNT(joiners) < COUNT(keep) || COUNT(joiners) == 1) &&
        SUBSET(joiners, views[tip].roster | wanted) &&
        (!wanted || wanting &&
            (MAJORITY(wanting, views[tip].members) || !RULE(majority_approves)) &&
            (SUBSET(keep & wanted, wanting) || !RULE(kept_members_approve)) &&
            (COUNT(wanting) >= 2 || COUNT(views[tip].roster) == 1 || sole_survivor || !RULE(two_approve)));
    members = keep | joiners;
    roster = views[tip].roster | (RULE(enter_when_admitted) -> joiners : wanted);
    if
    :: wanted && (SUBSET(wanted, roster) || !RULE(drop_after_growing)) &&
       (MAJORITY(members, wanted) || !RULE(drop_needs_majority)) ->
        roster = wanted | (RULE(members_stay_on_roster) -> members : 0)
    :: else
    fi;
    if
    :: allowed ->
        for (i : 0 .. SERVERS - 1) {
            if /* A ready learner has its donor's state, and its note. */
            :: IN(i, joiners) -> last[i] = tip; note[i] = tip
            :: else
            fi
        }
        /* A majority has accepted, so this view can never again have enough witnesses. */
        for (i : 0 .. SERVERS - 1) { witnesses = witnesses & ~(last[i] == tip -> BIT(i) : 0) }
        views[tip].members = 0;
        views[used].members = members; views[used].roster = roster;
        views[used].identity = views[tip].identity; views[used].epoch = views[tip].epoch; views[used].before = tip;
        used++; changes++;
        stay = members; sole_survivor = false;
        note[me] = tip      /* Only the coordinator is sure to hear of the decision. */
    :: else
    fi
}

inline install() {
    last[me] = tip; note[me] = tip; ADD(me, witnesses);
    list_members();
    if
    :: members == views[tip].members -> saved = tip; savers = members
    :: else
    fi
}

/* Unless an operator steps in, an attempt needs a whole roster or a whole view. The last one cares about nobody else. */
inline pick() {
    for (i : 0 .. VIEWS - 1) {
        asked = (FORCE || !START || i < used && (SUBSET(views[i].roster, set) || views[i].members == set) -> set : asked)
    }
    for (i : 0 .. SERVERS - 1) {
        if
        :: asked && LAST_ATTEMPT && !IN(i, asked) ->
            edition[i] = 0; REMOVE(i, witnesses);
            note[i] = (note[i] != NONE && CURRENT(note[i]) -> NONE : note[i])
        :: else
        fi
    }
}

/* Folds the standings. Leaves in `needed` the roster of each identity's newest note. */
inline gather() {
    newest = NONE; latest[0] = NONE; latest[1] = NONE; noted = 0; needed = 0; top = 0; allowed = true;
    for (i : 0 .. SERVERS - 1) {
        if
        :: IN(i, asked) ->
            allowed = allowed && (!EDITS || !RULE(listed_to_answer) || IN(i, FILE(i)) || last[i] != NONE ||
                                  note[i] != NONE && ON_OWN_ROSTER(i));
            /* States of two identities are a split, which waits for an operator. */
            allowed = allowed && (last[i] == NONE || newest == NONE || views[last[i]].identity == views[newest].identity);
            newest = (NEWER(last[i], newest) -> last[i] : newest);
            if
            :: note[i] != NONE ->
                ADD(i, noted);
                top = (views[note[i]].epoch > top -> views[note[i]].epoch : top);
                v = views[note[i]].identity;
                latest[v] = (NEWER(note[i], latest[v]) && (RULE(notes_forbid) || i == me) -> note[i] : latest[v])
            :: else
            fi
        :: else
        fi
    }
    for (v : 0 .. 1) { needed = needed | (latest[v] != NONE -> views[latest[v]].roster : 0) }
}

/* A server that has left may hold a smaller roster that everybody on it has forgotten, so only those on `roster` can
 * vouch for it: the roster of their newest note is needed too. Leaves in `members` those with the group in memory.
 */
inline weigh_memory() {
    vouched = NONE; members = 0;
    for (i : 0 .. SERVERS - 1) {
        vouched = (IN(i, noted) && (RULE(any_note_vouches) -> IN(i, roster) : ON_OWN_ROSTER(i)) &&
                   NEWER(note[i], vouched) -> note[i] : vouched);
        members = members | (IN(i, asked) && last[i] != NONE && (IN(i, roster) || !RULE(memory_on_roster)) -> BIT(i) : 0)
    }
    needed = needed | (RULE(roster_vouches) && vouched != NONE -> views[vouched].roster : 0)
}

/* Adds to `needed` the servers outside `roster` that files name. */
inline let_files_forbid() {
    named = 0; namers = 0;
    for (i : 0 .. SERVERS - 1) {
        if
        :: EDITS && IN(i, asked) && !SUBSET(FILE(i), roster) ->
            namers++; named = named | FILE(i);
            needed = needed | (note[i] == NONE && RULE(blank_file_forbids) -> FILE(i) : 0)
        :: else
        fi
    }
    if
    :: namers >= 2 && RULE(two_files_forbid) || COUNT(roster) == 1 && RULE(lone_file_forbids) ||
       way == by_force && RULE(one_file_forbids_force) -> needed = needed | named
    :: else
    fi
}

/* Sets `nothing_lost` if the founder and half of the newest view are witnesses, and `outdated` if a note is newer. */
inline weigh_witnesses() {
    members = 0; outdated = false;
    for (i : 0 .. SERVERS - 1) {
        members = members | (IN(i, asked & witnesses) && last[i] == newest -> BIT(i) : 0);
        outdated = outdated || IN(i, noted) && newest != NONE &&
                         (NEWER(note[i], newest) || views[note[i]].identity != views[newest].identity)
    }
    nothing_lost = IN(me, members) && 2 * COUNT(members) >= COUNT(views[newest].members)
}

/* Sets `allowed`, and `v` to the view whose roster the epoch keeps, or to NONE for a new identity. */
inline judge() {
    gather();
    weigh_witnesses();
    if
    :: way == by_half ->
        v = newest;
        allowed = allowed && nothing_lost && SUBSET(views[v].members, asked) && (!outdated || !RULE(note_forbids_half));
        roster = (allowed -> views[v].roster : 0)
    :: way == by_init ->
        v = NONE; roster = wanted;
        allowed = allowed && (!noted || !RULE(init_needs_blank)) && SUBSET(asked, wanted) && MAJORITY(asked, wanted) &&
                  (!used || noted || !RULE(init_only_once));
        list_wanting(wanted);
        allowed = allowed && SUBSET(asked, wanting)
    :: way == by_force && !noted ->
        v = NONE; roster = wanted;
        allowed = allowed && SUBSET(wanted, asked | lost) && (!EDITS || FILE(me) == wanted)
    :: else ->
        v = (latest[1] != NONE -> latest[1] : latest[0]);
        roster = (v != NONE -> views[v].roster : 0);
        let_files_forbid();
        weigh_memory();
        allowed = allowed && v != NONE && SUBSET(needed, asked | lost) &&
                  (members || MAJORITY(noted, roster) || way == by_force || !RULE(memory_or_majority));
        for (i : 0 .. VIEWS - 1) { allowed = allowed && (!REMEMBERED || i <= v || SUBSET(views[i].roster, asked | lost)) }
        if /* A view change cannot shrink two members to one, so the two form anew. */
        :: wanted ->
            list_wanting(wanted);
            allowed = allowed && SUBSET(wanted, roster) && SUBSET(roster, wanting) &&
                      (COUNT(roster) == 2 || !RULE(only_two_shrink_anew));
            roster = wanted
        :: else
        fi
    fi;
    nothing_lost = nothing_lost && (!outdated || !RULE(note_forbids_nothing_lost));
    allowed = allowed && (way != by_force || SUBSET(views[tip].roster, asked | lost | gone) || !RULE(force_asks_everyone));
    allowed = allowed && (IN(me, roster) || roster && !RULE(founder_on_roster));
    for (i : 0 .. SERVERS - 1) {
        allowed = allowed && !(IN(i, asked & (v == NONE -> roster : views[v].roster)) && NEWER(last[i], last[me]))
    }

    /* A ballot is above every epoch that the answers name, but need not be above one that they have forgotten. */
    allowed = allowed && (ballot > top || LAST_ATTEMPT);
    for (i : 0 .. VIEWS - 1) { allowed = allowed && views[i].epoch != ballot }
}

#define HOLDS_STATE(i)  (last[i] != NONE && last[i] >= saved)

inline found() {
    for (i : 0 .. SERVERS - 1) {
        if
        :: IN(i, lost) && RULE(gone_means_gone) -> forget(i); note[i] = NONE; edition[i] = 0; ADD(i, gone)
        :: else
        fi
    }
    if
    :: used ->
        allowed = !MAJORITY(stay & ~asked, views[tip].members);
        CHECK(one_epoch, allowed);
        CHECK(second_primary_warns, allowed || !nothing_lost);
        CHECK(first_start_is_true, way != by_init);
        CHECK(nothing_lost_is_true, !nothing_lost || last[me] == tip);
        CHECK(edit_keeps_state, crashed || HOLDS_STATE(me));
        /* Nobody can tell which state is the most advanced once an epoch has been numbered below a forgotten one. */
        for (i : 0 .. SERVERS - 1) {
            CHECK(founder_keeps_state, views[tip].epoch < epochs && DISKS != kept || HOLDS_STATE(me) || !HOLDS_STATE(i) ||
                                       !IN(i, savers & views[tip].roster))
        }
        CHECK(half_is_unused, PROBE != 1 || way != by_half || SUBSET(roster, asked));
        CHECK(roster_is_never_replaced, PROBE != 2 || roster & START || crashed || !nothing_lost);
        CHECK(roster_never_shrinks_to_one, PROBE != 3 || roster != BIT(me) || !nothing_lost)
    :: else
    fi;
    if
    :: allowed && !LAST_ATTEMPT ->
        epochs++;
        views[used].members = (last[me] != NONE -> BIT(me) : asked & (RULE(first_view_on_roster) -> roster | BIT(me) : EVERYONE));
        views[used].roster = roster; views[used].epoch = ballot; views[used].before = v;
        views[used].identity = (v == NONE -> used > 0 : views[v].identity);
        used++;
        stay = views[tip].members; saved = tip; savers = stay;
        sole_survivor = asked == BIT(me) && (way == by_force || !RULE(only_force_waives_two));
        witnesses = witnesses & ~asked; asked = 0;
        install()
    :: else
    fi
}

/* `skip` stands before a d_step wherever a loop's exit would otherwise jump into it, which Spin refuses. */
active [SERVERS] proctype Server() provided (started && !IN(me, gone)) {
end:
    do
    :: d_step { /* restart */
        IN(me, asked) && (last[me] != NONE || IN(me, stay)) -> forget(me) }
    :: d_step { /* lose the newest note too; repeated, this reaches every earlier one, and an empty disk */
        DISKS != kept && IN(me, asked) && note[me] != NONE -> forget(me); note[me] = views[note[me]].before }
    :: d_step { /* load the next file */
        !asked && edition[me] < EDITS -> edition[me]++ }
    :: atomic { /* hear of a note */
        used && (IN(me, asked) || !LAST_ATTEMPT) ->
        select(v : 0 .. tip);
        skip; d_step {
            allowed = CURRENT(v) || DISKS == restored && asked;
            for (i : 0 .. SERVERS - 1) {
                allowed = allowed || note[i] == v && (!IN(me, views[v].roster) || !RULE(gossip_only_removes))
            }
            if /* A blank server takes one only as a learner, from a live primary. */
            :: allowed && (asked || !CURRENT(v)) &&
               (note[me] == NONE -> MAY_LEARN(me, v) || DISKS == restored || !RULE(blank_takes_no_gossip) :
                                    NEWER(v, note[me]) && views[v].identity == views[note[me]].identity) -> note[me] = v
            :: else
            fi;
            tidy() } }

    :: d_step { !asked && IN(me, stay) && last[me] != tip -> install(); tidy() }
    :: atomic { /* coordinate a view change */
        changes < CHANGES && !asked && MEMBER(me) && MAJORITY(stay, views[tip].members) ->
        choose_majority(keep, stay, views[tip].members);
        choose(joiners, EVERYONE & ~views[tip].members);
        if
        :: EDITS -> select(i : 0 .. EDITS); wanted = editions[i]
        :: EDITS -> wanted = 0
        :: else -> choose(wanted, EVERYONE)
        fi;
        skip; d_step { decide(); tidy() } }

    :: atomic { /* pick the servers of an attempt */
        !asked ->
        choose(set, EVERYONE & ~gone & (BIT(me) - 1));
        skip; d_step { ADD(me, set); pick(); tidy() } }
    :: atomic { /* form anew */
        IN(me, asked) ->
        if
        :: IN(me, witnesses) -> way = by_half
        :: used -> way = by_roster
        :: used && FORCE -> way = by_force; choose(lost, EVERYONE & ~asked)
        :: !START -> way = by_init
        fi;
        if
        :: way == by_init || way == by_force && note[me] == NONE -> choose(wanted, EVERYONE)
        :: way == by_roster && (!EDITS || FILE(me) == BIT(me)) -> wanted = BIT(me)
        :: way == by_roster
        :: else
        fi;
        if
        :: !LAST_ATTEMPT -> select(ballot : 1 .. EPOCHS - 1)
        :: else -> ballot = EPOCHS
        fi;
        skip; d_step {
            judge();
            if
            :: allowed -> found()
            :: else
            fi;
            tidy() } }
    od
}

init {
    atomic {
        editions[0] = START; editions[1] = FIRST; editions[2] = SECOND;
        for (v : 1 .. 2) {
            if
            :: v <= EDITS && !editions[v] -> select(set : 1 .. EVERYONE); editions[v] = set
            :: else
            fi
        }
        for (i : 0 .. SERVERS - 1) { last[i] = (IN(i, START) -> 0 : NONE); note[i] = last[i] }
        views[0].members = START; views[0].roster = START; views[0].before = NONE;
        stay = START; witnesses = START; savers = START; used = START != 0;
        tidy();
        started = true
    }
}
