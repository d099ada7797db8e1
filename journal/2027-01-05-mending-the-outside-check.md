# Mending the outside check

These changes to [`check/`](../check/README.md) keep it true while the review's bugs are fixed, and stop it failing by chance. No limit, timing or seed of an existing bout was changed, except that the operator now asks `status` more often.

## Tests that changed

| what | before | now | what holds it |
| --- | --- | --- | --- |
| The life of a key, for the judges of seats and registers | 59 s of the monotonic clock. Keys expire by the wall clock, so a step of a minute was reported as 48 double sales (seed 1388766847) | The driver records each step of 1 ms or more. A key with an `EX` is judged until the wall clock may have advanced 59 s. With no step nothing differs, and counters are never excused | `test_doctored_clock.py`: a step that is too small, backwards, too early or too late excuses nothing |
| `expires-on-time`, and the dating of servers' logs | The same mistake | A hold may end early or late by exactly the steps that fell in its life | the same |
| `refusals` | A refusal for `minority` needed that event, unless the member had read its last view by then. But replies and events use two connections, and a killed server hands over nothing more (seed 1948673093) | The event is not needed if the driver had already killed the majority of the member's last view, it killed the member's server within a second, and the member read at most one more view | Seven doctored cases in `test_doctored.py`, one for each condition |
| The operator, for W7 | It gave `force` only after many disks were lost | It also does where [`losses.py`](../check/drive/losses.py) says that the evidence for a new epoch may be gone, `status` prints the command, and every application has joined. The probe `forced-view` then demands a view within 5 s of the order. A majority that restarts with its notes beside a survivor gets no order | `test_losses.py` |
| `power_loss_after_reload`, `full_disks` | Showed that notes were written by recovering unaided from a reboot | A reboot now waits for `force`, which would hide a missing note. So the probe `notes-are-written` looks at the disks, and the order may name nobody as gone | |
| `file_names_the_dead`, `restart_while_halted` | Recovered unaided from a reboot | Get that order | |
| The audit's `recovery`, in the group with two primaries | Counted 5 s from the discarding of one side | The other side may now wait for `force`, of which the auditor knows nothing. A miss that begins between the discarding and that order is left to `forced-view` | `test_doctored_rivals.py` |
| `retired_state` and `new-epochs`, for W11 | `force` could give up a retired server's state | Stricter: not if that server takes part in the plan. The bout corrects the stale file after the order, since the founder must now be retired again | the same |
| `answer_at` | Every group relied on the default, which was `committed` | Every file spells it out. Some groups answer at `stable`, and the short form's group that meets `stall` stays at `committed` | |

**Left alone.** `paths-evict-nobody` counts a flush that keeps everyone. That is deliberate, and has a doctored case. Its one failure (seed 1674618829) was never traced, so the judge has not been shown to be wrong. `slow-links` was [replaced later](2027-01-05-judges-and-chance.md).
The auditor's `refused-for-cause` has the same race as `refusals` had. It is not in this repository, and was not changed, but its verdict is [now given the same allowance](2027-01-05-judges-and-chance.md).

## Cold keys

Each cache buyer now also overwrites keys of its own once, and reads them about 1 s and 11 s later. `cold-keys-stay-written` judges them. A new fleet, `cache-joins`, restarts one server after another in a rush of such writes, while the likely donor is paused.
It adds about 30 s to the short form.

**It is a weak detector of W1.** On the code that had that bug it broke in 1 run on six cores (33 joins, seed 2535738198), and in none of 3 runs on two cores (87 joins). An earlier draft with fewer writers caught nothing in 7 runs (92 joins).
W1's own tests are what hold that fix.

## Runs

Each is `check/run short` on two cores of its own, with the audit. The first six had W7's fix applied before it had landed.

| at the commit | seed | verdict |
| --- | --- | --- |
| Let a leaver wait for as long as its sends are getting through | 340061820, 1987792626, 3725432626 | **all failed**: `forced-view`, 7 times. The new operator gave its order before the restarted clients had joined, and `force` rightly failed, since a server had changed. It now waits for them |
| Give the outside check cold keys | 3799718318, 1657114050 | held |
| the same | 1597481559 | **failed**: the audit's `recovery`, as above. The view came 1.4 s after the order, and 5.8 s after the discarding. Judged again with the change, the record holds |
| Keep strangers from displacing operators | 2413256876, 1521659864 | held |
| Keep the silent server of the queue's tests out of their fleet file | 2203293848 | held |
| Have the outside check demand that force keep a retired participant's state | 329464728, 373127797 | held |
| Wait for a retired server to drop its state before the test of force by the files kills its roster | 306741979 | held |
| the same | 1660528759 | **failed**: `slow-links`, for one slow link of the fleet `quiet`, in both of its groups. The path was relayed after 0.4 s and stayed so, and sends were quick for 4 s. Then they slowed, and the clients made only a third as many. Meanwhile a server waited 263 ms for a processor, a client was saturated, and the machine's load was over 80 on 32 cores. Starvation is the likely cause, and is not proved. **The failure stands** |

The full form has not been run with these changes.

## An independent review

A reviewer who wrote none of these changes read them all, and asked of each whether it passes anything that the old check failed.

| change | verdict |
| --- | --- |
| The wall clock's steps | As strict. The driver measures them, and the servers have no say. With no step the sums are the old ones, and a step moves a limit only by its own size |
| `_died_untold` | As strict, but for the race itself. Each condition is a fact of the driver's, so the refusal that it excuses was true. Such a send must still be delivered nowhere |
| `allow_for_the_order` | **Looser, and now mended.** It excused a miss however late the order came, so `status` could have withheld its advice for a minute. The driver now records each time that `status` gave none, and the miss stands if that was after the auditor's 5 s. An answer that waits for an application to join is not counted |
| `notes-are-written` | **Looser, and now mended.** Any note passed, even one of an earlier roster, which `force` can overrule. Each note must now name the whole new roster |
| `Losses.may_need_force` | As strict on safety, since every judge rules on what follows an order. "It starts empty" is believed only after a crash in a move or a repair, and if it were false then `new-epochs` would find a sidecar's better state. It is looser on availability by W7's cost, **and in one more case**, below |
| `retired_state`, `init` beside a silent cache server, cold keys | Stricter |
| `answer_at` | No judge changed. Some groups that met faults at `committed` now meet them at `stable` |

**What is still looser.** If several servers crash, one loses its note and half of the last view survives, the group should form anew by itself. If it wrongly waited instead, and `status` did not say that nothing is lost, it would get its order, and pass.
The driver does not know the last view. The simulator's operator does, and checks the cause of each wait against it. Also, the check no longer fails a server that wrongly reports, after a discarding, that its application has yet to join, if that ends within the minute.

A third reviewer read those two mendings, and found both stricter than before. `notes-are-written` still passes a stale note of a larger roster, since it does not look for retired names. All three have [since been tightened](2027-01-05-judges-and-chance.md).

**An attempt that failed.** The reviewer also tried to deny the order to any group whose majority no fault had been aimed at. That was wrong, since a mistaken `force` ends a majority that no fault has touched. It failed one run below, and was taken out.

These runs are of some fleets of the short form, with the audit, and with both mendings. All but the last had that attempt. The whole short form was left to CI.

| fleets | cores | seed | verdict |
| --- | --- | --- | --- |
| `operated`, `recovery`, and their caches | 6 | 3994556420 | held |
| those, `edits` and `cache-edits` | 2 | 3616636039 | held |
| `small`, `cache-small` | 2 | 3024232170 | held |
| `operated`, `recovery`, and their caches | 2 | 1651781983 | **failed**: `mends`, and so `rival-members-stop`. `status` printed the right `force`, which the attempt withheld |
| `operated`, with the attempt taken out | 6 | 1651781983 | held, through the same discarding |
