# An independent test of the cache's request path, total order, upgrades and dry runs

A tester (a model) that wrote none of the code judged optimised builds by their documents, on six cores. **The last check, of c3368db7, failed: a group that is not durable can [sell a seat twice as it halts](#a-seat-is-sold-twice-as-a-group-halts).**
[The patch beside this](2027-01-08-independent-test-3.patch) has its scripts, which are evidence and not fit to merge.

## What is promised, and what tested it

| promise | by | verdict |
| --- | --- | --- |
| The brief's six promises, and the rest of the shared list | the shared promise check | **broken** once in four runs, by an answer from the past. Its two other failures broke no promise |
| A connection's commands take effect in order and once, however deep its pipeline. Every error but `INDOUBT` had no effect | storm with pipes | held |
| Commands, scripts and transactions are linearizable and atomic, through kills, pauses, cuts and power cuts of all | storm with pipes | held |
| A request that is put off beside runaway scripts happens once, publishes once, and breaks no `WATCH` | `put_off` | held |
| Strings keep their values as they cross 1 KiB, and a log with no recent checkpoint brings back every key | storm with pipes, `disk` | held |
| A group's files take no more than the manual's table says | `disk` | **broken** once a state has shrunk. The table now allows it |
| One fault of a relay or an owner fails no request among 42 servers, and dead groups hold up no other | `relays`, `dead_groups` | held |
| With total order, whatever any member reads is a prefix of one order. So are replays, from a donor or a disk | storm with sidecars | held, but [a lone founder's replays can be lost](#the-other-failed-runs) |
| A confirmed send is never lost, a refused one is never read, and all who install a view have one state | storm with sidecars | held |
| A request is read at most once. A reply is that member's, to that request, and `CALL` lists the view by rank | storm with sidecars | held |
| The Python and Go clients share a group, apply a command once, never read the past, and never apply one that was `Unavailable` | storm with sidecars | held |
| A client's halt, and its end, outlast restarts. A client finds a sidecar whose machine has rebooted | `halt`, `vanish` | held. The second took 31 s |
| A fleet rolls forward and back with nothing lost. A format is taken up only by groups that all have it, and an old build then leaves the files alone | `roll`, `quiet_roll` | held |
| The changelog's steps upgrade a fleet of 0.1.0 | `first_release` | held |
| No group starts on another's keys, although only eight servers of a kind see the whole file | `vetoes`, `race` | held |

Not tested: any promise of speed, TLS with the new work, wrong clocks beyond the shared check's, durable views of over 12, a change of `order` under load, the Rust API, the status page and the packages.

## Finds

| find | state |
| --- | --- |
| A client that is paused once for about a second stays out for 10 s more, in 8 of 19 pauses. By reading, the rest of that pause counts as slowness since its eviction | Cured by c3368db7: all 29 were back within 0.3 s of the scene's end |
| After 140 MiB of keys were deleted down to 121 KB, the files still took 333 MiB 12 s later. The manual allows 65 | The manual was changed, and not the code |
| A halted Python or Go replica says to check the state, but refuses reads. Nothing can be put back before `resume` lets buyers in | Cured by 2fdcd870, and tried again in Python |
| The page on upgrades says that an old build with a new disk forwards to any group. For a group that keeps it out, it answers `LOADING` | Corrected |
| The sidecar's page lacks `REFUSED disk-full` | Open |
| Beside three clients with runaway scripts, a pipeline with two scripts of a few milliseconds waits for up to 8 s | Open. No limit is promised |
| With 26 servers on the six cores, four scripts of under 2 ms were refused as too long, since the limit is by the clock. Single pauses of 100 ms refuse none | Open. They had no effect |

## A seat is sold twice as a group halts

An owner decides a sale that reaches nobody, and is paused. The others evict it, sell the same seat, and then all crash. The owner wakes, founds an epoch that may have lost data, and halts.
But it also answers `OK` to its waiting buyer. That breaks the cache's first and seventh promises. The answer should be `INDOUBT`.

`sleeper` shows it in 6 tries of 6, on c3368db7 and on 200f0c4c alike. With a durable group the answer was `INDOUBT`, in 3 of 3. A durable group that is forced, or has lost disks, was not tried.
My first `sleeper` paused the owner before the claim came, and passed.

**Cured afterwards, by an author of the code.** The ledger gives no reply that is from before a loss, so `sleeper` gets `INDOUBT` in 6 tries of 6. Its test is `a_sale_that_outlives_a_loss_is_not_confirmed_after_it`.
The test that loads the sample snapshot had expected such a reply, and now expects none. Nobody independent has checked that change, and the promise check has not been repeated.
Dropping those replies at the loss was tried first. It changed the bytes of the sample, and would not have covered a state that was saved earlier.

By reading, the founder's replay of its own decision puts the replies in the ledger. The router sends the batch again in the new epoch, and `Ledger::fate` finds them before it looks at `covers_from`.
A record from before a possible loss should count as forgotten. That cure is untried.

## The other failed runs

| failure | cause |
| --- | --- |
| `one-primary` | The known objection: in a view of two, one member loaded what it had saved in that view, and resumed under a new name |
| `cut-after-cut` | A member that was cut off for 650 ms was evicted 70 ms after the heal, before the next cut. The check had already found the group whole, and blamed the next cut |
| storm's `total-order`, and the `lost` and `stable-unread` that follow from it | Every disk had failed. A lone durable founder read four replays, all of sends in doubt, and lost power before it had a second member. The next epoch lacked them, and said that nothing was lost. The promise of a new epoch excepts such a founder, and my judge does not. Without those four, the group's record has one order and every confirmed send. The promise of total order should name that exception |
| storm's `slow` | A group served after 5.25 s, on cores that were shared with CI and three other runs. It was not traced further |

## Can a veto be missed?

By reading, no. The cache's verdict rests on the file, the census and the fleet that its server runs. A server's kind has a digest of that fleet, with each group's share.
Every kind gets a judge, an order heeds every judge, and a judge that falls silent is itself a veto. With 26 servers, an order was refused when only the last of them, or the twenty-third, knew better.
In all 16 races of two `init`s each refused the other, so those never had a winner.

## The judges that were replaced

`resumed` is **as strict as the shared check's `one-primary`, but for the renaming that promise 4 allows**. If nobody restarts with a saved place, the two demand the same.
A renamed member counts only if it had a file at every start, and enough voted to meet every majority in two. Today's change only refuses more: a killed member's file no longer counts, unless the group is durable or the disk was put back.
It still does not ask which view a file is of, and takes a member whose client runs for a voter. It also believes a killed member whose client never read a view.

`resumed-views-lose-nothing` was widened today, for tied sends that a view which no client read has refused. It excuses none that was committed or stable, and only where a view's number was skipped. So it holds the same promise.

## The method

**storm** is [the last test's](2027-01-08-independent-test-2.md#the-method), with two more loads.

- **Pipes** are 50 to 80 more connections to each group, most of them at two servers. They write in bursts without waiting, with values of up to 300 KB. Each has its own counter and string, so every reply is known in advance. The runs do not show how many batches were under way.
- With **sidecars**, a member's state is a hash of all that it has read, and every position must have one hash everywhere. One group is kept by a mix of Python and Go clients, with timeouts from 3 ms.

## Every run

Two or three runs shared the cores, except for the shared check. By my mistake, all on 09922a25 ran beside CI.

| commit | run | scenes | answers | verdict |
| --- | --- | --- | --- | --- |
| 69a7aadd | the shared promise check, seed 118128876 | 192 faults | 2,766,143 | 114 held, 0 broken |
| 69a7aadd | sidecars, seed 1 | 27 | 148,098 sends | clean |
| 69a7aadd | pipes, seed 2 | 28 | 278,003 piped | clean |
| 69a7aadd | `roll`, `first_release`, `vetoes`, `race`, `put_off`, `disk`, `halt`, `vanish` | | | the finds above. The first `vanish` let the close through, and was rewritten |
| 56f919bf | pipes, seed 3: a group of 12 | 12 | 388,912 piped | clean, with the four refused scripts |
| 56f919bf | sidecars, seed 4: a group of 12 | 28 | 164,424 sends | clean |
| 56f919bf | sidecars, seed 6: a budget of 1 MiB, and old disks beside failing ones | 36 | 275,113 sends | clean, with one return of 10 s |
| 56f919bf | sidecars, seed 8: not durable | 54 | 404,227 sends | clean |
| 56f919bf | sidecars without total order, as a control | 1 | | fails, as it must. No control tries the pipes' judge |
| 56f919bf | paused clients only, twice | 19 | | clean, with eight returns of 9 to 14 s |
| 56f919bf | pipes, seed 5: mostly faults of the owner | 54 | 1,057,837 piped | clean |
| 56f919bf | `put_off`, `disk`, `race`, `paused_script` | | | the finds above |
| 1e5394ac | `relays`, `dead_groups`, `halt`, `roll`, `quiet_roll` | | | clean |
| 1e5394ac | sidecars, seed 10: each start draws one of two builds | 40 | 102,861 sends | clean, with one return of 15 s after a hung disk |
| 1e5394ac | pipes, seed 11: a budget of 1 MiB | 20 | 176,537 piped | clean |
| 1e5394ac | the shared promise check, seed 37749967 | 176 faults | 2,746,922 | 114 held, 0 broken |
| 09922a25 | the shared promise check, seed 861674918 | 167 faults | 2,540,324 | **failed** `cut-after-cut`: 112 held, 1 not seen |
| 09922a25 | sidecars, seed 12 | 12 | 29,849 sends | **failed** `total-order` |
| 09922a25 | pipes, seed 13 | 6 | 234,995 piped | **failed** `slow`. Its record was clean |
| 09922a25 | `vetoes`, `put_off`, `disk` | | | clean. `quiet_roll` was cut short by the run's time limit |
| c3368db7 | the shared promise check, seed 658914816, beside the next row | 177 faults | 4,500,123 | **failed** `expiry` (the answer from the past) and `one-primary`: 104 held, 1 not seen |
| c3368db7 | paused clients, `quiet_roll`, `first_release` | 29 | | clean |
| c3368db7, 200f0c4c | `sleeper` | | | **a seat is sold twice** |
