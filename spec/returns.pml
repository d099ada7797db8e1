/* A dropped member returns from its own state and a donor's retained chunks, with no snapshot.
 *
 * Server 0 is dropped as view 0 ends, perhaps with others, and goes on sending, receiving and delivering until it hears of that.
 * Servers 0 to 2 each send one chunk in view 0, and each later view has one chunk, so a set of chunks is a mask.
 * A decision is one step, and so is the feed. From then on the server is an ordinary learner, which `chain` and `handover` cover.
 */
#ifndef SERVERS
#define SERVERS 5
#endif
#ifndef LATER_VIEWS
#define LATER_VIEWS 2
#endif
#include "common.h"

mtype = { inside_cut, position_is_taken, retained_has_unstable, retained_follows_views, retained_goes_whole, own_when_committed };
bit same_state, lone_member_returns;

#define SENDERS 3
#define OWN     0

byte held[SENDERS];                 /* for each chunk of view 0, the servers that hold it */
byte committed, stable, cut;
byte queued, taken;                 /* for server 0's application */
byte kept = EVERYONE, view;
byte state, retained;                  /* at the donor */
bit has_retained;

byte c, i, set;     /* scratch */
inline tidy() { c = 0; i = 0; set = 0 }

inline step(chunk) {
    if
    :: view == 0 || !IN(chunk, kept) -> ADD(chunk, held[chunk])     /* its sender seals it, unless wedged */
    :: held[chunk] != 0 -> select(i : 0 .. SERVERS - 1); ADD((view == 0 -> i : 0), held[chunk])
    :: view == 0 && MAJORITY(held[chunk], EVERYONE) -> ADD(chunk, committed)
    :: IN(0, held[chunk]) && (chunk != OWN || IN(chunk, committed) || !RULE(own_when_committed)) -> ADD(chunk, queued)
    :: IN(chunk, queued) -> ADD(chunk, taken)
    :: view == 0 && held[chunk] == EVERYONE && IN(chunk, taken) -> ADD(chunk, stable)
    :: else
    fi
}

inline drop() {
    choose_majority(kept, EVERYONE & ~BIT(0), EVERYONE);
    for (c : 0 .. SENDERS - 1) {
        cut = cut | ((held[c] & kept) != 0 -> BIT(c) : 0);
        /* Only whether it exists, and whether server 0 holds it, matter from here on. */
        held[c] = (held[c] != 0 -> held[c] & BIT(0) | BIT(c) : 0)
    }
    state = cut; view = 1; has_retained = 1;
    retained = (RULE(retained_has_unstable) -> cut & ~stable : cut & ~committed)
}

init {
end:
    do
    :: atomic { select(c : 0 .. SENDERS - 1); step(c); tidy() }
    :: atomic { view == 0 -> drop(); tidy() }
    :: d_step { /* the donor delivers the chunk of a later view, which then ends */
        0 < view && view <= LATER_VIEWS ->
        ADD(SENDERS + view, state);
        retained = retained | (view == 1 || RULE(retained_follows_views) -> BIT(SENDERS + view) : 0);
        view++ }
    :: d_step { /* the retained log outgrows its room */
        has_retained && retained != 0 ->
        has_retained = !RULE(retained_goes_whole); retained = retained & (retained - 1) }
    :: d_step { /* server 0 asks to return; if it is turned down, it gets a snapshot */
        has_retained ->
        set = (RULE(position_is_taken) -> taken : queued);
        if
        :: SUBSET(set, cut) || !RULE(inside_cut) -> CHECK(same_state, (taken | retained & ~set) == state)
        :: else -> CHECK(lone_member_returns, kept != (EVERYONE & ~BIT(0)))
        fi;
        tidy() }
    od
}
