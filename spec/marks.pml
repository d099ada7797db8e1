/* Reads at any member, by marks: crates/viewsync-replica/src/marks.rs.
 *
 * It takes the group's promises and the results of owners.pml as given. A *reign* is one term of one view. While a reign
 * is the newest, more of its log can become `safe`: committed and, at committed, confirmed by a follower. The next reign
 * inherits at least that much, and drops any part of the rest. An old owner goes on writing, settling and answering,
 * since it may not know. A barrier passes only if no later view had been decided when it began, and a follower answers
 * only if no later term had been opened. Anybody may pause for any time, and nothing has a clock.
 *
 * There is one key. Writes are numbered as they are executed, and a read returns the latest.
 *
 * COMMITTED   the group answers at committed, and not at stable
 * TRACKING    a reader has been sent invalidations for all that the owner had applied
 * PIPELINE    one reader's connection sends a write first, and may give up on it
 * EXPIRY      the key has a deadline, and its only write is its removal
 * REACH       fails once both reads have been answered after a change of reign, to show that they can be
 */
#include "common.h"

mtype = {
    ticket_is_new,          /* a read waits for a ticket that goes out after it came */
    checks_are_new,         /* the owner's checks begin after the question came */
    mark_needs_barrier,
    mark_needs_follower,
    mark_needs_opening,
    mark_needs_loose,       /* the owner waits until what members apply on delivery is settled */
    mark_is_settled,        /* and not the end of the log */
    member_catches_up,
    member_shows_settled,   /* a mark is of no use once a later entry has been applied on delivery */
    mark_is_of_own_term,
    read_follows_write,     /* a read gets a ticket only once its connection's earlier write is over */
    doubt_needs_fence,      /* and one that was given up on is over only when the owner has been told */
    time_is_owners,
    due_key_is_an_edit
};

#ifndef WRITES
#define WRITES 2
#endif
#ifndef REIGNS
#define REIGNS 2
#endif
#ifndef COMMITTED
#define COMMITTED 0
#endif
#ifndef TRACKING
#define TRACKING 0
#endif
#ifndef EXPIRY
#define EXPIRY 0
#endif
#define LEN (WRITES + REIGNS)
#define TOP WRITES + REIGNS
#define AT(r, i) log[(r) * LEN + (i) - 1]
#define IS_LOOSE(r, i) is_loose[(r) * LEN + (i) - 1]
#define NEWEST(r) (r == last)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The properties. */
bit read_is_current, answers_survive, connection_is_in_order, nothing_cached_for_ever, expires_on_time, never_comes_back;
bit not_reached;

byte log[REIGNS * LEN];          /* a write's number, or 0 for the entry that opens a reign */
bit  is_loose[REIGNS * LEN];     /* it is to be applied on delivery */
byte length[REIGNS], opened[REIGNS], safe[REIGNS], settled[REIGNS], view[REIGNS];
byte loose[REIGNS], held[REIGNS];  /* the last entry that is loose, and the last that is held back */
byte last, writes;

/* Two members that are not the owner. */
byte evicted[2];                 /* the first reign that it is not in, or 0 */
byte reign[2], have[2], applied[2], unsure[2];
/* Each one's ticket. One that is lost takes no more steps, and asking again is like asking late. */
#define UNASKED 0
#define ASKED 1
#define TAKEN 2
#define HEARD 3
byte ticket[2], to[2], after[2], mark[2];
bit  view_ok[2], term_ok[2], due_by_mark[2];
/* Each one's read, and what had happened when it came. */
#define IDLE 0
#define WAITING 1
#define DONE 2
byte read[2], least[2], least_fed[2];
bit  is_on_ticket[2], came_when_due[2], came_when_gone[2];
/* What clients have been told: the newest write, and the set of them. */
byte newest_told, told_of;
/* The write that member 0's connection sends ahead of its read. */
#define UNSENT 0
#define ON_ITS_WAY 1
#define RUN 2
#define ANSWERED 3
#define BARRED 4
byte own, own_id, own_reign, own_at;
bit  gave_up, fenced, was_missed;
/* The key's time is up, and somebody has been told that it has gone. */
bit  is_due, seen_gone;

hidden byte i, v, h, x, n;

inline value(r, upto) { v = 0; for (i : 1 .. TOP) { if :: i <= (upto) && AT(r, i) -> v = AT(r, i) :: else fi }; skip }
inline has(r, upto, w) { h = (w == 0); for (i : 1 .. TOP) { if :: i <= (upto) && AT(r, i) == w -> h = 1 :: else fi }; skip }
inline survives() {
    for (x : 1 .. WRITES) { if :: IN(x, told_of) -> has(last, length[last], x); CHECK(answers_survive, h) :: else fi }; skip
}
inline tell(w) { if :: w -> ADD(w, told_of); newest_told = MAX(newest_told, w); survives() :: else fi }

inline append(r, on_delivery) {
    writes++; length[r]++; AT(r, length[r]) = writes;
    if :: on_delivery -> IS_LOOSE(r, length[r]) = 1; loose[r] = length[r] :: else -> held[r] = length[r] fi
}

/* The next reign keeps so much of the log. In a new view, member `out` is evicted, unless that is 2. */
inline open(keep, is_view, out) {
    x = keep; for (i : 1 .. x) { AT(last + 1, i) = AT(last, i) }
    view[last + 1] = view[last] + is_view; last++;
    length[last] = keep + 1; opened[last] = keep + 1; held[last] = keep + 1;
    for (i : 0 .. 1) { if :: out == i && !evicted[i] -> evicted[i] = last :: else fi }
    /* At committed a view's first term has no opening to wait for. */
    if :: is_view && COMMITTED -> safe[last] = keep + 1; settled[last] = keep + 1; value(last, keep + 1); tell(v) :: else fi;
    survives()
}

inline arrive(m) {
    read[m] = WAITING; least[m] = newest_told;
    if :: TRACKING -> n = MAX(settled[last], loose[last]); value(last, n); least_fed[m] = v :: else fi;
    came_when_due[m] = is_due && RULE(due_key_is_an_edit); came_when_gone[m] = seen_gone
}

inline finish(m) {
    read[m] = DONE; least[m] = 0; least_fed[m] = 0; came_when_due[m] = 0; came_when_gone[m] = 0; is_on_ticket[m] = 0;
    ticket[m] = UNASKED; to[m] = 0; after[m] = 0; mark[m] = 0; view_ok[m] = 0; term_ok[m] = 0; due_by_mark[m] = 0
}

inline answer(m) {
    CHECK(read_is_current, v >= least[m]);
    /* An invalidation that passed before the read was registered will not come again. */
    has(reign[m], length[reign[m]], least_fed[m]); CHECK(nothing_cached_for_ever, v >= least_fed[m] || !h);
    CHECK(expires_on_time, v || !came_when_due[m]);
    CHECK(never_comes_back, v || !came_when_gone[m]);
    seen_gone = seen_gone || EXPIRY && v;
    if
    :: m == 0 && own != UNSENT ->
        has(reign[m], applied[m], own_id); was_missed = !own_id || !h;
        CHECK(connection_is_in_order, !was_missed || !own_id || !IN(own_id, told_of))
    :: else
    fi;
    tell(v)
}

/* To remove a key is an edit, so that read goes to the owner. A member's own clock may be frozen, and find nothing due. */
inline run_read(m) {
    value(reign[m], applied[m]);
    if
    :: !v && due_by_mark[m] && RULE(time_is_owners) -> seen_gone = seen_gone || !RULE(due_key_is_an_edit)
    :: else -> answer(m)
    fi;
    finish(m)
}

#define IS_IN(m, r) (!evicted[m] || evicted[m] > r)
#define HAS(m, r, n) (!IS_IN(m, r) || reign[m] == r && have[m] >= n)
#define MAY_WRITE(r) (r <= last && writes < WRITES && (!EXPIRY || is_due && !writes))

/* In the worst case an owner answers a write, or a read of its own, as soon as it is settled. */
#define OWNER(r) \
    :: d_step { MAY_WRITE(r) && settled[r] >= opened[r] -> append(r, 0) } \
    :: d_step { MAY_WRITE(r) && !COMMITTED && held[r] <= settled[r] -> append(r, 1) } \
    :: d_step { NEWEST(r) && safe[r] < length[r] && \
                (COMMITTED || HAS(0, r, MAX(safe[r] + 1, opened[r])) && HAS(1, r, MAX(safe[r] + 1, opened[r]))) -> \
        safe[r] = MAX(safe[r] + 1, opened[r]) } \
    :: d_step { settled[r] < safe[r] -> \
        settled[r] = MAX(settled[r] + 1, opened[r]); has(r, settled[r], own_id); \
        if :: own_id && h -> CHECK(connection_is_in_order, !was_missed); ADD(own_id, told_of) :: else fi; \
        value(r, settled[r]); tell(v) }

/* At a view change a survivor has nothing beyond the cut. */
#define CUT_FITS(keep, m, out) (out == m || evicted[m] || reign[m] != last || have[m] <= keep)
#define MAY_OPEN(keep) (last + 1 < REIGNS && keep >= safe[last] && keep >= opened[last] && keep <= length[last])
#define MAY_CHANGE(keep, out) (MAY_OPEN(keep) && CUT_FITS(keep, 0, out) && CUT_FITS(keep, 1, out))
#define CHANGES(keep) \
    :: d_step { COMMITTED && MAY_OPEN(keep) -> open(keep, 0, 2) } \
    :: d_step { MAY_CHANGE(keep, 2) -> open(keep, 1, 2) } \
    :: d_step { MAY_CHANGE(keep, 0) -> open(keep, 1, 0) } \
    :: d_step { MAY_CHANGE(keep, 1) -> open(keep, 1, 1) }

#define OWN_IS_OVER (own == UNSENT || own == ANSWERED || fenced || gave_up && !RULE(doubt_needs_fence) || !RULE(read_follows_write))
/* Reads that overlap put no bound on each other, and the members are alike. */
#define ITS_TURN(m) (m == 0 || read[0] == DONE)
#define IS_TO_COME(m) (read[m] != DONE && ITS_TURN(m))
#define MAY_GO(m) (read[m] == WAITING && (m == 1 || OWN_IS_OVER))
#define MAY_CHECK(m) (ticket[m] == TAKEN || !RULE(checks_are_new) && IS_TO_COME(m) && ticket[m] < TAKEN)
#define IS_HEARD(m) (ticket[m] == HEARD && (to[m] == reign[m] || !RULE(mark_is_of_own_term)))
/* Followers of a view that has ended may never have been fenced. */
#define IS_UNFENCED(r) (NEWEST(r) || view[(r) + 1] != view[r])
/* A later owner's clock may be behind. */
#define IS_DUE_AT(r) (is_due && (r == 0 || RULE(due_key_is_an_edit)))

#define MEMBER(m) \
    :: d_step { have[m] < length[reign[m]] && (NEWEST(reign[m]) || !IS_IN(m, reign[m] + 1) || \
                view[reign[m] + 1] == view[reign[m]] || have[m] + 1 < opened[reign[m] + 1]) -> \
        have[m]++; if :: IS_LOOSE(reign[m], have[m]) -> applied[m] = have[m]; unsure[m] = have[m] :: else fi } \
    :: d_step { applied[m] < settled[reign[m]] && applied[m] < have[m] -> applied[m]++ } \
    :: d_step { !NEWEST(reign[m]) && IS_IN(m, reign[m] + 1) -> \
        reign[m]++; have[m] = opened[reign[m]]; \
        if :: view[reign[m]] != view[reign[m] - 1] -> applied[m] = have[m] - 1; unsure[m] = 0 :: else fi } \
    :: d_step { read[m] == IDLE && ITS_TURN(m) -> arrive(m) } \
    :: d_step { ticket[m] == UNASKED && (MAY_GO(m) || !RULE(ticket_is_new) && IS_TO_COME(m)) -> \
        ticket[m] = ASKED; to[m] = (RULE(mark_is_of_own_term) -> reign[m] : last); is_on_ticket[m] = MAY_GO(m) } \
    :: d_step { !RULE(ticket_is_new) && MAY_GO(m) && ticket[m] != UNASKED -> is_on_ticket[m] = 1 } \
    :: d_step { ticket[m] == ASKED -> \
        ticket[m] = TAKEN; due_by_mark[m] = IS_DUE_AT(to[m]); \
        after[m] = MAX(RULE(mark_needs_opening) * opened[to[m]], RULE(mark_needs_loose) * loose[to[m]]) } \
    :: d_step { MAY_CHECK(m) && (view[to[m]] == view[last] || !RULE(mark_needs_barrier)) -> view_ok[m] = 1 } \
    :: d_step { MAY_CHECK(m) && (IS_UNFENCED(to[m]) || !RULE(mark_needs_follower)) -> term_ok[m] = 1 } \
    :: d_step { ticket[m] == TAKEN && view_ok[m] && term_ok[m] && settled[to[m]] >= after[m] -> \
        ticket[m] = HEARD; mark[m] = (RULE(mark_is_settled) -> settled[to[m]] : length[to[m]]); after[m] = 0 } \
    :: d_step { IS_HEARD(m) && have[m] >= mark[m] -> applied[m] = MAX(applied[m], mark[m]) } \
    :: d_step { IS_HEARD(m) && is_on_ticket[m] && (applied[m] >= mark[m] || !RULE(member_catches_up)) && \
                (unsure[m] <= mark[m] || !RULE(member_shows_settled)) -> run_read(m) }

active proctype world() {
end:
    do
    OWNER(0) OWNER(1)
#if REIGNS > 2
    OWNER(2)
#endif
    CHANGES(0) CHANGES(1) CHANGES(2) CHANGES(3) CHANGES(4)
    MEMBER(0) MEMBER(1)
    :: d_step { EXPIRY && !is_due -> is_due = 1 }
#ifdef PIPELINE
    :: d_step { own == UNSENT && read[0] == IDLE -> own = ON_ITS_WAY; own_reign = reign[0] }
    :: d_step { own == ON_ITS_WAY && writes < WRITES && settled[own_reign] >= opened[own_reign] ->
        append(own_reign, 0); own = RUN; own_id = writes; own_at = length[own_reign] }
    :: d_step { own == RUN && !gave_up && settled[own_reign] >= own_at -> own = ANSWERED; tell(own_id) }
    :: d_step { own == ON_ITS_WAY || own == RUN -> gave_up = 1 }
    /* The session's next batch is answered, so the write can no longer run, and all that has run is settled. */
    :: d_step { gave_up && settled[last] == length[last] ->
        fenced = 1; if :: own == ON_ITS_WAY && own_reign == last -> own = BARRED :: else fi }
#endif
#ifdef REACH
    :: d_step { read[0] == DONE && read[1] == DONE && newest_told == WRITES && last > 0 -> CHECK(not_reached, false) }
#endif
    od
}
