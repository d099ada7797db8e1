# A faster durable group of three

## The problem

On a real disk a group took 90,000 claims a second, and one Redis with `appendfsync always` took 128,000. Durability added over 1 ms to the median. A frozen owner cost more than the yardstick's 250 ms.

## The roofline

| for one claim of 200 bytes | | allows, a second |
| --- | --- | --- |
| syncs | Whatever gathers shares one, which takes 0.3 to 0.6 ms | any rate |
| disk | 240 bytes at each of three members, twice since segments are first filled with zeros, at 1.2 GB/s | 800,000 |
| the owner's waits for memory | three for a lookup, at 200 to 490 ns, and a twelfth of a fresh page, at 2.8 to 17 µs in this virtual machine | 330,000 to 1,200,000 |

The owner's thread took 2.8 µs a request. So the disk was not the limit, and a profile showed why it seemed so: **checkpoints took 32% of all CPU time, and serving took 38%.**
One was written whenever the log reached 0.3 of the state, and in an on-sale every record *is* state. Each byte was written over four more times, and nothing was freed.

## What each change gained

"Busy" is three cores of a machine that others were using, in one run. "Quiet" is 32 cores, with under 0.2 s of waiting for the host, in two. Neither had link-time optimisation. Times are in ms.

| change | before | after | |
| --- | --- | --- | --- |
| The application says how large its state is, and only waste counts towards a checkpoint. With it, strings of up to 1 KiB share their key's allocation. Busy, 100,000 claims a second on disk: p50, p99 | 19.9, 111 | 6.1, 21.5 | kept |
| The second of those alone. Busy, 200,000 a second in memory | 5.9, 37 | 4.8, 40 | kept: one allocation for three, but within the noise |
| The owner parses and resolves a request once, and reads its clock for one in 16. Busy, as the first row | 6.1, 21.5 | 5.4, 20.1 | kept: those functions went from 8% of its samples to 4% |
| All three. Quiet, 160,000 claims a second on disk: p99 | 28, 31 | 11, 14 with the next row | |
| [Writing the log with `O_DIRECT`](2027-01-08-a-faster-group-direct-writes.patch). Quiet, p99 at 240,000 | 23, 17 | 11, 15 | **lost**: a restart with 1 GiB took 9.2 s and not 3.6, since the log was no longer cached. The median at 10,000 did not move |
| [One round at a time, which waits for the last one's connections](2027-01-08-a-faster-group-gathering.patch). Quiet, p50 at 10,000 on disk | 2.96, 2.82 | 2.70, 2.93 | **lost**: in memory 1.2 became 1.7, and at 240,000 the p99 nearly doubled. It saves a fifth of the CPU |
| One round at a time, with no wait. The same | 2.96, 2.82 | 3.19, 3.39 | **lost**, so small views keep four rounds and no gap |
| [Branches of the tree with their orders side by side](2027-01-08-a-faster-group-compact-branches.patch). Busy, ns for a `SET` among a million | 1,400 | 1,420 | **lost**: most commands were slower. I had counted cache lines, and the cost is probably pages |

The first change at first left 3.7 times the state on disk, since a long log was kept as spare segments while the next checkpoint's room was reserved. Spares are now deleted first.
The 9.2 s is also a warning: **every restart that has been timed found its files in the kernel's cache**, and after a real power cut three servers on this one disk would not.

## As it stands

A full release build on the quiet machine, with under 0.6 s of waiting for the host. [The manual](../docs/cache-performance.md) has the ceilings. These are the runs behind them, as thousands a second and the p99.

| | |
| --- | --- |
| claims on disk: the group | 240: 12.0. 277: 14.8. 320: 23.6 |
| one Redis | 120: 8.6. 138: 16.2. 160: 35.7 |
| etcd, and NATS | 18: 14.8. 24: 26.5. And 4.7: 9.9. 6.3: 17.4, where the search ended |
| half reads: the group, with files in memory | 350: 11.0, 15.2, 14.8. 450: 18.7. 519: 27.0. 600: 59.7 |
| with `durable = false` | 500: 18.3. 666: 409 |
| Redis with `WAIT` | 225: 4.6. 259: 6.4. 300: 63 |

That is 1.7 times Redis with `WAIT`, and the aim was twice. A third of the owner's time is now waiting for memory in the tree, and a tenth is page faults.

**The yardstick's judge missed three of its limits**, in its one run, during which the machine waited 41 s for its host and the faults ran four at a time. The p99 was 11.3 against 10 for a killed owner of five, and 20.3 and 20.5 against 20 at 200,000 claims and at 350,000. The three runs at 350,000 above came straight after it.

**Durability adds 1.5 ms to the median at 10,000 a second, and the limit is 1.**

| | p50 |
| --- | --- |
| `durable = false` | 0.87, 0.86, 0.94 |
| durable, with files in memory | 1.56 |
| one member's files on the disk | 2.06, 2.13, 2.22 |
| all three on it | 2.32, 2.43, 2.41 |

I had blamed the shared disk, which costs only 0.25. Half of the gap is there with no disk at all, which was seen too late to trace. The suspects are the two wake-ups of each append, and that a wave is answered only once it is synced.
On busy cores it was only 0.2 to 0.3 ms, with twice the context switches and 4.5 futex calls for each append. The runtime's pool gives appends to its idle threads in turn, so try keeping one thread while a log is busy.
Each such delay is paid about three times, since a request waits for its connection's last batch, a chunk for the last wave, and a record for the last append.
Several batches under way for one connection would save up to a quarter, by arithmetic. It was not built: a read behind a write would have to go into the ledger, and a fleet would send more frames.

## A frozen owner

It cost 357 ms in both of two runs, and a frozen follower 231. Only the owner sends, so its silence showed only in a forwarded request: 100 ms until a ping, 50 until that was overdue, and then the 200 of the timeout.
The ping now goes after 22 ms if the machine is not late, and the timeout counts from the ping. That gave 229 to 235. Counting from the request would have been simpler and wrong, since a follower of changes waits a second for its reply.

## Runaway scripts

Eight clients repeated `while true do end`, and another sent `SET`s, on busy cores.

| | its median and longest wait | runs that each of the eight got |
| --- | --- | --- |
| before | 509, 1,131 | 19 to 30 |
| After a long request, others that are not brief are undone and put off | 126, 169 | **0** to 28 |
| And the next turn is kept for the session that has waited longest | 41, 81 | 2 to 46 |

The owner's own clients still get most turns. The machine's load differed between the rows.

## Keyspace events and `NOLOOP`

`CONFIG SET notify-keyspace-events KEA` answered `OK`, and then only `del` and `expired` came. An edit cannot say whether `INCR` or `SET` made it, or for whom.
A marker among the edits would have changed every version, and older builds would refuse it. So a decision's header has optional *causes*, which replicas skip. A plain `SET` needs none, and others take about 11 bytes.
24,922 random events match Redis 8.8's. With `tracking-redir-broken`, that took Redis's own tests from 1,095 to 1,112 of 1,218, [by the same method](2027-01-08-the-cache-from-outside.md#rediss-own-tests).
Most tracking tests that still fail expect an invalidation before the reply to the next `PING`, or follow one that does.
