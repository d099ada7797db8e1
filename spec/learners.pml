/* Which learner founds the next epoch, when every member of a view has crashed.
 *
 * There is one view. Each sender sends one chunk, so a set of chunks is a mask. Learner l is fed by member l, and members
 * deliver the chunks in any order. A learner lets go of what its donor has told it is stable. A feed is in order, so a
 * learner is always as its donor was at some moment. The founder keeps what it has, and fetches what the others have kept.
 */
#ifndef SERVERS     /* members, each with a learner */
#define SERVERS 2
#endif
#ifndef SENDERS
#define SENDERS 3
#endif
#include "common.h"

mtype = { founder_covers_discards, no_discard_between_rounds };
bit survivor_keeps;

#define CHUNKS (BIT(SENDERS) - 1)

byte delivered[SERVERS], known_stable[SERVERS];     /* at each member */
byte held[SERVERS], discarded[SERVERS];             /* at each learner */
byte founder = NONE;

byte c, i, set;     /* scratch */
hidden byte gone, best;
inline tidy() { c = 0; i = 0; set = 0 }

#define BEYOND_REACH(l) (RULE(founder_covers_discards) -> COUNT(gone & ~held[l]) : 0)
#define RANK(l)         (8 * (SENDERS - BEYOND_REACH(l)) + COUNT(held[l]))

inline choose_founder() {
    gone = 0; best = 0;
    for (i : 0 .. SERVERS - 1) { gone = gone | discarded[i] }
    for (i : 0 .. SERVERS - 1) { best = (RANK(i) > RANK(best) -> i : best) }
    founder = best
}

active [SERVERS] proctype Member() {
end:
    do
    :: atomic { /* deliver */
        delivered[me] != CHUNKS -> select(c : 0 .. SENDERS - 1); ADD(c, delivered[me]); tidy() }
    :: atomic { /* hear that a chunk is stable */
        select(c : 0 .. SENDERS - 1);
        set = BIT(c);
        for (i : 0 .. SERVERS - 1) { set = set & delivered[i] }
        known_stable[me] = known_stable[me] | set;
        tidy() }
    :: d_step { /* feed the learner; if it lets go of more after the first round, it does not confirm */
        if
        :: known_stable[me] != discarded[me] && RULE(no_discard_between_rounds) -> founder = NONE
        :: else
        fi;
        held[me] = delivered[me]; discarded[me] = known_stable[me] }
    od
}

init {
end:
    do
    :: d_step { founder == NONE -> choose_founder(); tidy() }
    :: d_step { /* the second round, and the fetch */
        founder != NONE ->
        set = held[founder];
        for (i : 0 .. SERVERS - 1) { set = set | held[i] & ~discarded[i] }
        for (i : 0 .. SERVERS - 1) { CHECK(survivor_keeps, SUBSET(held[i], set)) }
        tidy() }
    od
}
