# Journal

One file for each key decision: the problem, the options with their numbers, and what was guessed wrong.
Each speaks of the code and the manual as they were then, so read [the protocol](../docs/protocol.md) for today's design. [What is next](2027-01-10-what-is-next.md) lists what is missing.

## Twenty decisions that shape the product

| Decision | What follows from it |
| --- | --- |
| [Each sender has its own stream of chunks](chunks-and-streams.md) | There is no leader and no single log, and a message costs almost nothing. |
| [Any member may begin a wave](2027-01-08-any-member-as-root.md) | Broadcasts are batched, and their root needs no election. |
| [Waves follow zones, and overlap](2027-01-09-waves-follow-zones.md) | No send waits for the round trip or the sync of the one before. |
| [Lossy paths get datagrams with parity](2027-01-10-datagrams-with-parity.md) | A lost packet costs no round trip. |
| [A send is committed, and then stable](2027-01-05-committed-sends.md) | A sender chooses whether one slow member may delay it. |
| [Total order is chunks of the sequencer's stream](2027-01-08-total-order.md) | It needs no agreement of its own, and is off by default. |
| [There is one timeout and one clock](2027-01-08-one-timeout.md) | Every wait follows one measure of load. |
| [A join always finishes](2027-01-08-joins-that-finish.md) | The slow work comes before the view change, and one rule slows the senders. |
| [The roster and settings are part of the view](2027-01-04-agreed-rosters.md) | A wrong fleet file can delay a group, but not split it. |
| [Recovery is one pure function](2027-01-05-smaller-recovery.md) | The servers and the operator's commands cannot disagree. |
| [A stopped member resumes as itself](2027-01-08-saving-and-resuming.md) | A restart is an ordinary view change. |
| [A durable member syncs before it speaks](2027-01-08-durable-groups.md) | A crash then leaves what a stop would have saved. |
| [A server's groups share one ring](2027-01-09-one-ring-for-a-server.md) | A commit is one write and one sync. |
| [A recorded order is irrevocable](2027-01-09-irrevocable-orders.md) | Servers that an operator passed over do not resume. |
| [One format number is raised by the fleet file](2027-01-08-formats.md) | An upgrade rolls, and can be rolled back. |
| [Each cache group has one owner](2027-01-08-one-owner.md) | Scripts and transactions are atomic, and the simulator runs the cache's own code. |
| [Any member answers what makes no edit](2027-01-10-marks.md) | A hot event is not limited to one core, and no clock is trusted. |
| [Connections take turns](2027-01-09-turns.md) | Overload is controlled by default. |
| [A directory group holds the fleet's description](2027-01-09-the-fleet-directory.md) | No file is copied, and no group waits for it. |
| [Keys move in pieces, by a handover](2027-01-10-moving-keys.md) | Groups split and merge while they sell. |

The other entries follow by topic, with later days mostly first. [patches/](patches) has designs that were built and not chosen, and [results/](results) has raw runs.

## Designs and checks since 0.4.0

- [Long checks after the third cures](2027-01-10-long-checks-after-the-third-cures.md)
- [Testing held confirmations, loans and scripts](2027-01-10-testing-held-confirmations-loans-and-scripts.md)
- [Testing first logs, known views and dropped groups](2027-01-10-testing-first-logs-and-known-views.md)
- [Testing the cures for clients](2027-01-10-testing-the-cures-for-clients.md)
- [Testing large requests, loaded scripts and pops that go back](2027-01-10-testing-large-requests-scripts-and-pops.md)
- [A third check of changed tests](2027-01-10-a-third-check-of-changed-tests.md)
- [Work for a crowd](2027-01-10-work-for-a-crowd.md)
- [Where the documents disagreed](2027-01-10-where-the-documents-disagreed.md)
- [The cache beside Redis, under faults](2027-01-10-the-cache-beside-redis-under-faults.md)
- [Testing the core under random faults](2027-01-10-testing-the-core-under-random-faults.md)
- [Testing crowds, loans and relays](2027-01-10-testing-crowds-loans-and-relays.md)
- [Playing the table of client settings](2027-01-10-playing-the-table-of-settings.md)
- [Servers outside a group know of its later views](2027-01-10-outsiders-know-of-later-views.md)
- [Large requests take turns (H605, H606, and work that is admitted too late)](2027-01-10-large-requests-take-turns.md)
- [A returning zone sends one server ahead](2027-01-10-a-zone-sends-one-server-ahead.md)
- [Do the promises hold on 1,000 machines?](2027-01-10-a-thousand-machines.md)
- [A managed fleet of 600](2027-01-10-a-managed-fleet-of-600.md)
- [The cures for lateness, in turn with 0.4.0](2027-01-10-lateness-in-turn.md)
- [200,000 seeds after the cures for lateness](2027-01-10-seeds-after-the-cures-for-lateness.md)
- [Testing the cures for lateness](2027-01-10-testing-the-cures-for-lateness.md)
- [Testing the `.roll` file, large moves and `force`](2027-01-10-testing-the-roll-file.md)
- [A gate that asks its neighbours](2027-01-10-a-gate-that-asks-its-neighbours.md)
- [A zone keeps its relays](2027-01-10-a-zone-keeps-its-relays.md)
- [Lateness on many machines](2027-01-10-lateness-on-many-machines.md)
- [Leaving a paused root](2027-01-10-leaving-a-paused-root.md)
- [One root behind a queue](2027-01-10-one-root-behind-a-queue.md)
- [One state of pressure](2027-01-10-one-state-of-pressure.md)
- [Parity and tests of loss under pressure](2027-01-10-parity-under-pressure.md)
- [The calm figure: a millisecond gained, and the targets missed](2027-01-10-the-calm-figure.md)
- [The stall of a power cut](2027-01-10-the-stall-of-a-power-cut.md)
- [Who is on the roll](2027-01-10-who-is-on-the-roll.md)
- [A plan for lateness](2027-01-10-a-plan-for-lateness.md)
- [A run of the lab that does not drain](2027-01-10-a-run-that-does-not-drain.md)
- [A saved file stands in for a lost record](2027-01-10-a-saved-file-stands-in-for-the-record.md)
- [A copy of one second, on slow disks too](2027-01-10-one-second-on-slow-disks.md)
- [One test of whether a change is done](2027-01-10-one-test-of-done.md)
- [One way to learn the record, and servers that refuse a stale plan](2027-01-10-one-way-to-learn-the-record.md)
- [A server proves the operator token before it is sent it](2027-01-10-proving-the-token.md)
- [Testing the roll call](2027-01-10-testing-the-roll-call.md)
- [Testing the operator's tools](2027-01-10-testing-the-operators-tools.md)
- [Tests that failed by chance](2027-01-10-tests-that-failed-by-chance.md)
- [Tests that were weakened after a failure](2027-01-10-tests-that-were-weakened.md)
- [The roll call replaces the audit](2027-01-10-the-roll-call.md)
- [What the first cures since 0.4.0 cost](2027-01-10-what-the-first-cures-cost.md)
- [What is built of 0.4.0, and what is next](2027-01-10-what-was-next-at-0.4.0.md)
- [Workers in the simulator](2027-01-10-workers-in-the-simulator.md)

## Broadcast and its speed

- [Where the main job's time goes](2027-01-10-where-the-time-goes.md)
- [The deployed figures](2027-01-10-the-deployed-figures.md)
- [A flush takes the way that waves go](2027-01-10-a-flush-takes-the-waves-way.md)
- [Where the slowest sends go, as deployed](2027-01-10-the-slowest-sends-as-deployed.md)
- [Cheaper waves: where the cycles go, and what was won back](2027-01-08-cheaper-waves.md)
- [The release's speed: a silent root, waves that overlap, and every final run](2027-01-08-the-releases-speed.md)
- [The slowest sends, and a view change in fewer rounds](2027-01-08-the-slowest-sends.md)
- [A view change, step by step, and a process that dies faster](2027-01-08-view-changes.md)
- [What a wake-up costs in the driver, and what the compiler can save](2027-01-08-wake-ups.md)
- [What a silent root left](2027-01-08-what-a-silent-root-left.md)
- [Hubs and rows](2027-01-05-hubs-and-rows.md)
- [Naps between passes](2027-01-05-naps.md)
- [Shares, and a learner that cannot keep up](2027-01-05-shares.md)
- [The first release's figures](2027-01-05-the-first-releases-figures.md)
- [Waves by the hubs](2027-01-05-waves.md)
- [The baseline](baseline.md)
- [Clock batches by acknowledgements, not by a fixed interval](batching.md)
- [The fleet's CPU: a limit that we chose to miss by more than we had to](fleet-cpu.md)
- [Take the waits out of a view change](flush-latency.md)
- [A grid for heavy traffic on slow machines](grid.md)
- [The library: one lock, lent events, and turns measured in time](library-hot-path.md)
- [Deliver on receipt by default, and offer safe delivery for each group](safe-delivery.md)
- [What is left in the tail, and why polling does not cure it](shortening-the-tail.md)
- [Direct sends up to nine members, and above that one tree clocked by waves](spreading.md)
- [A long `evict_after` shows up every wait for a timer](waiting-for-a-beat.md)

## Failure detection and links

- [Dead, lossy and starved](2027-01-10-dead-lossy-and-starved.md)
- [A member left a minority on the strength of old answers](2027-01-05-old-answers-after-a-suspension.md)
- [A failure detector with one question](2027-01-05-one-question.md)
- [200 ms, and more where it is earned](2027-01-05-patience.md)
- [A member that loses packets leaves once](2027-01-09-a-lossy-member.md)
- [IPv6, slow name servers and network shares](2027-01-10-names-and-shares.md)
- [Testing datagrams, IPv6 and names with two addresses](2027-01-10-testing-datagrams.md)
- [TCP's options on paths that lose packets](2027-01-09-tcp-options.md)
- [Testing the network: lossy members, zones and waves](2027-01-09-testing-the-network.md)
- [Going around a dead path](2027-01-05-relays.md)
- [One module for timeouts, and timers that are set on purpose](2027-01-05-timing.md)
- [Only a fresh answer ends a minority](2027-01-04-fresh-majority.md)
- [Naming two processes under one name](2027-01-04-namesakes.md)
- [A stall does not excuse a member's own lag](2027-01-04-stalled-members.md)
- [Bounding what a stuck application is handed](2027-01-04-stuck-applications.md)
- [Evict a paused member after half a second](evicting-early.md)
- [A few observers and an alert, not all-to-all heartbeats](heartbeats.md)
- [No retransmission in the link: frames die with their connection](links.md)
- [Patience that follows congestion](patience.md)

## Joining

- [A learner never gives up its state early](2027-01-08-a-learner-keeps-its-state.md)
- [A dropped member returns from retained messages](2027-01-08-quick-return.md)
- [One bad server no longer holds up a join or a new epoch](2027-01-04-hung-applications.md)
- [Spilling without the node's lock](2027-01-04-spilling-off-the-lock.md)
- [Admit a learner on its donor's word and a short shared history](joining.md)
- [An excluded member comes back by snapshot, however briefly it was out](rejoining.md)

## Rosters and recovery

- [Recovery after a move](2027-01-10-recovery-after-a-move.md)
- [What managed fleets and moves have shown](2027-01-10-what-managed-fleets-and-moves-show.md)
- [Testing `recover`, `force` and `RESUME` beside moves](2027-01-10-testing-recover.md)
- [Testing the last cures](2027-01-10-testing-the-last-cures.md)
- [Placement, replacement and recovery](2027-01-10-placement.md)
- [`recover` resumes nothing](2027-01-10-recover-resumes-nothing.md)
- [Testing placement and `recover`](2027-01-10-testing-placement.md)
- [One rule for the fleet's consent](2027-01-09-one-rule-for-consent.md)
- [Acceptors in every search](2027-01-09-acceptors-in-every-search.md)
- [Testing many groups](2027-01-09-testing-many-groups.md)
- [Testing orders and upgrades](2027-01-09-testing-orders-and-upgrades.md)
- [One ordering of founders](2027-01-09-one-ordering-of-founders.md)
- [Making many groups cheap](2027-01-09-many-groups.md)
- [A managed fleet: creating, removing, joining and retiring](2027-01-10-a-managed-fleet.md)
- [Retiring a server that still runs](2027-01-10-retiring-a-running-server.md)
- [Revoking a key by a list that the authority signs (S302)](2027-01-10-revoking-a-key.md)
- [Testing managed fleets](2027-01-10-testing-managed-fleets.md)
- [Four known issues that are assumptions](2027-01-08-assumptions-not-cures.md)
- [Refusing what cannot be known to be safe](2027-01-08-refusing-what-cannot-be-known.md)
- [Keeping committed sends when a group forms anew](2027-01-05-committed-through-forming-anew.md)
- [Two small faults: readiness with an old note, and `remove` without a sync](2027-01-05-small-faults-in-recovery.md)
- [A refusal that overtook a view](2027-01-05-the-last-view.md)
- [Views that are taken late, and a state that `force` threw away](2027-01-05-views-taken-late.md)
- [A group does not form anew while a roster server is absent](2027-01-04-forming-anew-with-one-absent.md)
- [A retired server still answers, and an old note blocks nothing](2027-01-04-retired-servers.md)
- [A group starts only when it is told to, and one order is good for one start](2027-01-04-starting-a-group.md)
- [Two primaries that meet both stop](2027-01-04-two-primaries.md)
- ["Nothing lost" must cover what a member may have answered from](nothing-lost.md)
- [A reload keeps a dropped server on the roster until it has left](reloading-rosters.md)

## Stops, disks and formats

- [What a commit costs, and where it waits](2027-01-10-what-a-commit-costs.md)
- [Checkpoints use what the disk has to spare](2027-01-09-checkpoints-share-the-disk.md)
- [The end of mixed fleets with 0.2.0](2027-01-09-the-end-of-mixed-fleets.md)
- [A copy of one second, several logs on one disk, and a start in many groups](2027-01-10-a-copy-of-one-second.md)
- [Stable waits for a majority of disks](2027-01-10-a-majority-of-disks.md)
- [Where a claim waits](2027-01-10-where-a-claim-waits.md)
- [Testing the ring](2027-01-09-testing-the-ring.md)
- [A faster durable group of three](2027-01-08-a-faster-group.md)
- [An old disk founded an epoch, and lost stable sends](2027-01-08-an-old-disk-as-witness.md)
- [Restarting a large group from a cold disk](2027-01-08-cold-restarts.md)
- [Driving a durable group's log](2027-01-08-driving-the-log.md)
- [What durability adds to a claim, and what a large hash adds to `HSET`](2027-01-08-one-sync-in-series.md)
- [Saving at a stop, below the protocol](2027-01-08-saving-at-a-stop.md)
- [The snapshots of the cache and of `owners` go to disk](2027-01-08-snapshots-on-disk.md)
- [The tagged codec is minicbor](2027-01-08-tagged-codec.md)
- [The log of a durable group](2027-01-08-the-log.md)
- [Two protocols under one version number](2027-01-05-one-version-for-two-protocols.md)

## The cache

- [Where a hot event's time goes](2027-01-10-where-a-hot-events-time-goes.md)
- [Moves under load, and a managed fleet of 6,000](2027-01-10-moves-under-load.md)
- [Import, export, and seeing who is hot](2027-01-10-moving-in-from-redis.md)
- [Testing import, export and the commands that watch clients](2027-01-10-testing-moving-in.md)
- [Waits behind other commands](2027-01-10-waits-behind-other-commands.md)
- [Tests of overload on a busy host](2027-01-10-overload-on-a-busy-host.md)
- [The cache's older figures](2027-01-10-the-caches-older-figures.md)
- [Fronts: a crowd's sockets and TLS on other threads](2027-01-10-fronts.md)
- [Testing fronts, large flushes and checkpoints](2027-01-10-testing-fronts.md)
- [Keys move: the mover, turning back, cuts, and the commands](2027-01-10-keys-move.md)
- [Streams, and commands that wait](2027-01-10-streams.md)
- [Testing streams, waiters, eviction and the Java library](2027-01-10-testing-streams.md)
- [Testing moves](2027-01-10-testing-moves.md)
- [A group of sessions can evict](2027-01-10-evicting-sessions.md)
- [Values just over 80 KiB](2027-01-10-values-just-over-80-kib.md)
- [The cache's last two leads](2027-01-09-the-caches-last-leads.md)
- [The leads from the cache's testers](2027-01-09-the-caches-leads.md)
- [Testing the cluster port, DUMP and RESTORE](2027-01-09-testing-the-cluster-port.md)
- [Testing turns](2027-01-09-testing-turns.md)
- [The cluster port, DUMP and RESTORE](2027-01-09-the-cluster-port.md)
- [The cache moves what is left in sparse pages](2027-01-10-memory-is-what-it-says.md)
- [The wholly absent fleet](2027-01-10-the-wholly-absent-fleet.md)
- [Named users](2027-01-10-users.md)
- [Testing users, compaction and pieces](2027-01-10-testing-users-and-pieces.md)
- [Testing reads at members](2027-01-10-testing-reads-at-members.md)
- [The reply cache knows its epochs by descent, and not by rank](2027-01-08-an-epochs-ancestors.md)
- [Backups of the cache](2027-01-08-backups.md)
- [An engine whose owner changes its data in place, and can take that back](2027-01-08-engine.md)
- [Every refill names its halt, and owners settle at stable](2027-01-08-every-refill-names-its-halt.md)
- [Three times the ceiling, and the cache's figures at the release](2027-01-08-overload.md)
- [Commands are parsed as Redis parses them](2027-01-08-parsing-as-redis-does.md)
- [Replies that need not be broadcast](2027-01-08-replies-stay-with-their-router.md)
- [Silent owners, slow frames, and stories that passed by luck](2027-01-08-silent-owners-and-slow-frames.md)
- [The fleet's peak with durable groups, and three ways in which overload outlasted its cause](2027-01-08-the-fleets-peak.md)
- [Keys expire by the group's time](2027-01-08-the-groups-time.md)
- [The cache's router](2027-01-08-the-router.md)
- [Holding a million keys, and giving them to a joiner](2027-01-05-a-million-keys.md)
- [The cache on 600 servers](2027-01-05-cache-on-600-servers.md)
- [Cache servers no longer poll each other](2027-01-05-cache-without-polling.md)
- [Taking a stalled owner's keys without a view change](2027-01-05-owners.md)
- [Refilling a halted group](2027-01-05-refilling.md)
- [A halted group is not ok](2027-01-04-application-state.md)
- [Each cache group has a share of the keys, and opens only if no other group holds any of them](2027-01-04-cache-shares.md)
- [The cache carries requests in batches](cache-batches.md)
- [The cache forwards, and a forwarded write outlives its owner](cache-forwarding.md)
- [Two misconfigured caches that sold a seat twice](cache-misconfigured.md)
- [The cache refuses stale commands, without parsing them](cache-shedding.md)

## Clients and operators

- [A Java library](2027-01-10-a-java-library.md)
- [When a Python or Go replica may trust its copy again](2027-01-09-replicas-in-doubt.md)
- [What a snapshot carries beside its JSON](2027-01-09-snapshot-patches.md)
- [The clients' and the cache's wrong answers](2027-01-09-the-clients-and-the-caches-wrong-answers.md)
- [Clients, calls, and traps in the library](2027-01-08-clients-and-calls.md)
- [No log reader or file holds up a running server](2027-01-08-nothing-blocks-a-server.md)
- [Nothing in deploy/ can stop a group's last copies](2027-01-08-rollouts.md)
- [Naming what hurts clients](2027-01-08-what-hurts-clients.md)
- [Clients that never read did harm another, on starved cores](2027-01-05-hoarders-harm-other-readers.md)
- [Orders as plans: `status`, `init`, `force` and `reload`](2027-01-05-orders-as-plans.md)
- [The client port: transactions, servers among clients, and plain text](2027-01-04-client-port.md)
- [What the operator's commands believe](2027-01-04-operator-commands.md)
- [Turning TLS on without losing data](2027-01-04-turning-tls-on.md)
- [Seeing a whole fleet when no server knows it](fleet-status.md)
- [The sidecar: carrying the promises to a Redis client](sidecar.md)
- [TLS between peers: names in URIs, a lobby, and a curve that we did not choose](tls.md)

## Many machines

- [The main job on 40 machines](2027-01-10-the-main-job-on-40-machines.md)
- [Six servers to a core, with a third of it spare](2027-01-10-a-third-of-a-core.md)
- [Should an owner pace itself by its members?](2027-01-10-pacing-by-the-members.md)
- [The cache's tail on 100 machines](2027-01-10-the-tail-on-100-machines.md)
- [A file of 6,000 servers](2027-01-08-a-file-of-6000.md)
- [Why a large fleet was slow to start](2027-01-08-slow-starts.md)
- [Senders keep a shared root while load slows its waves](2027-01-08-starved-waves.md)
- [Does a server cost the same in a fleet of 6,000?](2027-01-08-ten-tidewells.md)
- [Does the cache carry the peak on real disks and a real network?](2027-01-08-the-peak-on-100-machines.md)
- [Hubs, rows and the tick, on 40 small machines](2027-01-05-rows-on-small-machines.md)
- [The earlier design on many small machines](machines-with-trees.md)
- [What small machines taught](small-machines.md)

## Models and the simulator

- [Why seeds of the durable cache fail](2027-01-09-durable-cache-seeds.md)
- [What the cures cost, and which planted mistakes are still caught](2027-01-09-costs-and-planted-mistakes.md)
- [A million fresh seeds](2027-01-08-a-million-seeds.md)
- [Five planted mistakes that were no longer caught](2027-01-08-five-mistakes-uncaught.md)
- [Fresh seeds, after total order and the new waves](2027-01-08-fresh-seeds-3.md)
- [Modelling restarts, with moves, `force` and spent files](2027-01-08-modelling-restarts.md)
- [Simulating stops, saves and old files](2027-01-08-simulating-stops.md)
- [Twelve failing seeds, traced](2027-01-08-twelve-seeds-traced.md)
- [What the models found in the smaller rules for a new epoch](2027-01-05-modelling-smaller-recovery.md)
- [Assertions and unit tests for the flush](2027-01-05-mutants-of-the-flush.md)
- [Seeds of the new design](2027-01-05-seeds-of-the-new-design.md)
- [Simulating the smaller recovery](2027-01-05-simulating-smaller-recovery.md)
- [Reviewing and testing the new spreading](2027-01-05-testing-the-spreading.md)
- [What the models found in the design for agreed rosters](2027-01-04-modelling-reconfiguration.md)
- [A simulator that follows the protocol step by step](2027-01-04-sharper-simulator.md)
- [A fuzzer that finds nothing has to be tested too](fuzzing.md)
- [What the models found wrong with the protocol](model-counterexamples.md)
- [What the simulator found](simulator-findings.md)

## The lab and the outside check

- [Two tests of disks that failed now and then](2027-01-09-two-tests-of-disks-that-failed-rarely.md)
- [Checking from outside that a stop loses nothing](2027-01-08-checking-stops-from-outside.md)
- [Flaky tests](2027-01-08-flaky-tests.md)
- [The outside check gains listeners and durable caches](2027-01-09-checking-listeners-and-durable-caches.md)
- [Making the full outside check hold](2027-01-08-making-the-outside-check-hold.md)
- [The cache from outside: a faster on-sale, a checkout, and stock libraries](2027-01-08-the-cache-from-outside.md)
- [Checking committed sends and dead paths from outside](2027-01-05-checking-committed-and-paths.md)
- [The outside check learns the smaller recovery](2027-01-05-checking-recovery.md)
- [Judges that failed by chance, and judges that were too loose](2027-01-05-judges-and-chance.md)
- [Mending the outside check](2027-01-05-mending-the-outside-check.md)
- [The full check, after the review's fixes](2027-01-05-the-full-check-after-the-fixes.md)
- [Why the short check failed](2027-01-05-why-the-short-check-failed.md)
- [The certificate test raced with the server that it posed as](2027-01-04-certificate-test.md)
- [The outside check gains an operator](2027-01-04-checking-the-operator.md)
- [The lab catches an early "stable" on every run](2027-01-04-early-stable-in-the-lab.md)
- [The lab judges a minority throughout, and blocks an application's thread](2027-01-04-minorities-and-blocking-in-the-lab.md)
- [Making Porcupine notice a missing barrier](cache-checks-that-can-fail.md)
- [Every full run of the on-sale and of Porcupine, including those that went badly](cache-on-sale-runs.md)
- [How the lab keeps its numbers](lab-records.md)
- [The outside check](outside-check.md)

## Independent checks and reviews

- [Testing the cures for recovery and healing](2027-01-10-testing-recovery-and-healing.md)
- [Testing the cures for pops, mixed fleets and stock clients](2027-01-10-testing-pops-and-mixed-fleets.md)
- [Testing the audit](2027-01-10-testing-the-audit.md)
- [Testing the cures for recovery after a move](2027-01-10-testing-recovery-after-a-move.md)
- [Testing the cures for waits, import and export](2027-01-10-testing-waits-and-transfers.md)
- [Testing large durable groups, fronts and the rule for dead machines](2027-01-10-testing-waves.md)
- [A stranger follows the manual](2027-01-10-a-stranger-follows-the-manual.md)
- [A last review of changed tests](2027-01-10-a-last-review-of-changed-tests.md)
- [A review of changed tests](2027-01-10-a-review-of-changed-tests.md)
- [Testing a majority of disks, and batches that follow others](2027-01-10-testing-disks-and-batches.md)
- [The tests that changed since 0.3.0](2027-01-09-the-changed-tests.md)
- [The last check of 0.4.0](2027-01-10-the-last-check.md), and [everything that it promises](2027-01-10-every-promise.md)
- [Verdicts at 5b6c13e9](2027-01-09-every-promise-3.md)
- [Every promise, at 0dbc9934](2027-01-09-every-promise-2.md)
- [Every promise, at 228678b9](2027-01-09-every-promise.md)
- [The promise check, at 3062fde8](2027-01-09-promise-check.md)
- [The manual's contradictions, and the journal's open ends](2027-01-09-contradictions-and-open-ends.md)
- [A third review of the changed tests](2027-01-09-review-of-changed-tests-3.md)
- [A second review of the changed tests](2027-01-09-review-of-changed-tests-2.md)
- [Review of the tests that changed since 0.2.0](2027-01-09-review-of-changed-tests.md)
- [The release, tried as a new user would](2027-01-08-a-newcomer.md)
- [An independent test of durable groups, the new cache and the waves](2027-01-08-independent-test-2.md)
- [An independent test of the cache's request path, total order, upgrades and dry runs](2027-01-08-independent-test-3.md)
- [An independent test of answers that cross a loss](2027-01-08-independent-test-4.md)
- [An independent test of saving and resuming](2027-01-08-independent-test.md)
- [Reading the manual against the product](2027-01-08-reading-the-manual.md)
- [A second review of the changed tests](2027-01-08-review-of-changed-tests-2.md)
- [A third review of the changed tests](2027-01-08-review-of-changed-tests-3.md)
- [A fourth review: the release's changes, tests and promises](2027-01-08-review-of-changed-tests-4.md)
- [A review of the tests that changed with saving at a stop](2027-01-08-review-of-changed-tests.md)
- [A review of saving and resuming](2027-01-08-review-of-resuming.md)
- [The last check of 0.2.0](2027-01-08-the-last-check.md)
- [What independent testers tried, and what the fixes since 273bfce cost](2027-01-06-testers.md)
- [The last look: what testers tried from 2ed9d90 on, what the fixes cost, and how the final code was checked](2027-01-06-the-last-look.md)
- [The promises at 49c2317](2027-01-06-the-promises-checked-again.md)
- [Three faults found by attacking relays](2027-01-05-attacking-relays.md)
- [The promises, checked against the review's list](2027-01-05-promise-check.md)
- [A review of the tests that were replaced](2027-01-05-replaced-tests.md)
- [A second look at the cache](2027-01-05-second-look-at-the-cache.md)
- [A second look at the core and the sidecar](2027-01-05-second-look-at-the-core.md)
- [A second look at the library](2027-01-05-second-look-at-the-library.md)
- [What the cures since 0.2.0 cost](2027-01-09-what-the-cures-cost.md)
- [What the fixes cost, and how they were checked together](2027-01-05-the-fixes-together.md)
- [The promises, then and now](2027-01-05-the-promises-then-and-now.md)
- [What closing the remainders cost, and how the changes were checked together](2027-01-05-the-remainders-together.md)
- [Tracing what was left open about failure detection](2027-01-05-tracing-detection.md)
- [Tracing what the review left open about links and the library](2027-01-05-tracing-links.md)
- [Tracing what the security review only suspected](2027-01-05-tracing-security.md)
- [Tracing the review's suspicions about the cache and `owners`](2027-01-05-tracing-the-cache.md)

## The repository

- [What was next after fronts](2027-01-10-what-was-next-after-fronts.md)
- [Making CI depend less on its host](2027-01-10-a-ci-that-a-busy-host-cannot-fail.md)
- [A shorter manual](2027-01-10-a-shorter-manual.md)
- [CI in lanes, and a release build that stays as it is](2027-01-08-ci-in-lanes.md)
- [Tests on a busy machine](2027-01-10-tests-on-a-busy-machine.md)
- [A review of the first cures' tests](2027-01-10-a-review-of-the-first-cures-tests.md)
- Earlier lists of what was next: [after marks](2027-01-10-what-was-next-after-marks.md), and [before them](2027-01-09-what-is-next.md)
- [One rig for the bugs' scripts, and playing them side by side](2027-01-09-one-rig.md)
- [Zones, lost packets and cloud disks on one machine](2027-01-09-conditions-in-the-lab.md)
- [One harness, imports that run one way, and the field's words](2027-01-08-structure.md)
- [Rewriting the documents as a manual](2027-01-08-the-manual.md)

## Bugs

[bugs/](bugs/README.md) has a file for each single bug: how it showed, its cause, its fix and test, and what the fix cost. See also [the last checks](2027-01-09-the-last-checks.md), and [what is still owed](2027-01-09-what-is-owed.md).

Since 0.4.0:

- [A refused write takes effect beside a move (open)](2027-01-10-a-refused-write-takes-effect-beside-a-move.md)
- [A script with no key was vouched for unasked](2027-01-10-a-keyless-script-was-vouched-for-unasked.md)
- [A group that had just returned was not given a script](2027-01-10-a-group-that-has-just-returned-is-not-given-a-script.md)
- [A dead path was never named](2027-01-10-a-dead-path-was-never-named.md)
- [A script loaded in an outage stays unknown](2027-01-10-a-script-loaded-in-an-outage-stays-unknown.md)
- [A pop that is put back undoes a persist](2027-01-10-a-pop-that-is-put-back-undoes-a-persist.md)
- [A pop is dropped for a deadline that was extended](2027-01-10-a-pop-is-dropped-for-a-deadline-that-was-extended.md)
- [A slow member does not return](2027-01-10-a-slow-member-does-not-return.md)
- [Unread heartbeats closed Java's connection for snapshots](2027-01-10-unread-heartbeats-close-javas-connection-for-snapshots.md)
- [Slow uploaders hold up everybody's large writes](2027-01-10-slow-uploaders-hold-up-everybodys-large-writes.md)
- [A cut between groups gives a Redisson lock away](2027-01-10-a-cut-between-groups-gives-a-redisson-lock-away.md)
- [Two groups sell the same seats](2027-01-10-two-groups-sell-the-same-seats.md)
- [`status` offered `RESUME` beside the only copy](2027-01-10-status-offers-resume-beside-the-only-copy.md)
- [Slow readers hold up every subscriber's messages](2027-01-10-slow-readers-hold-up-every-subscribers-messages.md)
- [Sending stranded clients elsewhere (H616, W632)](2027-01-10-sending-stranded-clients-elsewhere.md)
- [Redisson's cluster subscribers were deaf after a move (P616)](2027-01-10-redissons-cluster-subscribers-are-deaf-after-a-move.md)
- [Readers of a channel evict their sidecar](2027-01-10-readers-of-a-channel-evict-their-sidecar.md)
- [Python and Go read a command differently](2027-01-10-python-and-go-read-a-command-differently.md)
- [One stalled member holds up a committed group (P612)](2027-01-10-one-stalled-member-holds-up-a-committed-group.md)
- [One bad spare or member stalled healing (H615)](2027-01-10-one-bad-spare-stalled-healing.md)
- [Older files hide a running group](2027-01-10-older-files-hide-a-running-group.md)
- [node-redis hangs for good after a fault in a watch](2027-01-10-node-redis-hangs-for-good-after-a-fault-in-a-watch.md)
- [No group holds up Redisson's watchdog (W633)](2027-01-10-no-group-holds-up-redissons-watchdog.md)
- [Near caches that read from many groups freeze their server](2027-01-10-near-caches-that-read-from-many-groups-freeze-their-server.md)
- [A move of many groups fails requests (open)](2027-01-10-moving-many-groups-in-turns.md)
- [Import left out a hash whose fields no longer expire (P617)](2027-01-10-import-left-out-a-hash.md)
- [A saved file of 4 MiB after any number of restarts](2027-01-10-four-mebibytes-after-any-number-of-restarts.md)
- [Each group keeps tens of MiB](2027-01-10-each-group-keeps-tens-of-mib.md)
- [Closed clients' reads switch off every near cache](2027-01-10-closed-clients-reads-switch-off-every-near-cache.md)
- [BUSYGROUP counts as overload](2027-01-10-busygroup-counts-as-overload.md)
- [Another group's outage hangs node-redis](2027-01-10-another-groups-outage-hangs-node-redis.md)
- [An older redis-py takes a heartbeat for a reply](2027-01-10-an-older-redis-py-takes-a-heartbeat-for-a-reply.md)
- [An old member hides a delete from a pop that is put back](2027-01-10-an-old-member-hides-a-delete.md)
- [An old `force` stopped the restart of a new group](2027-01-10-an-old-force-stops-the-restart-of-a-new-group.md)
- [An exported stream crashed the Redis that read it (H617)](2027-01-10-an-exported-stream-crashed-redis.md)
- [A user voids another's stamps](2027-01-10-a-user-voids-anothers-stamps.md)
- [A throttled server leaves every write in doubt (P611)](2027-01-10-a-throttled-server-leaves-every-write-in-doubt.md)
- [A test had to win a race](2027-01-10-a-test-had-to-win-a-race.md)
- [A slow snapshot evicts its donor (open)](2027-01-10-a-slow-snapshot-and-promise-5.md)
- [A silent rack kept failing requests (H603)](2027-01-10-a-silent-rack-kept-failing-requests.md)
- [A short outage gives Redisson's locks away](2027-01-10-a-short-outage-gives-redissons-locks-away.md)
- [A removed group's waiting news crashes its follower](2027-01-10-a-removed-groups-waiting-news-crashes-its-follower.md)
- [A publisher forges an expiry in another database](2027-01-10-a-publisher-forges-an-expiry-in-another-database.md)
- [A power cut on an older btrfs halted the group](2027-01-10-a-power-cut-on-an-older-btrfs-halts-the-group.md)
- [A pop that is put back restores an old deadline](2027-01-10-a-pop-that-is-put-back-restores-an-old-deadline.md)
- [A parked or erased server said that it was ready (P607)](2027-01-10-a-parked-server-said-it-was-ready.md)
- [A parked server held on to its address (P618)](2027-01-10-a-parked-server-held-its-address.md)
- [A new group lacks the loaded scripts](2027-01-10-a-new-group-lacks-the-loaded-scripts.md)
- [A near cache stays stale behind other clients' messages](2027-01-10-a-near-cache-stays-stale-behind-other-clients-messages.md)
- [A move leaves a gap in a channel](2027-01-10-a-move-leaves-a-gap-in-a-channel.md)
- [A merge fails publish and script commands (P610)](2027-01-10-a-merge-fails-publish-and-script-commands.md)
- [A judge forgot a minority's refusal](2027-01-10-a-judge-forgot-a-minoritys-refusal.md)
- [A joiner could not send while views were quick](2027-01-10-a-joiner-sends-while-views-are-quick.md)
- [A held confirmation outlives a refill](2027-01-10-a-held-confirmation-outlives-a-refill.md)
- [A heartbeat makes Python give up on a paused sidecar](2027-01-10-a-heartbeat-makes-python-give-up-on-a-paused-sidecar.md)
- [Writes failed while a large group was made durable](2027-01-10-a-head-start-for-the-first-log.md)
- [A few hundred messages close every subscriber](2027-01-10-a-few-hundred-messages-close-every-subscriber.md)
- [A chain of moves hid a removal from `backup`](2027-01-10-a-chain-of-moves-hides-a-removal-from-backup.md)
- [A burst of jobs freezes the waiters' servers](2027-01-10-a-burst-of-jobs-freezes-the-waiters-servers.md)
- [A group that sold unseen is created again](2027-01-10-a-group-that-sold-unseen-is-created-again.md)
- [A group that the record never saw cannot be forced](2027-01-10-a-group-that-the-record-never-saw-cannot-be-forced.md)
- [A member that missed `durable` counts as an empty disk](2027-01-10-a-member-that-missed-durable-counts-as-an-empty-disk.md)
- [A rollback of every server stops the directory](2027-01-10-a-rollback-of-every-server-stops-the-directory.md)
- [A relay was sent its own post](2027-01-10-a-relay-was-sent-its-own-post.md)
- [A borrowed server leads commands to its old fleet](2027-01-10-a-borrowed-server-leads-commands-to-its-old-fleet.md)
- [A directory of 0.4.0 ends a roll call early](2027-01-10-a-directory-of-the-last-release-ends-the-roll-call.md)
- [Reordering after doubled packets evicts a member](2027-01-10-reordering-after-doubled-packets-evicts-a-member.md)
- [A late server of 0.4.0 ends the roll call](2027-01-10-a-late-server-of-the-last-release-ends-the-roll-call.md)
- [`force` succeeds while its founder is alone](2027-01-10-force-succeeds-while-its-founder-is-alone.md)
- [`recover` refuses a lost server that is named as gone](2027-01-10-recover-refuses-a-lost-server-that-is-named-as-gone.md)
- [Reordered packets evict a healthy member](2027-01-10-reordered-packets-evict-a-healthy-member.md)
- [A controller of 0.4.0 ended the roll call](2027-01-10-a-controller-of-the-last-release-ends-the-roll-call.md)
- [A member that is lossy beyond its rack came and went for ever (P601)](2027-01-10-a-member-that-is-lossy-beyond-its-rack.md)
- [A move too large to record stops every move and resume](2027-01-10-a-move-too-large-to-record.md)
- [A pop is not put back by a new owner](2027-01-10-a-pop-is-not-put-back-by-a-new-owner.md)
- [A slow root of a view of one or two panicked](2027-01-10-a-slow-root-of-a-view-of-one-panics.md)
- [Commands acted on a fleet that the file does not list](2027-01-10-commands-act-on-a-fleet-that-the-file-does-not-list.md)
- [Doubled packets hid a lossy member (P602)](2027-01-10-doubled-packets-hide-a-lossy-member.md)
- [`recover` with the first file frees sold seats](2027-01-10-recover-with-the-first-file-frees-sold-seats.md)
- [ioredis forgot a watch, and its workers lost jobs (W629, W630)](2027-01-10-ioredis-forgets-a-watch.md)
- [Redisson loses its locks after a merge](2027-01-10-redisson-loses-its-locks-after-a-merge.md)
- [With no fault, members on slow machines were evicted](2027-01-10-slow-machines-are-evicted.md)
- [Two Redisson clients held one lock (W628)](2027-01-10-two-redisson-clients-hold-one-lock.md)
- [A Redisson client with many locks loses them](2027-01-10-a-redisson-client-with-many-locks-loses-them.md)
- [A backup replaced the only copy of a group that was made again](2027-01-10-a-backup-replaces-the-only-copy-of-a-group-that-was-made-again.md)
- [A backup replaced the only copy of a removed group](2027-01-10-a-backup-replaces-the-only-copy-of-a-removed-group.md)
- [A broken pipeline reordered a Java member's sends](2027-01-10-a-broken-pipeline-reorders-a-java-members-sends.md)
- [A crash in a move halted sessions that carry on](2027-01-10-a-crash-in-a-move-halts-sessions-that-carry-on.md)
- [A disk from before the adoption hides a move](2027-01-10-one-disk-from-before-the-adoption-lets-a-source-restart.md)
- [A failed `WATCH` and a move gave `CROSSSLOT` (P614)](2027-01-10-a-failed-watch-and-a-move-give-crossslot.md)
- [A full stream loses sales during an upgrade](2027-01-10-a-full-stream-loses-sales-in-a-fleet-that-is-rolling.md)
- [A graceful stop lost the jobs of waiting workers](2027-01-10-a-graceful-stop-loses-the-jobs-of-waiting-workers.md)
- [A group was created before the audit (W615)](2027-01-10-a-group-is-created-before-the-audit.md)
- [A long pipeline hid a hang-up (W626)](2027-01-10-a-long-pipeline-hides-a-hang-up.md)
- [A merge made `status` forget lost keys (H614)](2027-01-10-a-merge-makes-status-forget-lost-keys.md)
- [A pause under an old owner leaves a write in doubt](2027-01-10-a-pause-under-an-old-owner-leaves-a-write-in-doubt.md)
- [A paused server confirmed a seat that had moved and been lost (W627)](2027-01-10-a-paused-server-confirms-a-seat-that-moved-and-was-lost.md)
- [A pop behind a slow reply is lost](2027-01-10-a-pop-behind-a-slow-reply-is-lost.md)
- [A pop for a client that has gone is not always put back (open)](2027-01-10-a-pop-for-a-client-that-has-gone-is-not-put-back.md)
- [A pop that is put back undoes a delete](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md)
- [A reader's refused scripts closed other users' connections](2027-01-10-refused-scripts-of-a-reader-close-other-users-connections.md)
- [A repeated `apply` succeeded for a group that had not moved](2027-01-10-a-repeated-apply-succeeds-for-a-group-that-has-not-moved.md)
- [A repeated `apply` succeeded for a group that was cut off](2027-01-10-a-repeated-apply-succeeds-for-a-group-that-is-cut-off.md)
- [A scan missed keys when a group was made (W624)](2027-01-10-a-scan-at-a-server-with-a-slow-disk-misses-keys.md)
- [A script stopped half way, at a table keyed by time](2027-01-10-a-script-stops-half-way-at-a-table-keyed-by-time.md)
- [A second pop is put back in the wrong place](2027-01-10-a-second-pop-is-put-back-in-the-wrong-place.md)
- [A server of the last release drops another from the roll](2027-01-10-a-server-of-the-last-release-drops-another-from-the-roll.md)
- [A server that missed a merge listed and flushed too few keys (W625)](2027-01-10-a-server-that-missed-a-merge-lists-and-flushes-too-few-keys.md)
- [A server that the record has lost exits at its start](2027-01-10-a-server-that-the-record-has-lost-exits-at-its-start.md)
- [A split answered one `BRPOP` twice, and confirmed a sold seat (W602)](2027-01-10-a-split-answers-one-brpop-twice-and-confirms-a-sold-seat.md)
- [A stall behind a proxy ends Java members](2027-01-10-a-stall-behind-a-proxy-makes-java-members-drop-their-states.md)
- [A stall made Java members drop their states](2027-01-10-a-stall-makes-java-members-drop-their-states.md)
- [A transaction across a move was never invalidated (W623)](2027-01-10-a-transaction-across-a-move-is-never-invalidated.md)
- [Adopt forgets a group whose servers left the file](2027-01-10-adopt-forgets-a-group-whose-servers-left-the-file.md)
- [An abandoned REMOVE destroys a later group of that name](2027-01-10-an-abandoned-remove-destroys-a-later-group-of-that-name.md)
- [An abandoned import creates a key late](2027-01-10-an-abandoned-import-undoes-a-flush-or-a-delete.md)
- [An adoption stranded an assignment (H611)](2027-01-10-an-adoption-strands-an-assignment.md)
- [An audit that was too large to record let no group resume (H610, in part)](2027-01-10-an-audit-too-large-to-record-lets-no-group-resume.md)
- [An export of a halted group said nothing of the loss](2027-01-10-export-of-a-halted-group-says-nothing-of-the-loss.md)
- [An idle timeout made a graceful stop lose Java's state](2027-01-10-an-idle-timeout-makes-a-graceful-stop-lose-javas-state.md)
- [An import at a server of 0.4.0 said to run it again](2027-01-10-import-fails-for-ever-at-a-server-of-the-last-release.md)
- [An import from a Redis with a slow clock ended holds early](2027-01-10-import-from-a-redis-with-a-slow-clock-ends-holds-early.md)
- [An import of a file at a fast clock left out the holds](2027-01-10-import-of-a-file-at-a-fast-clock-leaves-out-the-holds.md)
- [An old owner confirms a seat that moved and was lost](2027-01-10-an-old-owner-confirms-a-seat-that-moved-and-was-lost.md)
- [An owner of the last release was never told its keys](2027-01-10-an-owner-of-the-last-release-is-never-told-its-keys.md)
- [BullMQ confirmed jobs that were never added (W621)](2027-01-10-bullmq-confirms-jobs-that-were-never-added.md)
- [CREATE and REMOVE say ERR and then take effect](2027-01-10-create-and-remove-say-err-and-then-take-effect.md)
- [Draining a full stream lost confirmed sales (W601)](2027-01-10-draining-a-full-stream-loses-confirmed-sales.md)
- [H612: two servers that were replaced long ago blocked the recovery of every group](2027-01-10-two-long-replaced-servers-block-the-recovery-of-every-group.md)
- [H613: `recover` had no plan when a whole roster was gone](2027-01-10-recover-has-no-plan-when-a-whole-roster-is-gone.md)
- [H618: a moving group of two waited for ever, and `status` exited with 0](2027-01-10-a-moving-group-of-two-waits-for-ever-and-status-exits-0.md)
- [Old servers vouch for a revoked key](2027-01-10-old-servers-vouch-for-a-key-that-they-have-revoked.md)
- [One stray message ended every tally](2027-01-10-one-stray-message-ends-every-python-tally.md)
- [P603: `create` and `init` succeeded before a group was on disk](2027-01-10-create-succeeds-before-a-group-is-on-disk.md)
- [P604: a crash in a move to one server halted the group](2027-01-10-a-cut-in-a-move-to-one-server-halts-the-group.md)
- [P605: one garbled small file stopped a restart](2027-01-10-one-garbled-disk-stops-a-restart.md)
- [P615: repeating an interrupted `split` moved three quarters](2027-01-10-repeating-an-interrupted-split-moves-three-quarters.md)
- [P619: `check` refused the part that `apply` takes](2027-01-10-check-refuses-the-part-that-apply-takes.md)
- [Remove says that no server has a group that is selling](2027-01-10-remove-says-that-no-server-has-a-group-that-is-selling.md)
- [Replies to a waiting `CALL` have no memory limit](2027-01-10-replies-to-a-waiting-call-have-no-memory-limit.md)
- [Routers kept a removed group's keys (H609)](2027-01-10-a-remove-beside-subscribers-breaks-a-server-for-good.md)
- [S601. The steps for a stolen key sent the new operator token to that key](2027-01-10-a-restart-hands-the-new-token-to-a-revoked-key.md)
- [S602. A server that was cut off for two seconds never learnt of a revocation](2027-01-10-a-server-that-was-cut-off-never-learns-of-a-revocation.md)
- [S603. `revoke` succeeded before the list was on any disk](2027-01-10-a-power-cut-undoes-a-revocation.md)
- [S604. A publisher forged a new owner, and got another user's token](2027-01-10-a-publisher-forges-a-new-owner-and-gets-a-token.md)
- [S605. One script of a user who may only read evicted owner after owner](2027-01-10-one-script-of-a-reader-evicts-owner-after-owner.md)
- [S606. A user who may only read filled a group by loading scripts](2027-01-10-a-reader-evicts-every-session-by-loading-scripts.md)
- [S607. `reload` succeeded while a server kept a user's old rights](2027-01-10-reload-misses-a-server-that-keeps-a-users-rights.md)
- [S608. `SCAN` told a user the names of others' keys](2027-01-10-scan-tells-a-user-the-keys-of-others.md)
- [S609. A removed authority kept its open connections](2027-01-10-a-removed-authority-keeps-its-open-connections.md)
- [S610. A client port opened to the network with no TLS](2027-01-10-a-client-port-is-open-without-tls.md)
- [The audit gave a healthy group's keys to a stale one (W608)](2027-01-10-an-audit-gives-a-healthy-groups-keys-to-a-stale-one.md)
- [The audit gave a reused prefix to an heir (W617)](2027-01-10-an-audit-gives-a-reused-prefix-to-an-heir.md)
- [The audit overlooked a group that crashed after the `force` (W616)](2027-01-10-an-audit-overlooks-a-group-that-force-does-not-guard.md)
- [The audit revived keys that were removed (H614)](2027-01-10-an-audit-revives-keys-that-were-removed.md)
- [The last two slots tell of no event](2027-01-10-the-master-of-the-last-slots-tells-of-no-expiry.md)
- [Two losses in an open move freed sold seats (W618)](2027-01-10-two-losses-in-an-open-move-free-sold-seats.md)
- [W604: a power cut during a move lost sales with one empty disk](2027-01-10-a-cut-during-a-move-loses-sales-with-one-disk.md)
- [W605: `merge` removed a group that had just got keys](2027-01-10-a-merge-removes-a-group-that-has-just-got-keys.md)
- [W606: `show --save` let `recover` start a second primary](2027-01-10-show-save-lets-recover-start-a-second-primary.md)
- [W607: `recover` passed over spares that were once parked](2027-01-10-recover-passes-over-spares-that-were-once-parked.md)
- [W609: `apply` succeeded before a group was durable](2027-01-10-apply-succeeds-before-a-group-is-durable.md)
- [W610: seats moved to a group that was not yet durable](2027-01-10-seats-move-to-a-group-that-is-not-yet-durable.md)
- [W611: the steps for lost disks gave seats to sessions](2027-01-10-the-steps-for-lost-disks-give-seats-to-sessions.md)
- [W612: a spare brought back the record of a lost fleet](2027-01-10-a-spare-brings-back-the-record-of-a-lost-fleet.md)
- [W613: a backup after a new division replaced the only copy](2027-01-10-a-backup-after-a-new-division-replaces-the-only-copy.md)
- [W614: `backup` omitted a group of the newest file](2027-01-10-backup-omits-a-group-of-the-newest-file.md)
- [W619: `recover` restarted a source while every record was silent](2027-01-10-recover-restarts-a-source-while-every-record-is-silent.md)
- [W620: an abandoned import overwrote sales](2027-01-10-an-abandoned-import-overwrites-sales.md)
- [W622: one Java restart destroyed a large state](2027-01-10-one-java-restart-destroys-a-state-of-over-half-the-heap.md)
- [W631: Redisson's near cache never heard of a sale](2027-01-10-redissons-near-cache-never-hears-of-a-sale.md)
- [W634: a copy was verified that lacked every hold](2027-01-10-export-verifies-a-file-that-lacks-the-holds.md)
- [W635: the Java example emptied itself, and forgot a loss](2027-01-10-one-stray-message-empties-the-java-map.md)
- [W636: Java's `close` succeeded having saved nothing](2027-01-10-java-close-says-nothing-of-a-state-that-it-never-gave.md)
- [W637: cluster clients heard each expiry once for every master](2027-01-10-cluster-clients-hear-each-expiry-once-for-every-master.md)
- [W638. `AUTH` as another user dropped invalidations that were due](2027-01-10-a-change-of-user-leaves-a-near-cache-stale.md)
- [`EXEC` missed a change of a thousand members (W603)](2027-01-10-exec-misses-a-change-of-a-thousand-members.md)
- [`EXEC` ran after a `WATCH` of too many keys](2027-01-10-exec-runs-after-a-watch-of-too-many-keys.md)
- [`apply` succeeded with one replica of three](2027-01-10-apply-succeeds-with-one-replica-of-three.md)
- [`close` behind a backlog succeeded and saved nothing](2027-01-10-close-behind-a-backlog-succeeds-and-saves-nothing.md)
- [`force` succeeds before a group is on disk](2027-01-10-force-succeeds-before-a-group-is-on-disk.md)
- [`recover` overlooks a server that joined by itself](2027-01-10-recover-overlooks-a-paused-server-that-joined-by-itself.md)
- [`remove` destroyed keys that arrived, under a controller of 0.4.0](2027-01-10-remove-destroys-keys-that-arrive-under-an-old-controller.md)
- [`restore` could not start a group in a managed fleet](2027-01-10-restore-cannot-start-a-group-in-a-managed-fleet.md)
- [`restore` opened a group from a file that had part of it](2027-01-10-restore-opens-a-group-from-a-file-that-has-part-of-it.md)
- [`restore` understated the age of a backup](2027-01-10-restore-understates-the-age-of-a-backup.md)
