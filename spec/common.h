/* What the models share. Sets of servers, and of views, are bit masks. */

#define BIT(i)          (1 << (i))
#define IN(i, set)      (((set) >> (i)) & 1)
#define ADD(i, set)     set = (set) | BIT(i)
#define REMOVE(i, set)  set = (set) & ~BIT(i)
#define SUBSET(a, b)    (((a) & ~(b)) == 0)
#define COUNT(set)      (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set))
#define MAJORITY(some, all)  (2 * COUNT((some) & (all)) > COUNT(all))
#define EVERYONE        (BIT(SERVERS) - 1)
#define NONE            7
#define me              _pid

/* A model lists its rules as an mtype. -DWITHOUT=rule takes one away. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(rule) (WITHOUT != rule)

/* A property is a bit that stays 0, so that a failed assertion begins with its name. */
#define CHECK(property, holds) assert(property || (holds))

/* Picks any subset. Callers zero their scratch variables afterwards, or equal states would look different. */
inline choose(subset, from) {
    subset = from;
    do
    :: break
    :: subset != 0 -> subset = (subset - 1) & (from)
    od
}

/* Picks any subset that is a majority of `all`, as `from` itself must be. */
inline choose_majority(subset, from, all) {
    subset = from;
    do
    :: MAJORITY(subset, all) -> break
    :: subset != 0 -> subset = (subset - 1) & (from)
    :: else -> subset = from; break
    od
}
