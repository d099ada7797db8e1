# Making many groups cheap

**The problem.** A tester found that 400 empty groups on three servers took 20 s to restart, that a first start made 1,760 needless view changes, and that a reload failed requests.
The tester's causes were from reading. These are from `perf record -e cpu-clock`, with `bench/many-groups` or its forerunner.

## What grew with the square, or walked every group

| where | what | now |
| --- | --- | --- |
| The node's poll, `poll_action` and `Drained` | Looked at every group, and at every group's file | `node/agenda.rs` and `store/files.rs` have those that were touched or are due |
| Each join, and each change of a group's peers | Gathered the peers of all groups | `node/needs.rs` counts each kind of need |
| Rivals: `AnyRivals`, sightings, roll calls, the planner's vetoes, the router's directory | Tested each pair, and the first time parsed two `app` tables | `scope.rs` finds the few that may overlap. The test itself is unchanged, and still decides |
| `Files::kinds` | Read and sorted the whole directory, several times for each load, and every 5 s | `data_dir/names.rs` |
| The cache's turn, and the router's | Polled every member and every source, several times for each request | `run_queue.rs`, with a waker for each member |
| `Server::found` | Took the whole server's status every 20 ms, for each group that was being started | That group's alone |
| The library's state, moves and first logs | Searched by name, and copied every note at each change of one | Indexed, and `note_changes.rs` |
| `status`, readiness and surveys | Searched the list of groups for each group | It is sorted |

A scope is a prefix and a part, and not a prefix alone, because a thousand groups may divide one prefix by slot. Remembering each pair's verdict, as before, only makes the square's factor smaller.

## The square that was left

With the first five rows cured, 400 groups still took 13 s to restart on two crowded cores, and the profile was flat. Each group that waits repeats itself five to ten times a second.
Past some number that is all that the slowest server does, so its groups wait longer. Three things starved the work that would have ended it:

- **tokio's budget is for a task.** The cache's first few members spent it, and the rest were polled in vain, and evicted as lagging. A member now has its own 250 µs.
- **tokio takes a wake from another thread only every 31 tasks**, while any local one is ready. A connection with a backlog always is, so the slowest server loaded 20 logs a second. That is now every second task.
- **Inquiries ignored the number of groups.** They already slowed under load for a large roster. Now they do for many waiting groups too, and a poll takes 16 groups for their timers alone, after all that were touched.

## Each step by itself

One run each, on two cores of a machine with a load of 60 to 110, where one group's claim took 2 ms of CPU. So compare only neighbours, and only large differences. Seconds, with the CPU seconds of all three servers.

| build | groups | first start | view changes | after a kill | longest wait in a reload |
| --- | --- | --- | --- | --- | --- |
| before | 100 | 5.4 (6.3) | 48 | (6.3) | 0.9 |
| + the node, and rivals | 100 | 5.0 (5.4) | 26 | (4.4) | 0.4 |
| + the cache's turn, and the library's indexes | 100 | 4.8 (5.3) | 76 | 2.4 (4.0) | 0.4 |
| before | 400 | not whole in 150 | | | |
| + those, listings and `status` | 400 | 63 (100) | 1,920 | 13.1 (26) | 2.9 |
| + 16 timers in a poll, staggered probes, and notes by their changes | 400 | 51 (81) | 1,910 | 7.2 (14) | 1.1 |
| + `found`, and a member's own budget | 400 | 6.0 (8.7) | 0 | 12.5 (24) | 2.0 |
| + the driver yields when it is behind | 400 | 11.9 (16) | 1 | 24.9 (43) | 4.8 |
| + slower inquiries, and the disk's answers in turn | 400 | 7.8 (12) | 0 | 6.0 (11) | 1.4 |

At 100 groups, a claim took 15 ms of the servers' main threads before, 12 after the node's change, and 4 after the cache's, of which about half was the idle groups' own work.

**Wrong guesses.** I expected the rivals and the listings to be all. I then blamed the driver's own wake for starving the disk's answers, and curing that alone gained nothing, since connections wake themselves too.
Taking 16 timers at a time also hid the lateness that every timeout follows, until the backlog was recorded as such.

## Not done

- A quiet group still costs a probe every 900 ms, four looks at the clock a second, and about 3 MiB of disk. They now come a few at a time, and after a busy group's work.
- `/readyz`, `/metrics` and `/status` hold the node's lock for a whole status.
- The record of orders is still a list. After `init --absent` of a thousand groups, each question about rivals reads a thousand entries, though it parses none.
- A sidecar looks at all its channels at each change of a note.
