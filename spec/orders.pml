/* A `force` that calls living servers gone, and the record of it that views carry.
 *
 * Unlike the other models, this one lets several epochs run at once. The roster is fixed, and view changes, recovery
 * and the two ends of learning are one step each. Any servers may recover at any time, and an order calls all the others
 * gone. A server that takes no steps is cut off. An order goes by the number of the epoch that it began.
 */
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef EPOCHS      /* times that the group is recovered */
#define EPOCHS 2
#endif
#ifndef LIES        /* orders that may be false. The servers that any other calls gone have lost their memory */
#define LIES 1
#endif
#include "common.h"

mtype = { gone_do_not_learn, gone_do_not_teach, gone_do_not_found, orders_are_inherited, shared_is_one_side };
bit gone_state_is_kept, forced_state_is_kept, truth_stops_nothing;

#define ALL (EPOCHS + 1)
/* For each order behind a view, those whom it called gone and who have not been admitted since. */
typedef Record { byte orders; byte gone[ALL] };
Record records[SERVERS + ALL];      /* of the newest view that each server knows, and then of each epoch's newest view */
#define OF_EPOCH(e) SERVERS + e
byte members[ALL], stay[ALL];       /* of that view, and those of them that still are members */
byte epochs, lies;
#define IS_LIVE(e) (members[e] && MAJORITY(stay[e], members[e]))

byte state[SERVERS];                /* the epoch that its state is from, or NONE */
byte learning[SERVERS];             /* the epoch that it is learning from, or NONE */

/* Only the properties read these. */
byte follows[ALL];                  /* the orders that an epoch's state has come through */
byte left_by[SERVERS];              /* the orders that called it gone while it had a state, since its last restart */
byte yielded;                       /* have agreed to give up their state, which the properties then no longer protect */
#define FOLLOWS(server) (state[server] == NONE -> 0 : follows[state[server]])

byte e, set, is_lie;                /* scratch */
hidden byte i, j, o, best, odds;
inline tidy() { e = 0; set = 0; is_lie = 0 }

inline copy(to, from) {
    records[to].orders = records[from].orders;
    for (o : 0 .. EPOCHS) { records[to].gone[o] = records[from].gone[o] }
}

inline give_up(server) {
    learning[server] = NONE;
    for (o : 0 .. EPOCHS) { REMOVE(server, stay[o]) }
}

inline restart(server) {
    give_up(server);
    state[server] = NONE; left_by[server] = 0; records[server].orders = 0; REMOVE(server, yielded);
    for (o : 0 .. EPOCHS) { records[server].gone[o] = 0 }
}

/* Sets `odds` if an order behind one view, and not behind the other, called any of these servers gone. */
inline weigh(rule, one, other, servers) {
    for (o : 0 .. EPOCHS) {
        odds = odds || RULE(rule) && records[one].gone[o] & servers &&
                       !(IN(o, records[other].orders) && RULE(shared_is_one_side))
    }
}

/* The state of `server` gives way to one that has come through `orders`, and is at `holders`. */
inline check_overwriting(server, orders, holders) {
    CHECK(gone_state_is_kept, !(left_by[server] & orders & ~FOLLOWS(server)));
    for (j : 0 .. SERVERS - 1) {
        CHECK(forced_state_is_kept, IN(server, yielded) || !IN(j, holders) || !(left_by[j] & FOLLOWS(server) & ~orders))
    }
}

inline begin_to_learn() {
    odds = false;
    if
    :: state[me] != NONE && state[me] != e ->
        weigh(gone_do_not_learn, OF_EPOCH(e), me, 1 << me);
        weigh(gone_do_not_teach, me, OF_EPOCH(e), members[e])
    :: else
    fi;
    CHECK(truth_stops_nothing, lies || !odds);
    if
    :: !odds -> check_overwriting(me, follows[e], stay[e]); give_up(me); learning[me] = e; ADD(me, yielded); copy(me, OF_EPOCH(e))
    :: else
    fi
}

inline take_the_snapshot() { state[me] = learning[me]; REMOVE(me, yielded) }

/* The next view of epoch `e` keeps the members in `set`, and admits the learners in it that have the state. */
inline change_view() {
    for (i : 0 .. SERVERS - 1) {
        set = set & ~(IN(i, stay[e]) || learning[i] == e && state[i] == e -> 0 : BIT(i))
    }
    if
    :: MAJORITY(set & stay[e], members[e]) ->
        members[e] = set; stay[e] = set;
        for (o : 0 .. EPOCHS) {
            records[OF_EPOCH(e)].gone[o] = records[OF_EPOCH(e)].gone[o] & ~set
        }
        for (i : 0 .. SERVERS - 1) {
            if
            :: IN(i, set) -> learning[i] = NONE; copy(i, OF_EPOCH(e))
            :: else
            fi
        }
    :: else
    fi
}

/* A name stays only if every participant that knows the order still has it, and its server does not take part. */
inline inherit() {
    for (i : 0 .. SERVERS - 1) {
        for (o : 0 .. EPOCHS) {
            if
            :: IN(i, set) && IN(o, records[i].orders) && RULE(orders_are_inherited) ->
                records[OF_EPOCH(e)].gone[o] = records[i].gone[o] & ~set &
                    (IN(o, records[OF_EPOCH(e)].orders) -> records[OF_EPOCH(e)].gone[o] : EVERYONE);
                ADD(o, records[OF_EPOCH(e)].orders)
            :: else
            fi
        }
    }
}

inline call_the_others_gone() {
    records[OF_EPOCH(e)].gone[e] = EVERYONE & ~set; ADD(e, records[OF_EPOCH(e)].orders); ADD(e, follows[e]);
    lies = lies + is_lie;
    for (i : 0 .. SERVERS - 1) {
        if
        :: !IN(i, set) && !is_lie -> restart(i)
        :: !IN(i, set) && is_lie && state[i] != NONE -> ADD(e, left_by[i])
        :: else
        fi
    }
}

/* The servers in `set` recover. The founder must have a state of the highest epoch among them. */
inline form_anew() {
    odds = false; best = true;
    for (i : 0 .. SERVERS - 1) {
        best = best && (!IN(i, set) || state[i] == NONE || state[me] != NONE && state[me] >= state[i]);
        for (j : 0 .. SERVERS - 1) {
            if
            :: IN(i, set) && IN(j, set) && state[i] != NONE && state[j] != NONE && state[i] != state[j] ->
                weigh(gone_do_not_found, i, j, 1 << j)
            :: else
            fi
        }
    }
    CHECK(truth_stops_nothing, lies || !odds);
    if
    :: best && !odds ->
        epochs++; e = epochs; follows[e] = FOLLOWS(me);
        for (i : 0 .. SERVERS - 1) {
            if
            :: IN(i, set) -> check_overwriting(i, follows[e], 1 << me); give_up(i)
            :: else
            fi
        }
        inherit();
        if
        :: set != EVERYONE -> call_the_others_gone()
        :: else
        fi;
        members[e] = BIT(me); stay[e] = BIT(me); state[me] = e; REMOVE(me, yielded); copy(me, OF_EPOCH(e))
    :: else
    fi
}

bool started;

active [SERVERS] proctype Server() provided (started) {
end:
    do
    :: d_step { restart(me); skip }
    :: d_step { give_up(me); skip }
    :: d_step { learning[me] != NONE && IS_LIVE(learning[me]) -> take_the_snapshot(); tidy() }
    :: atomic {
        select(e : 0 .. epochs);
        skip; d_step {
            if
            :: IS_LIVE(e) && !IN(me, stay[e]) -> begin_to_learn()
            :: else
            fi;
            tidy() } }
    :: atomic {
        state[me] != NONE && IN(me, stay[state[me]]) -> e = state[me];
        choose(set, EVERYONE & ~BIT(me));
        skip; d_step { ADD(me, set); change_view(); tidy() } }
    :: atomic {
        epochs < EPOCHS ->
        choose(set, EVERYONE & ~BIT(me));
        if
        :: lies < LIES -> is_lie = 1
        :: skip
        fi;
        skip; d_step { ADD(me, set); form_anew(); tidy() } }
    od
}

init {
    atomic {
        for (e : 0 .. SERVERS - 1) { learning[e] = NONE }
        members[0] = EVERYONE; stay[0] = EVERYONE;
        tidy();
        started = true
    }
}
