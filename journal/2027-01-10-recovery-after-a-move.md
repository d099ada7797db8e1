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

## A second tester's finds

A tester of those cures sold seats twice in three more ways, within a quarter of an hour. The scripts are in `tests/bugs/managed`.

| Script | What happened | Rule, and why |
| --- | --- | --- |
| `recover-misses-that-the-fleet-is-managed` | Empty servers answered 250 ms before the rest, so `recover` took the fleet for a fixed one. It forced a source from its first file, with its whole share. The record had that group, so nobody objected. | **A server with a record objects to an order that was planned without one.** To wait longer for the other servers would only move the race. |
| `an-audit-overlooks-a-stopped-group` | The record went back to before a split, whose target was stopped. The audit gave its slots to the forced source, and the target then restarted. | **While the record is in doubt, nothing is forced beside a stopped group that the record lacks.** The command checks that, from the same answers as the operator's word. The audit could have waited instead, but it may end before that server has reported, and reports do not tell a group's members from servers that have left it. |
| `an-audit-gives-seats-to-a-group-that-carries-on` | The target of such a split had lost its disk. The only group that might have lost data held sessions, and served the seats empty. A first mend had only preferred a halted heir. With no heir, `backup` replaced the only file that had those seats. | **The piece of a group that halts goes to a halted group, or to none**, and `backup` compares a copy from before a group's first move with the record's pieces too. To give the piece back and halt the source is better, but a sure group takes no assignment, and that is a new rule for the model. So those keys are served nowhere, which is a known issue. The ledger notes them, so `status` fails and a backup of every group is refused. |

Reading found one more gap, which has no script. An owner with an empty disk gets the record only after some seconds, and until then would take `RESUME`. So `force` lends the record to every participant before it reports.

## A third tester's finds

[It](2027-01-10-testing-the-audit.md) sold seats twice in five more ways, each after an adoption by a bare majority.

| Script | Rule, and why |
| --- | --- |
| `an-audit-gives-seats-to-a-group-that-evicts`, `an-audit-gives-away-the-keys-of-a-cut-off-group` | **The piece of a group that halts has no heir at all.** Asking more of the heir cured only the first. It also showed that a group which awaits its pieces could be left out of the ledger, and so wait for ever. |
| `an-audit-takes-a-reused-prefix-from-its-new-group` | **An unsure group wins no slots of a prefix that a sure one serves.** Ranking sure words first did nothing, since pieces of two origins never compete. |
| `a-forced-source-carries-on-with-its-old-share` | **While the record is in doubt, no group that carries on is forced beside a running one that the record lacks.** To halt it would be better, but needs a new order. |
| `the-remedy-for-lost-keys-frees-sold-seats` | `status` prints no steps. The known issue has ones that this script now follows. |

[A fourth tester](2027-01-10-testing-the-last-cures.md) got past the narrower rule for groups that carry on in three ways, within ten minutes. So **none is forced while the record is in doubt or unaudited**. The operator sets it to halt, or removes it. At first I offered only removal, which a group that shares its slots refuses. Scripts that had forced one now do either, and the one about a reused prefix uses a group that halts.

That is eighteen ways in all, with four before this entry, and the rate has not fallen. So the audit should not be trusted, and the README says so. It was not taken out, because a fleet whose directory is gone would then have no way to be changed again. The next step is a model of the audit, or an adoption that halts every cache group and asks for a refill of all.

## What it costs

- After an adoption short of its quorum, a halted cache waits for every other cache group to run or be removed, even if no key has ever moved. Nothing can show that none has. An adoption with a quorum costs nothing.
- A stopped group that such an adoption has dropped cannot be forced.
- A server whose copy lacks a new group, and cannot be updated, objects to forcing that group until the server is stopped.

## What is left

- A reused prefix is noticed only if it is the same, and not if it is longer or shorter.
- The third tester's four leads, and the last rule, which nobody new has tested. The fourth's two finds about prefixes may have forms with a group that halts.
- If both groups of an open move lose data, the piece returns to the source, even one that carries on.
- An empty server that starts after the `force`, and becomes the owner before it has the record, could take `RESUME` for a group that was forced from before its first move.
- If every server with a record is silent and named in the order, nothing can tell that the fleet is managed.
- An audit sees no stopped group that the record lacks. Only `force` does, so a group that was already halted before the adoption is not protected.
- A piece that left a group which carries on, for one that the record has lost with all its disks, may go to another that carries on.
- A second audit, or a merge of their source, forgets the keys that have no group.
- No model or seed has any of these rules. Each rests on its script.
- A reader found two more, which were not staged. A reused prefix is looked for only against an unsure holder, and only if the new group is not halted. And `force` lends the record after its order and ignores a failure to, so a `RESUME` could come between.
