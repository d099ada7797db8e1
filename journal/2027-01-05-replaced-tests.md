# A review of the tests that were replaced

**The problem.** The smaller recovery, committed sends and the new routes changed behaviour on purpose, and many tests changed with them. A fault test may be replaced only if it was wrong
or is obsolete, and only by one as strict. So a reviewer who wrote none of the changes read what had been deleted or altered since 20cf238, and asked those two questions of each.
Where there was doubt, the old test was put back and run.

## Weaker than before, and left so

| change | verdict |
| --- | --- |
| A busy grid had to make every send stable in under 8 hops, just after a view change. It now has 12 on the rows, and 18 by the hubs, where every view begins | **The limit was moved, and the old one was not wrong.** The story measured 8.0 and 10.5 hops, so the old limit fails. It is a price of passes and hubs |
| A member 200 ms from everyone had to go within 5 s, just after every link had been that slow. The story was split in two, which dropped that order | The old story fails, since the slow links earn patience, as they are meant to. It is whole again: such a member goes ten minutes later, and one that is a second away goes at once |
| The cache's `layout.rs`: overlapping groups no longer halt when they meet or wait to open, and a server outside a group takes a bad SIGHUP | Obsolete with the polling, and the promises name the price. The new tests demand a veto of each such start, and that the seat stays sold. None shows a false `force` of a cache group onto other servers in `status` |
| After a wrong clock, the oracle lets an epoch that admits a loss start from the highest-numbered state | The models show that this is needed. It is wider than they ask: it does not wait for a lost note, and a pause that stops a clock turns it on too. It changes nothing while epochs are numbered in order |
| Mistake 34, an order used for another plan, is caught by a story, where seeds caught its forerunner | It follows from an operator that gives only true orders |
| A member may leave a minority if a majority ran within 2.5 times `evict_after`, and at most 500 ms. It was once `evict_after` | The same 500 ms at the default, and looser for shorter timeouts. It follows from learned patience |
| The search `SERVERS=3 DISKS=lossy EDITS=1 EPOCHS=3` was dropped | It had 26 million states in the old model. The reviewer's run of it did not finish in time. Three epochs on lossy disks are still searched for two particular edits, and for any under the assumption |

## Weaker without need, and restored

| change | what was done |
| --- | --- |
| The lab's mistake 6, old frames that end a minority, no longer applied | Once ported, it was **missed**. The false majority came 10 ms before the news of the member's exclusion, and the judge excused the last second before an exclusion. It no longer does. The mistake is caught, and `stale-majority` is unchanged and holds |
| `prompt` waited until no connection was full (9b0d6e9) | The same commit mended the protocol, and the wait is not needed. It is gone. 20,000 seeds pass, and 4,000 of 11 members, among them the one that it was added for, and 600 of 16 |
| The calm checks let servers start for 4 s, and did not count the views of that time | The wait makes the trouble meet less patient servers, which is stricter. Its views now count |
| Eleven searches were dropped or made smaller, among them most of those with five servers | They are back, with `NAMED=whole` for `REMEMBERED=1`, and with that and `ORDERS=truthful` for `FORCE=1`. All hold. The largest has 70 million states |
| Five stories of broken and slow links were deleted | Their verdicts were obsolete, since a path now evicts nobody, but their faults were not. Four stories in `paths.rs` play faults of those kinds, and allow no view change |
| 200 short cuts of one group became one cut each of 200 groups | That is stricter about a first cut, but lost what might build up. Both are there now |

## As strict, or stricter

| change | verdict |
| --- | --- |
| The outside check: what a mistaken `force` excuses | Stricter. It was a whole run, and is one epoch and one side |
| Its start with `init --absent`; refused orders that end no wait; `init` after `status` prints `force` | The commands changed. It also demands the new refusals |
| Its `full_disks` expects exit code 3 | Required. The views must still match the roster. A draw that moves nothing accepts any code |
| Its operator may `force` a moved group, and a retired server's state may be given up | Required, and narrow: it takes `holds_state` at a server that moved, an order, and *may have lost* |
| `slow-links` lets any view go around the link | Required, by the same measure of time. A new judge forbids the eviction, unless the kernel shows that the machine was starved |
| `frozen_peers` cuts for 80 ms, and not 200 | The same two fifths of the default timeout |
| `on-a-grid` became `over-rows`, in four heavier fleets | The same kinds, counts and share of faults, and turns too. Each member sends fewer and larger messages, and two large groups no longer share their servers |
| Some of a client's sends ask for `COMMITTED`, and their outcomes are implied | An implied outcome cannot be missing, but it is judged otherwise, and 85% of that path's sends still have their own |
| The oracle ignores the state at a server that has left | The old one was wrong. That state is gone, though a slow application has yet to hear so. A server that is only leaving still counts |
| The last roster comes from every note that was written | The old one was wrong. The excuse now goes by what the participants had, and covered 18 seeds of 20,000 |
| Promise 5's probes come only from servers that have joined | The old one could miss a roster of one. The deadline is the same, and a group that nobody has joined still fails |
| *Stable* goes by acknowledgements; a malformed frame fails at once; a calm bad path may cost no view | Stricter |
| Calm pauses last up to 150 ms, and not 200 | That is the promise, and three quarters of the timeout where it was two fifths |
| `prompt` allows 3 ms more | Passes are a millisecond apart. In return it runs in every surge, and only a flush excuses it, where any log event did |
| The lab's `deliver_ms` leaves out sends that were due while a fault held their sender (5fbbb53) | That is the format's definition, word for word. Only the latest fault is remembered, and only until its undo, so it errs towards counting a send |
| The lab's `committed_ms` | It runs from the schedule, leaves out what `all_sends_ms` does, and counts a send that is never committed as infinitely late |
| The lab's hold-ups; the limits in `bench/` | The hold-ups are as long as before. The limits are only tighter |
| Stories and unit tests of the tree, the planner, detours and the old verdict | Their code is gone. Going around a link, waking and stopping are still demanded, and the first now has a deadline |
| Stories of rosters and orders; the library's and the commands' `init`, `force` and `remove` | The commands changed. Each refusal is kept, and more are added. The story of one wrong file demands no second primary, the file's name, and recovery once it is corrected |
| The simulator's mistakes 17, 18, 28, 29 and 34 were replaced, and twelve more were altered | Each has a counterpart, and a run caught all seventeen. Two now also remove an assertion, so that the oracle has to catch them |
| The lab's mistakes 1 to 3 | They are the same mistakes in the new code. They apply, but were not run for this review |
| Searches that removed rules which no longer exist | Obsolete. The rules that replaced them have searches of their own |

## A second review

A second reviewer, who wrote none of the changes, asked the same two questions of the first reviewer's own changes, of the outside check's replacements, and of everything from 7c21e3e to ecafa40.
This review went by reading alone. Nothing was built or run.

### Weaker than before

| change | verdict |
| --- | --- |
| The short form's heavy fleet went from 3 MB a second back to 1.3 (e73dc4a) | **The load was lowered after `slow-links` failed under it**, and starvation is likely but not proved. It is the old load, but that used to make a grid, and at 1.5 MB no sender finds the traffic heavy. So the short form probably meets the rows only in a stall, and the `crowded` form too. The full form still demands them |
| Mistakes 11, 36, 41 and 88 must be caught by a story, and no longer by seeds (7ce3d9e) | **The old demand was not wrong, and no reason is recorded.** `mistakes/run` keeps stories for rules that no seed can count as broken. That may fit 41, since the operator's orders are true, but not the others. Seeds caught all four before, though rarely. Nothing shows that they still reach those states |
| The far member's story, made whole again (698ff9a) | Obsolete, since patience must grow after stalls. It is stricter than the two halves, and still weaker than the original: just after the slow links the member is a second away, not 200 ms |
| A commit is worth a frame only under safe delivery: the test waits 1 ms, and not 10 (a978ce5) | The old wait now meets the router's alarm at 8 ms. It is stricter about the frames that must come, but would miss a needless one that came a little later. A wait of 7 ms for that half would keep most of it |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The lab judges a minority up to its exclusion (8e7e244) | Stricter. The old judge excused a false majority in the last second. The deadline and the refusals still end at the exclusion, and a new test holds the difference |
| `a_full_queue_…` fills the queue again after a second (4adfdad) | Obsolete, since a busy sender's share now grows. Every assertion is kept, and memory is measured with a fuller window. A late grant could fail it, but not pass it |
| `last_view.rs` and the sidecar's retired member expect *in doubt* (df1f0f2) | The old ones were wrong. They demanded that a send wait for a hung application, against "every send gets an answer". No refusal may overtake a view, as before, and answers are now due at once |
| `slow-links` lets any view go around the link | Required. The measure is the one that large views had, and the eviction is now forbidden, unless the machine was starved. It has failed in the heavy fleets, and was rightly left as it is |
| `slow_link` watches for a second after the link heals | Stricter |
| `on-a-grid` became `over-rows`, and `change_shape` became `change_route` | Obsolete with the shared shape. The kinds, counts and share are the same, and turns are demanded too |
| Two `grid` fleets became four `heavy` ones | Needed to reach the rows. There are more bytes in fewer sends. Two large groups no longer share servers under heavy traffic, and the reason for that is gone, now that a logged turn names its group (52c5d72) |
| `frozen_peers` cuts for 80 ms | Required. A cut of 200 ms is now the whole timeout, so it would no longer stage the case. The freeze is as long as before |
| `in-order-once` lets no committed send be skipped | Stricter |
| The simulator writes a dropped group's last note (d4961cd) | The old driver was wrong: the library's `forget` takes the node's actions first. No check changed, and a story holds the case |
| A sender's patience is tested in round trips (a978ce5) | Obsolete with the rule that it tested. The range is narrower, 4 to 10 round trips for 1.5 to 5 waits, and the wait must also begin again on progress |
| `however_short_the_round_trip_…` sends once more (9e89e40) | Obsolete: a relay now rests after its third close pass, not its second (a2c0c3b). The bounds are the same |
| The cache's idle test stops two servers before it kills them (6d0dbcf) | The old one was wrong. A view of two between the kills rightly recovers with nothing lost, where the test expects a halt. The assertions are the same |
| `tests/lab.sh` forbids a view for one dead path (aae1e0f) | Required. The logs must show that the far end went around it. The cut is too short for the lab's deadlines, and its `stall_ms` has no limit, as before. The whole run now logs at `debug` |
| The simulator's operator discards a state only when `status` needs a choice (301d9cd) | Stricter. A diverged server that does not say so now gets no help |
| The model's `force` may take the roster in the files (5afd872) | It allows all that it did, and more. One search of 26 million states has not finished since, as `spec/README.md` says |
| `init` must name the file that forbids it (8de5362) | Stricter |
| Ten planted mistakes follow the code (11716f2, 301d9cd) | They are the same mistakes |

## A third review

A third reviewer, who wrote neither change, read two changes to the outside check beside the audit's reader, the drain and the judges that they touch, and then ran the short form with them.

| change | verdict |
| --- | --- |
| A short run plays more bouts until every group's servers have met a fault (c3cc484) | **Stricter.** The old check was wrong: the audit refuses a history in which no fault names a member, and that failed a run in which the servers had done nothing amiss. The first deck, its draws and every limit are unchanged, and the extra bouts are judged like the rest, so nothing is played again or thrown away. If 20 more still miss, the audit's refusal fails the run as before |
| A `SUBMIT` that awaits its ticket counts as outstanding (156e906) | **As strict.** The old client was wrong: it could report itself drained with a send on its way, and the run then ended before any server could have answered. Such a send now has the 30 s of the drain, like every other. If it gets no answer, both `drains` and `every-send-answered` fail. The load is the same, since that connection does one thing at a time, and nothing but the drain looks at the count while the ticket is awaited |

## A fourth review: the waves

A fourth reviewer, who wrote neither the waves nor their tests, read what had changed in the tests of spreading up to 11b1025, and ran the seed that the change to `prompt` was made for.

### `prompt` waited for connections to drain again (11b1025)

**Weaker, and taken back.** It is the change of 9b0d6e9, which the first review had taken back too. Seed 689745 does fail before it, and a full connection is the reason: an acknowledgement
waited behind chunks that were already stable. But the protocol had filled that connection itself. A member greets each beat until it is answered, the answer was behind a large frame, and each greeting had
every unacknowledged chunk sent again over the same connection. Chunks 128 to 136 of one stream went three times. The check was right, and the wait would have let such repeats go on for five seconds unseen.

Now only a neighbour's first greeting in a view has chunks sent again. After that a frame is lost only with a connection, which each end notices itself. The seed passes with the strict check, and a story
holds the case: to mend a broken thin connection took 259 ms, and takes 137, where the same messages take 128 with no break. The wait took effect in 2 of 818 probes, in seeds 0 to 2,999.

This does not prove that `prompt` can no longer fail so. Three frames of 256 KiB may still be on their way when their chunks arrive from another source, and a window of 4 KiB takes a quarter of a second over them.
No such seed is known, but the million have not been run again.

### The unit tests

| change | verdict |
| --- | --- |
| Every scene begins with a poll whose frames are thrown away | Needed in a large view, which turns to the hubs there. In a single row it hid needless frames, and must be empty again |
| The wait for a busy application is tested at a leaf and on the rows, and no longer at the root | Obsolete for a wave on its way down, which carries no acknowledgement. It left a hub's answer untested, and that has a test now |
| Those who are awaited are tested by the moment, and not after 25 ms | The boundary is sharper, but nothing held the 25 ms any more. A test in `timing.rs` does, and the moment must now survive a later poll |
| The relay's test no longer says who is written to, and looks at one stream's acknowledgements | The filter is needed, since all streams change route together. The recipients were dropped without need, and are back |
| The alarm's test makes another stream stable first | Needed, since an alarm now covers every unstable stream. Nothing tested that it does, and now something does |
| After a short stall the rows are kept for more than one patience, and not two | The fixed 100 ms is gone, but the rule is two patiences, and the test says so again |
| New: a sender on the rows keeps to them while it is stuck anywhere | **It could not fail, and its title was untrue.** It watched for 12 ms of a stay that lasts 16. Once everyone holds more, a sender that is stuck at a leaf goes back to the hubs. That does no harm. The test now holds both cases |
| The sender's calls, its patience, and heavy traffic | As strict, with more cases. Heavy traffic must now also be called for while it lasts |
| The duties of a leaf, a hub and a row | Obsolete. The tests of the waves take their place |
| Ticks are tested on the rows | Obsolete by the hubs, which have none. The bounds are the same |
| The story of a stuck application is unchanged | **It no longer caught mistake 60.** Its group has a long timeout, so a member that is no hub is now given 250 ms, and the story watched for 200. It watches for 600 |

### Mutants

Of the 266 mutants that compile in `mod.rs`, `passes.rs`, `router.rs`, `sources.rs`, `stall.rs` and `waves.rs`, 24 survived the unit tests of spreading, and new tests kill eight. They were listed by
cargo-mutants, and compiled into one binary to save time. These are left.

| survivors | why |
| --- | --- |
| Seven in `Router::handle_call` | They choose which line is logged. Stories count those lines |
| `<=` for `<` twice in `Router::poll`, `>=` for `>` in `Sources::handle_held`, and the moment at which `StallWatch::poll` puts off a stall | They change nothing, or one instant, or cost one more wake-up |
| The cap on the first round trip in `Passes::learn` | It only tunes the first few passes |
| Four in `Waves`: a parent's frame without chunks taken for a wave, an owed answer that does not go with the next wave (two), and which neighbours show that a wave has gone | They change how frames are batched. A hub's second pass, or its timer, still sends all that is due |

## A fifth review: owners of keys

A fifth reviewer, who wrote none of the product, read the tests that changed with [the owners of keys](2027-01-05-owners.md), and not the code that they test.

### Weaker than before

| change | verdict |
| --- | --- |
| `writes_in_doubt_hold_up_no_other_key` makes a read first (d0648be) | **Weaker, and the failure was the system's.** With the read taken out, it failed in 1 run of 12, four at a time on two cores. A server outside the group woke after the group had formed anew, and claims that *began after that* got `INDOUBT`, in a test that then took 11 s. The answer is safe, and the table of errors allows it, so the old test asked for a little more than is promised. But the group was healthy, a buyer sends no read first, and the read steers round the case. It is not mended. Either a server that has been stalled should confirm the term before it forwards a write, or the documents should state this cost. Since this review the test without the read is back, marked as ignored so that it can be run by hand, and `cache.md` names the fault |
| The check's `break_forwarding` (f962264) | The old one was obsolete, since nothing is forwarded at the client port. **The new one was weaker, and has been tightened.** It hits the groups' own links, so it can itself evict a bystander, and the judge then left the whole bout out. That excuse now needs the kernel's word that a server was starved. The bout watches for one second more, and a doctored record holds the rule. This change has had no second reader |
| The dead owner's write is tested only at stable (b3296f0) | As strict at stable, and rightly not demanded at committed. **But the default has no test in its place** with a slow survivor and a second crash, which is the story of an earlier quiet double sale. The interleavings in `owners/tests.rs` end with one view, and the outside check cannot slow a cache's application |
| `a_dead_path_to_an_owner_is_gone_around` (4da82ce, b991203) | Stricter for the outsider, whose path must now be named. **Its member no longer meets a dead path**, because the owner dials it. The check's `break_forwarding` has that case, but does not forbid the owner's eviction |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The check's full group (182e3a4) | Stricter. The old one contradicted the new exit code. Both the failure and the recovery are demanded, and the probe of the limit is unchanged |
| A killed server's last view is not taken for a blank one's (1e1ac80) | The old judge was wrong. The excuse covers only a client that began before that restart, and the driver ends it before its server starts, so it cannot have heard a blank server |
| The same test waits for its writes to start (f0f4a11) | The old test was wrong: a sleep of 200 ms did not ensure that there was anything to be in doubt about. The sleep and every assertion are kept |
| Four planted mistakes for two (e69aec2) | Obsolete with their code. The unconfirmed read keeps its 18 faults, and the other three are new. All four apply, but were not run for this review. That an untied decision is harmless rests on the argument alone |
| Reset, stale and silent links (4da82ce) | As strict. The assertions are the same, and the faults now hit the group's traffic too |
| The idle test counts connections to other groups (4da82ce, b991203) | As strict. Both ports are counted, and open files are still compared with those of a fleet of one group |
| Posing as a server, and holding one up at the client port (4da82ce, 77e6866) | Obsolete with `PEER`. A server that is full of clients must still take forwarded requests, and clients must not crowd out the operator |
| The test fleet's file is replaced in one step (3abe660) | The old harness was wrong. The outside check has a bout for a file that is cut short |
| The fourth reviewer's changes to the tests of spreading (8aa2939) | Stricter in each case. The one test that was replaced could not fail, and its successor demands both outcomes over a second |
