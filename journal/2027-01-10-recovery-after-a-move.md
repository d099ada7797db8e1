# Recovery after a move

## The problem

[A tester](2027-01-10-testing-recover.md) found three ways to sell a seat twice, or lose a sale, by doing just what `status` and `recover` said after keys had moved. Each came from trusting a word about a group's keys that was not yet final, or no longer true.

## The cures

| Find | Options | Rule, and why |
| --- | --- | --- |
| An empty or old disk sought a group that had been merged, and `recover` started it. | Check in the command. Check the group's keys against the ledger. Have every server that has a record object. | **Only a group of the record takes an order.** The founder refused only a group with a tombstone, and an empty founder has no record at all. A command can miss that the fleet is managed, if an empty server answers 250 ms before the others. The ledger would have spared a group that an adoption has dropped, but that has files only on servers which the adoption said to erase. The objection is one of the start vetoes, so `status` no longer offers the order, and `init` meets it too. |
| `status` listed the keys to refill while a move was open. The group was then given one more piece, in the same epoch. | List them once the ledger has answered this epoch. Ask the group. List them once the ledger can no longer change. | **No list while the group has a plan, an audit is pending, or the directory is down.** The first would never list keys for a group that an operator has halted. A group that was forced from an old note does not know. `recover` waits up to 30 s for the list. |
| The record went back to before a merge. The merged group was not movable there, so it took `RESUME` before the audit. | Let a group that has resumed take an assignment. Refuse `RESUME` until the audit. | **No halted group resumes until the audit is recorded.** The first would erase confirmed sales more tidily. |

The third rule needed the audit to end in every fleet. It used to idle, unrecorded, in one that had never moved a key, so that special case is gone. The refusal also covers a group that the ledger has and the settings do not yet call movable, or there would be a gap of one edit after the audit.

One of the tester's leads is mended too, with a test of the mover and no script. A piece that nobody remembers goes to a group that has halted, before one that carries on.

## What it costs

- After an adoption short of its quorum, a halted cache waits for every other cache group to run or be removed, even if no key has ever moved. Nothing can show that none has. An adoption with a quorum costs nothing.
- A stopped group that such an adoption has dropped cannot be forced.
- A server whose copy lacks a new group, and cannot be updated, objects to forcing that group until the server is stopped.

## What is left

- A group with `carry_on` never halts. If it is forced from before its first move while the record has also gone back, it serves its old share and takes no assignment. This was only reasoned.
- If both groups of an open move lose data, the piece returns to the source, even one that carries on.
- No model or seed has any of the three rules. Each rests on its script.
