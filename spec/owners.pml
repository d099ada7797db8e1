/* One partition of the keys through one view: its decisions, its changes of owner, and every way that the view can end.
 *
 * Member 0 owns the even terms and member 1 the odd ones. Member 2 is the arbiter, and any others are not followers.
 * The broadcast is reduced to its promises: each owner has a stream, which every member takes in order and at any pace.
 * A read's barrier always passes, since the view has not ended. It is stale if anybody had applied more than it saw.
 *
 * A confirmation is given as early as it may be, and the owner may heed it at any later time or never. So is the
 * arbiter's reply. A decision counts as committed from the moment when its owner relies on that, and no sooner.
 */
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 1
#endif
#ifndef DECISIONS   /* in all terms together */
#define DECISIONS 2
#endif
#ifndef REFUSALS    /* decisions that the broadcast refuses, unknown to their owner for a while */
#define REFUSALS 0
#endif
#ifndef SKIPS       /* 0: no owner tries to skip a term, which the largest search has no room for */
#define SKIPS 1
#endif
#ifndef READS       /* 1: an owner may make one read */
#define READS 0
#endif
#ifndef PROBE       /* 1: show that the last term can settle a decision. 2: that it can although member 1 only ever sent a fence */
#define PROBE 0
#endif
#include "common.h"

mtype = {
    settle_needs_confirmation, only_followers_confirm, confirmation_names_term, settle_needs_commit,
    successor_stops_confirming, arbiter_stops_confirming, owner_stops_deciding, fence_outlasts_term, fence_never_falls,
    successor_needs_reply, successor_catches_up, reply_follows_decisions, opening_needs_majority,
    opening_waits_for_log, opening_drops_the_rest, early_entries_wait, index_must_be_next,
    opening_needs_follower, skipper_has_opened, skipper_stops_settling, skip_needs_arbiter,
    skip_follows_settled, read_needs_follower, follower_is_in_that_term
};
bit one_order, settled_survives, same_log, builds_on_last, refused_is_final, read_is_current, last_term_is_idle = !PROBE;

#define ARBITER     2
#define OWNER(t)    ((t) % 2)
#define CAN_MOVE    (SERVERS >= 3)
#define TERMS       (TAKEOVERS + 1)
#define LONGEST     (DECISIONS + TAKEOVERS)         /* of a log, whose first index is 1 */
#define STREAM      (DECISIONS + 2 * TAKEOVERS)
#define ID(s, n)    ((s) * STREAM + (n))            /* of the nth message from member s, counting from 1 */

#define DECISION 1
#define OPENING  2
#define FENCE    3
#define FENCED   4
typedef Message { byte kind, term, index, settled, builds_on; bool refused, skips };
Message sent[2 * STREAM + 1];
byte sealed[2], committed[2];

typedef Seat {
    byte taken[2];
    byte entry[LONGEST + 1], length, term, opened_at, settled;
    byte fenced_below;
    byte confirmed[TERMS]
};
Seat at[SERVERS];
#define MY at[me]
#define FENCED_HERE (MY.term < MY.fenced_below)

/* An owner's last index, and its decision there. While it has yet to notice a refusal, also the same from before that. */
byte last[2], tip[2], last_sound[2], tip_sound[2];
bool has_hole[2];
#define NEVER_SENT 255

byte needed[TERMS];         /* one more than the least length that a reply to this term's fence gave, or 0 */
bool was_not_reached[TERMS];    /* the arbiter has fenced this term off without having been in it */
byte opened[2];             /* the highest term whose opening each has sent */
byte decisions, refusals;
byte chosen[LONGEST + 1];   /* what anybody has applied at each index */

bool has_read, read_is_stale, read_is_checked;
byte read_term, read_after;

hidden byte id, k, m, n, t, count, built_from[2], built[LONGEST + 1], built_length;

inline broadcast(its_kind, its_term) {
    sealed[me]++;
    id = ID(me, sealed[me]);
    sent[id].kind = its_kind;
    sent[id].term = its_term
}

inline settle_to(mark) {
    do
    :: MY.settled < mark && MY.settled < MY.length ->
        MY.settled++;
        CHECK(one_order, chosen[MY.settled] == 0 || chosen[MY.settled] == MY.entry[MY.settled]);
        chosen[MY.settled] = MY.entry[MY.settled]
    :: else -> break
    od;
    skip
}

inline forget_hole() { has_hole[me] = false; last_sound[me] = 0; tip_sound[me] = 0 }

inline reply(to_term, its_length) {
    if
    :: !needed[to_term] || needed[to_term] > its_length -> needed[to_term] = its_length + 1
    :: else
    fi
}

inline append(it) {
    if
    :: sent[it].kind <= OPENING && sent[it].term == MY.term && (sent[it].index == MY.length + 1 || !RULE(index_must_be_next)) ->
        CHECK(refused_is_final, !sent[it].refused);
        CHECK(builds_on_last, sent[it].builds_on == MY.entry[MY.length]);
        MY.length++;
        MY.entry[MY.length] = it;
        settle_to(sent[it].settled)
    :: else
    fi
}

/* Leaves in `k` the place of term t's opening among its owner's first `limit` messages, or 0. */
inline find_opening(limit) {
    k = limit;
    do
    :: k > 0 && !(sent[ID(OWNER(t), k)].kind == OPENING && sent[ID(OWNER(t), k)].term == t) -> k--
    :: else -> break
    od;
    skip
}

/* The same, but only if that opening skips the term before. */
inline find_skip(limit) {
    find_opening(limit);
    k = (sent[ID(OWNER(t), k)].skips -> k : 0)
}

/* Enters each later term that the log has reached, and appends what came early. */
inline open_terms() {
    do
    :: t = MY.term + 1;
        find_opening(MY.taken[OWNER(t)]);
        if
        :: k == 0 || sent[ID(OWNER(t), k)].index > MY.length + 1 && RULE(opening_waits_for_log) -> t++; find_skip(MY.taken[OWNER(t)])
        :: else
        fi;
        id = ID(OWNER(t), k);
        if
        :: k > 0 && (sent[id].index <= MY.length + 1 || !RULE(opening_waits_for_log)) ->
            do
            :: MY.length >= sent[id].index && RULE(opening_drops_the_rest) ->
                CHECK(one_order, MY.length > MY.settled);
                MY.entry[MY.length] = 0;
                MY.length--
            :: else -> break
            od;
            MY.term = t;
            MY.opened_at = sent[id].index;
            MY.fenced_below = (RULE(fence_outlasts_term) -> MY.fenced_below : 0);
            if
            :: me < 2 -> last[me] = (me == OWNER(t) -> MY.opened_at : 0); tip[me] = (me == OWNER(t) -> id : 0); forget_hole()
            :: else
            fi;
            for (n : k .. (RULE(early_entries_wait) -> (MY.taken[OWNER(t)]) : k)) { append(ID(OWNER(t), n)) }
        :: else -> break
        fi
    od;
    skip
}

/* The log as docs/protocol.md defines it, from nothing but which messages are in `built_from`. */
inline build() {
    built_length = 0;
    t = 0;
    do
    :: for (n : 1 .. built_from[OWNER(t)]) {
            id = ID(OWNER(t), n);
            if
            :: sent[id].kind <= OPENING && sent[id].term == t && sent[id].index == built_length + 1 ->
                built_length++;
                built[built_length] = id
            :: else
            fi
        }
        t = t + 2;
        find_skip(built_from[OWNER(t)]);
        if
        :: k == 0 -> t--; find_opening(built_from[OWNER(t)])
        :: else
        fi;
        if
        :: k > 0 && sent[ID(OWNER(t), k)].index <= built_length + 1 -> built_length = sent[ID(OWNER(t), k)].index - 1
        :: else -> break
        fi
    od;
    skip
}

inline handle_fence(its_term) {
    MY.fenced_below = its_term + 1;
    if
    :: me < 2 && RULE(reply_follows_decisions) -> broadcast(FENCED, its_term)
    :: else -> k = (MY.term == its_term -> MY.length : 0); reply(its_term, k); was_not_reached[its_term] = (me == ARBITER && k == 0)
    fi
}

inline deliver(s) {
    MY.taken[s]++;
    m = ID(s, MY.taken[s]);
    if
    :: sent[m].kind == FENCE && me != s && me <= ARBITER && (sent[m].term >= MY.fenced_below || !RULE(fence_never_falls)) ->
        handle_fence(sent[m].term)
    :: sent[m].kind == FENCED && me == 1 - s -> reply(sent[m].term, 0)
    :: sent[m].kind <= OPENING -> append(m); open_terms()
    :: else
    fi;
    if
    :: me != OWNER(MY.term) &&
        (!FENCED_HERE || (me == ARBITER -> !RULE(arbiter_stops_confirming) : !RULE(successor_stops_confirming))) ->
        MY.confirmed[MY.term] = MY.length
    :: else
    fi;
    built_from[0] = MY.taken[0]; built_from[1] = MY.taken[1];
    build();
    CHECK(same_log, built_length == MY.length);
    for (n : 1 .. built_length) { CHECK(same_log, built[n] == MY.entry[n]) }
    skip
}

#define IS_OWNER    (me == OWNER(MY.term))
#define IS_SKIPPING (MY.fenced_below > MY.term + 1)
#define MAY_DECIDE  (IS_OWNER && MY.settled >= MY.opened_at && (!FENCED_HERE || !RULE(owner_stops_deciding)) && decisions < DECISIONS)

#define HAS_CONFIRMED(m, t) (at[m].confirmed[t] > 0 && (t == MY.term || OWNER(t) == me && !RULE(confirmation_names_term)))

active [SERVERS] proctype Member() {
end:
    do
    :: d_step { MY.taken[0] < sealed[0] -> deliver(0) }
    :: d_step { MY.taken[1] < sealed[1] -> deliver(1) }

    :: d_step { /* decide */
        MAY_DECIDE ->
        decisions++;
        broadcast(DECISION, MY.term);
        last[me]++;
        sent[id].index = last[me]; sent[id].settled = MY.settled; sent[id].builds_on = tip[me];
        sent[id].refused = has_hole[me];
        tip[me] = id }
    :: d_step { /* decide, and have it refused */
        MAY_DECIDE && refusals < REFUSALS && !has_hole[me] ->
        refusals++;
        has_hole[me] = true; last_sound[me] = last[me]; tip_sound[me] = tip[me];
        last[me]++; tip[me] = NEVER_SENT }
    :: d_step { /* notice that, call every later decision refused too, and use their indexes again */
        IS_OWNER && has_hole[me] ->
        last[me] = last_sound[me]; tip[me] = tip_sound[me];
        forget_hole() }

    :: d_step { /* settle the opening, and so all that the term has inherited */
        IS_OWNER && MY.settled < MY.opened_at && !IS_SKIPPING ->
        count = 1;
        n = !RULE(opening_needs_follower);
        for (m : 0 .. SERVERS - 1) {
            k = 0;
            for (t : 0 .. TAKEOVERS) { k = k || HAS_CONFIRMED(m, t) }
            count = count + k;
            n = n || k && m <= ARBITER
        }
        if
        :: n && (2 * count > SERVERS || count > 1 && !RULE(opening_needs_majority)) -> settle_to(MY.opened_at)
        :: else
        fi }
    :: d_step { /* settle a decision */
        IS_OWNER && MY.settled >= MY.opened_at && MY.settled < MY.length && (!IS_SKIPPING || !RULE(skipper_stops_settling)) ->
        count = 0;
        for (m : 0 .. (RULE(only_followers_confirm) && CAN_MOVE -> ARBITER : SERVERS - 1)) {
            count = count + (at[m].confirmed[MY.term] > MY.settled)
        }
        if
        :: count > 0 || !CAN_MOVE || !RULE(settle_needs_confirmation) ->
            CHECK(last_term_is_idle, MY.term < TAKEOVERS || PROBE == 2 && sealed[1] > 1);
            committed[me] = (RULE(settle_needs_commit) -> MY.entry[MY.settled + 1] - ID(me, 0) : 0);
            k = MY.settled + 1;
            settle_to(k)
        :: else
        fi }

    :: d_step { /* read */
        READS && !has_read && IS_OWNER && MY.settled >= MY.opened_at && !FENCED_HERE && !has_hole[me] ->
        has_read = true; read_term = MY.term; read_after = last[me];
        read_is_stale = read_after < LONGEST && chosen[read_after + 1] }
    :: d_step { /* as a follower, answer its question */
        has_read && !read_is_checked && me <= ARBITER && !IS_OWNER && (MY.term == read_term && !FENCED_HERE || !RULE(follower_is_in_that_term)) ->
        read_is_checked = true }
    :: d_step { /* answer the read */
        has_read && IS_OWNER && MY.term == read_term && MY.settled >= read_after && (read_is_checked || !CAN_MOVE || !RULE(read_needs_follower)) ->
        CHECK(read_is_current, !read_is_stale) }

    :: d_step { /* begin to take over, for any reason or none */
        CAN_MOVE && me == OWNER(MY.term + 1) && !FENCED_HERE && MY.term < TAKEOVERS ->
        MY.fenced_below = MY.term + 1;
        broadcast(FENCE, MY.term) }
    :: d_step { /* open the next term */
        me == OWNER(MY.term + 1) && FENCED_HERE && opened[me] <= MY.term && (needed[MY.term] || !RULE(successor_needs_reply)) &&
        (MY.length + 1 >= needed[MY.term] || !RULE(successor_catches_up)) ->
        opened[me] = MY.term + 1;
        broadcast(OPENING, opened[me]);
        sent[id].index = MY.length + 1; sent[id].builds_on = MY.entry[MY.length] }

    :: d_step { /* having been fenced, fence the next term in turn, for any reason or none */
        SKIPS && IS_OWNER && FENCED_HERE && !IS_SKIPPING && MY.term + 2 <= TAKEOVERS && (MY.settled >= MY.opened_at || !RULE(skipper_has_opened)) ->
        MY.fenced_below = MY.term + 2;
        broadcast(FENCE, MY.term + 1) }
    :: d_step { /* skip it */
        IS_OWNER && IS_SKIPPING && opened[me] <= MY.term && (was_not_reached[MY.term + 1] || needed[MY.term + 1] && !RULE(skip_needs_arbiter)) ->
        opened[me] = MY.term + 2;
        k = (RULE(skip_follows_settled) -> (MY.settled > MY.opened_at -> MY.settled : MY.opened_at) : MY.length);
        broadcast(OPENING, opened[me]);
        sent[id].skips = true; sent[id].index = k + 1; sent[id].builds_on = MY.entry[k] }
    od
}

/* The view may end in any state. What is left of it has every committed message, and all that was delivered by a
 * majority, who report in a flush, or by only half, who are the witnesses of an epoch that says that nothing was lost. */
hidden byte first, second;
inline check_every_cut() {
    for (first : committed[0] .. sealed[0]) {
        for (second : committed[1] .. sealed[1]) {
            count = 0;
            for (m : 0 .. SERVERS - 1) { count = count + (at[m].taken[0] <= first && at[m].taken[1] <= second -> 1 : 0) }
            if
            :: 2 * count >= SERVERS ->
                built_from[0] = first; built_from[1] = second;
                build();
                for (n : 1 .. LONGEST) { CHECK(settled_survives, !chosen[n] || n <= built_length && built[n] == chosen[n]) }
            :: else
            fi
        }
    }
    skip
}

init {
end:
    do
    :: d_step { chosen[1] -> check_every_cut() }
    od
}
