# A dropped member returns from retained messages

## The problem

A pause of 600 ms kept a member with 1.8 GiB out for 8 s, and a group of three has no slack meanwhile. [An earlier attempt](rejoining.md) replayed what the member had missed, and was removed:
it applied in only 4 runs of 12. A member delivered its own sends at once, so a busy sender usually had some that nobody else had received. A cache's owner is always a busy sender.

## Keeping the member inside the cut

| option | verdict |
| --- | --- |
| Safe delivery | It worked in 9 runs of 9 in that attempt, but costs every receiver a second round trip. |
| Tell the application to undo what is outside the cut | `owners` could truncate its logs, but not an announcement that has been applied. Every application would have to get a rare event right. |
| **Deliver a member's own chunks only once they are committed** | Chosen. It needs no new event and no new frame. A sender hears of the commit before its send can be stable, and `owners` applies nothing sooner anyway. |

Only the last was built. Another sender's chunk is in the cut if that sender reported, so a member that is dropped alone is always inside. [The model](../spec/returns.pml) checks that, and fails without each of six rules.

## The rest of the design

- **A return is a learner whose snapshot is its own state.** It takes a new name, and from the feed's first item on it is an ordinary learner. So admission, recovery and the outcomes of its sends needed no new rule.
  What it kept as a member becomes a learner's tail. If its donor is lost after that, its next attempt takes a snapshot.
- **Its position was there already**, in what a dropped member keeps for a founder. It is what the application has taken, and not what was queued.
- **Every member retains**, where the earlier attempt chose one. Any of them can then be the donor. The trail shares its chunks with the feeds, and borrows half a window that only a flush needs, which makes 24 MiB by default.
  At 20 MB a second that covers a pause of 1.2 s.
- **The trail begins a view earlier if that is still at hand**, since a member that is paused inside a flush is kept for one view that it never installs.
- **Probation is a quarter as long.** The usual 200 ms after one failure would have used up most of the 300 ms that were asked for. It still doubles with each failure.
- **A durable member's log carries on.** A checkpoint would cost as much as the snapshot that was saved.

## Measured

`bench/quick-return --value-bytes 4096` on 32 quiet cores, in alternate runs, built without link-time optimisation. A cache group of three holds 1,077 MiB under TLS, and 75 clients write. Each server is paused for 600 ms in turn, the owner included.

| | ms until all three are in one view again | the vCPUs' wait for the host, s |
| --- | --- | --- |
| a998bdcd, by snapshot | 3,705, 3,635, 3,609; 3,721, 3,690, 4,139; 3,836, 3,857, 3,796 | 16.2; 5.5; 3.4 |
| f4eff145, which is also durable | 62, 61, 62; 63, 62, 61; 60, 63, 61 | 2.8; 10.8; 7.5 |

The waits are for whole runs, which also played `hot-400k`. Probation is 50 ms of each figure. In a trace on two cores, the member was ready 5 to 8 ms after it heard that it had been dropped.

## Wrong guesses

- The first model let a wedged member seal a chunk, and so found a lone member outside the cut.
- A return counted as a loaded snapshot at once. Seeds 34000555 and 34000696 then admitted a member whose application was still hung, since busy donors excuse a learner that lags. Loading a snapshot had been the only proof that an application works.
  It must now have acknowledged its exclusion.

## What is left

A member gets a snapshot if it has restarted, or if its application still had messages of an earlier view to take when it heard that it was dropped. A durable member could load its log and then return, which would spare the network, though not the time to load.
