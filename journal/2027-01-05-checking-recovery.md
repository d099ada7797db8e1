# The outside check learns the smaller recovery

**The problem.** The check broke no judge of safety in 7,328 faults, while a routine `init` could sell a seat twice and one truthful `force` could make two primaries. No bout told those stories.
A review also found that a mistakenly forced group was exempt from three judges for a whole run, and that a failed seed had never been replayed. All of this was done from the documents and
the design, without sight of `crates/`. [The check's README](../check/README.md) lists each promise with its judge, and [every run is listed](outside-check.md).

## What a mistaken `force` excuses

- *End the group's record at the first such order.* Not built. The rest of the run would still go unjudged.
- *Excuse a span of time.* Not built. It would hide a forced server that sells while halted.
- **Excuse one epoch, for the servers that were named as gone, until 5 s after the heal.** Chosen. Nineteen doctored records in `test_doctored_rivals.py` must fail: the twelve for
  `new-epochs` and `barriers` were not judged at all before, and those for `halted-until-resumed` lie in the span that was left out, or at its edge.

The audit cannot be told of sides. It now sees the whole history for all but its three promises about epochs, and for those a copy without the one forced member.

## What was changed, because the promise had

| before | now | why |
| --- | --- | --- |
| An operated fleet was started by a bare `init`, with one server late | `init GROUP` must fail and start nothing. `init GROUP --absent SERVER` must succeed | `init` needs the whole roster unless the absent are named |
| Any `init` or `force` ended the time in which a blank group must wait | One that has to be refused does not | Stricter, and the new bouts need it |
| In `full_disks`, `reload` had to succeed | It must exit with 3. The views must still come to match the roster, and no request may fail | `reload` waits for the notes |
| After a blackout with empty disks, the operator ran the `init` that `status` printed | It runs `init GROUP` once `status` prints `force`. It must still succeed | `status` no longer prints `init` |
| The operator could use `force` only after a loss of disks | Also if the bout moved the group, and `status` says `holds_state` of a server that came or went | Such a group now waits on purpose |
| A founder needed the state of every client that lived | Except that of a server off the roster, after a `force` that came after the last view, with `may-have-lost` | The same. Without the order it still fails |

`slow-links` and `cache-keeps-going` are unchanged.

## The new bouts can fail

Each was played once on the servers of 20cf238, which had the faults.

| bout | at 20cf238 |
| --- | --- |
| `routine_init`, `illegible_note`, `old_on_loss` | Seats were sold twice: 28, 15 and 10 broken cases |
| `force_with_newcomers` | Two primaries, caught by `new-epochs`, `barriers`, `probes` and the audit |
| `power_loss_after_reload` | `reload` exited with 0, and the new roster then waited for `force` |
| `retired_state` | The only state was given up with no order |
| `file_names_the_dead`, `note_names_the_dead` | The group formed anew without waiting, as the old rules allowed |
| `lasting_wait`, `force_cache_group` | Held. They are guards |

## Seed 1215173969

`check/run crowded` is the short form as it was at 49045dc: eight fleets at once, and none of the new bouts. With that seed, each fleet's order of bouts was compared with a run of the old check, and is the same.
It differs only by the table above. A seed does not fix timing, and these runs shared their two cores with other work.

| check | servers | result |
| --- | --- | --- |
| as at 49045dc | 20cf238 | Held, in 144 s |
| `crowded` | 6dca192 | **Failed** `exit-codes` twice, for a mistake in the check |
| `crowded`, with that mended | bf91c6b | Held, in 170 s |

The mistake: a full disk did not stay full. A server that cannot write its note empties the outdated one. That freed a block, its second try succeeded, and `reload` was right to exit with 0.
A full disk now has no free inode either, and the judge is unchanged.

The seed's first failures did not come back. Three were findings 4, 7 and 9, since mended. The fourth was an overloading client that had not finished in 30 s. It now finished in 3.7, 10.4 and 6.7 s.
That spread fits the guess that it was short of CPU, but does not prove it.

## What it found

- **Open.** At dcec508, with seed 795962255, a member that was being retired was answered `NOGROUP` to a send, and then read one more view that listed it. That breaks `refusals`, and the audit agrees.
  It is [finding 6](2027-01-04-checking-the-operator.md#what-it-found) by another road. Nobody delivered the message. 87 more plays of that bout did not bring it back.
- In those, `reloads-take-effect` failed once. A member was evicted for lagging 135 ms after a truthful `reload`, with no fault in force, on two cores that other work shared.
  Starvation is the likely cause, and a needless eviction breaks no promise. The run stands as failed, and the judge is unchanged.
- `old_on_loss` sold seats twice on a build that had the new commands and not yet the whole of the new cache. It has held since 6dca192.
