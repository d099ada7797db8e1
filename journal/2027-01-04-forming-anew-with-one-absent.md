# A group does not form anew while a roster server is absent

**The problem.** When a majority of a view dies, the group waits for its whole roster or for an operator. It stays down with
4 of 5 servers up, or 11 of 12. A view change never leaves fewer than two members, so it seemed that one absent server could not
be a primary, and that the others might form anew without it. The condition for adopting this was that every promise still holds.

Each option is a value of `ABSENT` in [spec/forming.pml](../spec/forming.pml), with its searches in `spec/checks.txt`.
The stories are the shortest that we know, not Spin's own.

**1. All but one of the roster answer** (`plain`). *Two primaries*, with three servers. A founder's first view has one member.
a founds an epoch and is cut off before anyone joins it. b and c form anew without it, and a is still a primary.

**2. And a first view has two members** (`paired`): the founder, and a server that confirmed it. This closes that hole, but the half
rule opens another. The view is {a,b}, a is cut off, and b restarts. b, c and d form anew, and run as {c,d}. Now a reaches b. It is half of
the last view that either knows, and accepted no successor, so it founds an epoch that says "nothing lost". With four servers that is
*two primaries*. With three, b must be in the second epoch, which ends it, and only *"nothing lost" is false*. Today this cannot happen, because
every way of forming anew makes each possible witness confirm.

**3. And a witness is believed only if there is a second one** (`cautious`). One primary, and "nothing lost" is true (3 servers,
3,798,156 states). But it *does not start from the most advanced state that survives*. a and b restart while c is paused
with all the data; a and b found an empty epoch, and c later discards its state to join. No rule can mend that, since the servers that
answer cannot tell a paused c from a dead one. It also has a price: a view of two could never again say "nothing lost" after one of them
restarts, so the cache would halt where today it carries on.

**4. The half rule needs only a majority of the last view to answer** (`witnessed`), where today it needs all of it. The witnesses
must still be half of that view, and every one must have confirmed no other founder. Every property holds (4 servers, 2,693,760 states, with no view change;
not searched further). But it applies only when half of the view survived and yet the view has no majority. That means exactly half of an even view of four or more.
It does nothing for three of five restarting, which was the question.

**5. Let a disk forbid the half rule**, by recording whom a server confirmed. Not modelled. One primary would then rest on a disk with no
roster edit involved, and it does not answer the objection to option 3.

**Chosen: none.** Options 1 to 3 each break a promise, and 4 is a new rule for a rare case. The operator's `force` remains the way to say
that the absent server is dead and its state is given up, which is exactly the fact that the others cannot find out.

**What we guessed wrong.** We expected the half rule to be the obstacle. It is one, but it can be repaired; the absent server's state cannot.
And the first search of option 3 reported two primaries wrongly. The model took the epoch founded last to be the live one, and a pair whose second member
had already moved on was founded last and could never run. The model now skips such a founding.
