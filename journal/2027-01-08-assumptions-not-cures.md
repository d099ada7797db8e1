# Four known issues that are assumptions

**The problem.** Four entries among the known issues were said to have no cure. Before they became [assumptions](../docs/promises.md#what-they-assume), a model that had not written those arguments checked each one.
The test was the same for all: is there a run in which the assumption holds and the group must go on, and which looks the same to every server that acts? None of the four is fixed, and their tests still fail as expected.

## A false `force`, where one side ends before the two meet

**The argument holds.** If the forced side is erased, the other has seen only a partition, through which it must keep selling. If the unforced side is erased, the forced one has seen only a true order, and has already said that data may have been lost.
So the silent case is the first. A record of each order at other servers of the fleet would narrow it, but those can be on the erased side too.

## Restored images after a move

**The argument holds, and the proposed wording did not.** It was: "at least one server that approved its latest move still has that on its disk, or has an empty disk".

- *Latest* is wrong. After two moves, the approvers of the second all remember it, and the first roster never asks them. It must hold of each roster that the group has left.
- The known issue said that *all* the others must be restored. The model needs only one restore. c sleeps, and a and b admit d. b crashes before it notes that, d admits e, and a is restored. a, b and c then form a second primary (`--servers 5 --roster abc --no-log --old 1 --crashes 1`, 14 steps).
  The model gives fleet files no credit, so in the product b's file must also have been put back.
- An empty disk will not do for a durable group, whose rule 7 goes on beside one.

"No cure" is also a little strong. Waiting for the whole fleet would find the new roster whenever the restored files list it, but then one dead server among 600 holds up every such recovery, and files that predate the new servers still get through.
Refusing every recovery without witnesses closes it altogether, and makes two crashes in a group of three need an operator. So this is a choice of availability, and it is stated as an assumption.

## Clients that resend

**The argument holds for resends, and not quite for the test.** Nothing on the wire ties a copy to its original. But the test's own trigger, a `LOADING` that makes a library resend, could be removed by never saying `LOADING`.
That would cost every client a useful error, and resends after a timeout would remain. So the test records one instance of the assumption, and not an impossibility. An id in each command would be a cure only for clients that are changed to send one.

## Members that lie

**The argument holds for the class, and not for each test.** Signatures would stop a forged sender, and caps could stop made-up ids and an endless snapshot. None would stop a member from deleting every key in its own name, so none would let any promise cover a liar.
One record is of a server on no roster, so the assumption is about every server that the fleet admits, and not only members.

The fourth entry under stolen keys needed no lie. An honest founder may lack two of the largest messages of each sender, and to refuse them would leave the group with no primary. So promise 6 was wrong, and now allows that.
`a_founders_fetch_outgrows_a_small_budget` has the same steps as before, at two more sizes as well. It asserts the corrected bound, and also that the founder can take all that it may need.

## The two assumptions about saved files

[The model](2027-01-08-modelling-restarts.md) has a counterexample just outside each. Three things were added to the design's wording. A roster of one has no slack for an old disk. A disk that lies about a sync is an old disk.
And a virtual machine that is put back *with its memory* has not resumed as far as anyone can tell, so no slack covers it.
