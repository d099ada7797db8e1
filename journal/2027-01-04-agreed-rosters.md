# The roster and settings are part of the decided view

**The problem.** Kills, pauses and cuts could not break a promise from outside, but editing the fleet file could. One reload sold 21 of 40 seats again, another destroyed
a group's data, and servers with different `delivery` hung each other. Each server read the roster from its own file, and nobody agreed on it. The promises carried an
assumption that one reload violates, and [the guard in `reload`](reloading-rosters.md) did not cover a server that was started with the wrong file.

## Where the roster lives

- *Guard each case in `reload`.* This is what we had. It cannot see a restart, a library caller or a file that is copied late.
- *Send the roster as a message, as Raft does with a log entry.* Not built. Messages are not totally ordered here, and forming anew needs the roster when there is no log.
- **Put it in the view.** Chosen (fed3b62). A view change is already one consensus decision, and each successor already keeps a majority of its predecessor. That
  is the overlap that Raft gets from joint consensus, so no second mechanism was needed. A file now says only what its server wants.

## Who may change it

- *Any one server's file.* Then a stale file undoes an edit.
- *Every member's file.* Then a member that is to be removed can refuse to go.
- **A majority, and every member that is to stay, and at least two.** Chosen. A member that stayed on with another file would ask for the way back.
  Two are needed because a founder is alone in its first view, and is a majority of it.

A server enters the roster only in the view that admits it, so a misspelt name costs nothing. We first let the last step to one server put a member off its own view's roster. A review broke that, and the step is
now a new epoch. It costs the application about 13 ms of `Minority`.

## Which roster, after everybody has restarted

This was the hard part. If a, b and c hand a group to x, y and z, and then come back with old disks, they must not form it anew. But if they have only rebooted, they should.

| option | why not, or why |
| --- | --- |
| Sync the note at a majority before a change, and demand a majority of notes | Every promise would rest on disks, and a restored snapshot would still break it. Two of three servers that come back empty would need an operator, though the third has all the data. |
| Have an operator acknowledge each removal of a silent server | It turns the commonest edit, replacing a dead machine, into two commands, and the acknowledgement is itself kept on those disks. |
| Form anew only by [the half rule](../docs/protocol.md#recovery), and otherwise wait for `force` | It is safe with no assumption. But two reboots in a group of three would page somebody, and a habit of `force` is the greater danger. |
| **Let notes and files both say whom to wait for** | Chosen. A change leaves two independent records, and either one stops the old roster. |

What remains is that both records can be lost at once. The old servers then see exactly what they would see after a reboot, so no protocol can tell the difference. It is [the one assumption](../docs/promises.md#what-they-assume)
about rosters that is left. The simulator does nothing to avoid it, and reaches it in about one seed of 1,000. [The models](2027-01-04-modelling-reconfiguration.md) say where its edges are.

Notes do not only block forming anew. A majority of them also allows a roster that has wholly restarted to form anew, with "may have lost". Without that, every power cut would need an operator.

## What we guessed wrong

- We let a server adopt any newer note that it heard of. The Spin model checker found that a removed server's note could then create a second primary, so a server now takes a note only from a view that it is in, or from a live primary.
- We let `force` shrink the roster to the survivors. That is a change that no two files record, so `force` now leaves the roster alone.
- A view is held back until its note has been written or has failed. The first version refused a member's sends meanwhile, which only the outside check saw (93fa97f).
- The first version had 14 failures in 853 seeds, once the simulator's operator was let loose. Most were learners that nobody wanted any more, and that went on learning for ever (7e7bbcc).

## What an independent review of the simulator found

The simulator's operator had been lending files and wiping disks whenever that helped, and not only when `status` said to. That hid two waits that nothing explained. A lone member waited for a second server of its roster, and named only the new ones.
A server with the only state of an earlier identity was wanted by the new group, and said only that it needed admission. Both now say what they wait for. The excuse for a forgotten roster was armed in 5,795 seeds of 30,000, and is now tied to one epoch.

Under those stricter checks, at 9d0eeae, 20 of the seeds from 200,000 to 999,999 fail. Five were traced:

| seeds | cause |
| --- | --- |
| 274084, 621389 | The simulator restarts, with its disk, a server that its operator has named as gone for good. That breaks an assumption. |
| 536100 | A group was forced while a dead server that nobody named had a note of a roster of itself alone. That too seems to be the operator's mistake. |
| 212455 | The oracle missed a view that ended as it was installed, and so counted the state of a server that had been taken off the roster. |
| 664920 | **A weakness of the protocol.** A restored note of a forgotten epoch outranked the notes of a later epoch with a lower number. A forced founder therefore did not wait for a server of the later roster, which had the state. |

None of these is mended yet.
