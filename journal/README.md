# Journal

One file for each key decision: the problem, the options with their numbers and commits, and what was guessed wrong.
Each speaks of the code as it was then. Lock-step trees, the grid's rounds, eviction for a broken link and the 500 ms default are gone.

- **The protocol:** [chunks and streams](chunks-and-streams.md), [links](links.md), [joining](joining.md),
  [what the models found](model-counterexamples.md), [what the simulator found](simulator-findings.md),
  [what "nothing lost" covers](nothing-lost.md)
- **Speed:** [the baseline](baseline.md), [waiting for a beat](waiting-for-a-beat.md), [spreading](spreading.md),
  [batching](batching.md), [flush latency](flush-latency.md), [a view change, step by step](2027-01-08-view-changes.md), [the slowest sends](2027-01-08-the-slowest-sends.md), [wake-ups](2027-01-08-wake-ups.md), [the library's hot path](library-hot-path.md),
  [shortening the tail](shortening-the-tail.md), [the fleet's CPU](fleet-cpu.md), [small machines](small-machines.md),
  [the grid](grid.md), [the earlier design on many machines](machines-with-trees.md), [hubs, rows and the tick on 40 machines](2027-01-05-rows-on-small-machines.md)
- **Trade-offs:** [evicting early](evicting-early.md), [heartbeats](heartbeats.md), [safe delivery](safe-delivery.md),
  [rejoining](rejoining.md), [quick return](2027-01-08-quick-return.md), [joins that finish](2027-01-08-joins-that-finish.md), [patience](patience.md)
- **Clients:** [the sidecar](sidecar.md), [the cache's router](2027-01-08-the-router.md), [the fleet's peak and overload](2027-01-08-the-fleets-peak.md), [three times the ceiling](2027-01-08-overload.md), [replies that need not be broadcast](2027-01-08-replies-stay-with-their-router.md), [its one owner](2027-01-08-one-owner.md), [forwarding in the cache](cache-forwarding.md), [its batches](cache-batches.md), [its shedding](cache-shedding.md),
  [checks that can fail](cache-checks-that-can-fail.md), [every on-sale run](cache-on-sale-runs.md),
  [misconfigured caches](cache-misconfigured.md), [taking a stalled owner's keys](2027-01-05-owners.md),
  [a million keys](2027-01-05-a-million-keys.md), [refilling a halted group](2027-01-05-refilling.md), [the cache on 600 servers](2027-01-05-cache-on-600-servers.md)
- **Operating and testing:** [TLS](tls.md), [fuzzing](fuzzing.md), [fleet status](fleet-status.md), [what hurts clients](2027-01-08-what-hurts-clients.md), [a file of 6,000 servers](2027-01-08-a-file-of-6000.md),
  [reloading rosters](reloading-rosters.md), [the lab's records](lab-records.md), [the outside check](outside-check.md)
- **Agreed rosters:** [the design](2027-01-04-agreed-rosters.md), [starting a group](2027-01-04-starting-a-group.md), [retired servers](2027-01-04-retired-servers.md),
  [two primaries](2027-01-04-two-primaries.md), [what the models found](2027-01-04-modelling-reconfiguration.md),
  [forming anew with one server absent](2027-01-04-forming-anew-with-one-absent.md), [the cache's shares](2027-01-04-cache-shares.md),
  [keeping them apart without polling](2027-01-05-cache-without-polling.md),
  [the operator's commands](2027-01-04-operator-commands.md), [checking the operator from outside](2027-01-04-checking-the-operator.md),
  [turning TLS on](2027-01-04-turning-tls-on.md)
- **Nobody waits for the slowest member:** [hubs and rows](2027-01-05-hubs-and-rows.md), [waves by the hubs](2027-01-05-waves.md), [naps between passes](2027-01-05-naps.md), [shares, and a learner that cannot keep up](2027-01-05-shares.md),
  [timeouts and timers](2027-01-05-timing.md)
- **Paths and silence:** [one timeout, and paths that prove themselves](2027-01-08-one-timeout.md), [silent owners and slow frames](2027-01-08-silent-owners-and-slow-frames.md), [relays](2027-01-05-relays.md), [a detector with one question](2027-01-05-one-question.md), [the 200 ms default](2027-01-05-patience.md), [three faults around relays](2027-01-05-attacking-relays.md), [why the short check failed](2027-01-05-why-the-short-check-failed.md)
- **Committed sends:** [what a sender is told](2027-01-05-committed-sends.md), [keeping them when a group forms anew](2027-01-05-committed-through-forming-anew.md), [checking them, and dead paths, from outside](2027-01-05-checking-committed-and-paths.md)
- **Smaller recovery:** [the design](2027-01-05-smaller-recovery.md), [orders as plans](2027-01-05-orders-as-plans.md), [what the models found](2027-01-05-modelling-smaller-recovery.md), [checking it from outside](2027-01-05-checking-recovery.md), [what the simulator found](2027-01-05-simulating-smaller-recovery.md),
  [views that are taken late, and a state that `force` threw away](2027-01-05-views-taken-late.md)
- **Faults that reviews found:** [stale majorities](2027-01-04-fresh-majority.md), [stalled members](2027-01-04-stalled-members.md),
  [stuck applications](2027-01-04-stuck-applications.md), [hung applications and bad donors](2027-01-04-hung-applications.md), [namesakes](2027-01-04-namesakes.md),
  [spilling](2027-01-04-spilling-off-the-lock.md), [the client port](2027-01-04-client-port.md), [halted groups](2027-01-04-application-state.md), [a refusal that overtook a view](2027-01-05-the-last-view.md)
- **Sharper tests:** [the simulator](2027-01-04-sharper-simulator.md), [early "stable" in the lab](2027-01-04-early-stable-in-the-lab.md),
  [minorities in the lab](2027-01-04-minorities-and-blocking-in-the-lab.md), [the certificate test](2027-01-04-certificate-test.md), [mutants of the flush](2027-01-05-mutants-of-the-flush.md), [the new spreading](2027-01-05-testing-the-spreading.md), [seeds of the new design](2027-01-05-seeds-of-the-new-design.md),
  [a review of the tests that were replaced](2027-01-05-replaced-tests.md)
- **A power cut loses nothing:** [durable groups](2027-01-08-durable-groups.md), [driving the log](2027-01-08-driving-the-log.md), [a faster group](2027-01-08-a-faster-group.md), [one sync in series](2027-01-08-one-sync-in-series.md), [cold restarts](2027-01-08-cold-restarts.md), [backups](2027-01-08-backups.md), [slow starts](2027-01-08-slow-starts.md).
- **A power cut loses nothing:** [durable groups](2027-01-08-durable-groups.md), [an independent test](2027-01-08-independent-test-2.md).
- **A stop loses nothing:** [saving and resuming](2027-01-08-saving-and-resuming.md), [the files](2027-01-08-saving-at-a-stop.md), [the codec](2027-01-08-tagged-codec.md), [formats and upgrades](2027-01-08-formats.md), [snapshots on disk](2027-01-08-snapshots-on-disk.md), [a learner keeps its state](2027-01-08-a-learner-keeps-its-state.md),
  [the simulator](2027-01-08-simulating-stops.md), [the outside check](2027-01-08-checking-stops-from-outside.md), [a review](2027-01-08-review-of-resuming.md), [the changed tests](2027-01-08-review-of-changed-tests.md), [the tests that the rewrites changed](2027-01-08-review-of-changed-tests-2.md), [those that changed after that](2027-01-08-review-of-changed-tests-3.md), [those of the release](2027-01-08-review-of-changed-tests-4.md), [an independent test](2027-01-08-independent-test.md)
- **Towards durable groups:** [the model](2027-01-08-modelling-restarts.md), [the log](2027-01-08-the-log.md)
- **Refusals and assumptions:** [orders, moves and readiness](2027-01-08-refusing-what-cannot-be-known.md), [refills](2027-01-08-every-refill-names-its-halt.md), [what has no cure](2027-01-08-assumptions-not-cures.md)
- **The world around a server:** [wrong clocks](2027-01-08-the-groups-time.md), [logs and files that block](2027-01-08-nothing-blocks-a-server.md), [parsing](2027-01-08-parsing-as-redis-does.md), [rollouts](2027-01-08-rollouts.md), [CI](2027-01-08-ci-in-lanes.md), [the manual](2027-01-08-the-manual.md)
- **Redis's commands and scripts:** [the engine](2027-01-08-engine.md), [the cache from outside](2027-01-08-the-cache-from-outside.md)

## Bugs

A review of 20d61ca reproduced these, and gave them their ids. Each file says how the bug showed, its cause, its fix and test, what the fix cost, and who tried to break it.

- **Lost data and wrong answers:** [W1 joiner undoes writes](bugs/2027-01-05-w1-joiner-undoes-writes.md), [W2 answer at stable](bugs/2027-01-05-w2-answer-at-stable.md), [W3 survivor wipes its state](bugs/2027-01-05-w3-survivor-wipes-its-state.md),
  [W4 founder overwrites a survivor](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md), [W5 one wrong file empties the state](bugs/2027-01-05-w5-one-wrong-file-empties-the-state.md), [W6 auto init starts a second group](bugs/2027-01-05-w6-auto-init-starts-a-second-group.md),
  [W7 second primary without an order](bugs/2027-01-05-w7-second-primary-without-an-order.md), [W8 cure for two primaries](bugs/2027-01-05-w8-cure-for-two-primaries.md), [W9 two groups one key](bugs/2027-01-05-w9-two-groups-one-key.md),
  [W10 false orders](bugs/2027-01-05-w10-false-orders.md), [W11 best state discarded](bugs/2027-01-05-w11-best-state-discarded.md), [W12 late snapshot after a restart](bugs/2027-01-05-w12-late-snapshot-after-a-restart.md),
  [W13 resume in doubt](bugs/2027-01-05-w13-resume-in-doubt.md), [W14 oom after a delete](bugs/2027-01-05-w14-oom-after-a-delete.md), [W15 channel repeats itself](bugs/2027-01-05-w15-channel-repeats-itself.md),
  [W16 doubtful write overtakes](bugs/2027-01-05-w16-doubtful-write-overtakes.md)
- **Security:** [S1 one handshake freezes a server](bugs/2027-01-05-s1-one-handshake-freezes-a-server.md), [S2 blank lines get a server evicted](bugs/2027-01-05-s2-blank-lines-get-a-server-evicted.md), [S3 revoked key still obeyed](bugs/2027-01-05-s3-revoked-key-still-obeyed.md),
  [S4 outsider stops a group](bugs/2027-01-05-s4-outsider-stops-a-group.md), [S5 reload leaves a port open](bugs/2027-01-05-s5-reload-leaves-a-port-open.md), [S6 nonsense ends servers](bugs/2027-01-05-s6-nonsense-ends-servers.md),
  [S7 peer takes memory](bugs/2027-01-05-s7-peer-takes-memory.md), [S8 stranger closes operators connections](bugs/2027-01-05-s8-stranger-closes-operators-connections.md)
- **Hangs and crashes:** [H1 dead server looks healthy](bugs/2027-01-05-h1-dead-server-looks-healthy.md), [H2 stalled server never accuses](bugs/2027-01-05-h2-stalled-server-never-accuses.md), [H3 hung application not evicted](bugs/2027-01-05-h3-hung-application-not-evicted.md),
  [H4 outsider relay keeps group down](bugs/2027-01-05-h4-outsider-relay-keeps-group-down.md), [H5 fleet never recovers](bugs/2027-01-05-h5-fleet-never-recovers.md), [H6 client port deadlocks](bugs/2027-01-05-h6-client-port-deadlocks.md),
  [H7 close is not seen while a command waits](bugs/2027-01-05-h7-close-is-not-seen-while-a-command-waits.md), [H8 large pipeline deadlocks](bugs/2027-01-05-h8-large-pipeline-deadlocks.md), [H9 removed group hides its successor](bugs/2027-01-05-h9-removed-group-hides-its-successor.md),
  [H10 stale dns answer](bugs/2027-01-05-h10-stale-dns-answer.md), [H11 member that passes no data](bugs/2027-01-05-h11-member-that-passes-no-data.md), [H12 majority on a slow path](bugs/2027-01-05-h12-majority-on-a-slow-path.md),
  [H13 too many cut off](bugs/2027-01-05-h13-too-many-cut-off.md), [H14 joiner with a small budget](bugs/2027-01-05-h14-joiner-with-a-small-budget.md), [H15 busy owners freeze](bugs/2027-01-05-h15-busy-owners-freeze.md),
  [H16 probation overflow](bugs/2027-01-05-h16-probation-overflow.md), [H16 reloads end servers](bugs/2027-01-05-h16-reloads-end-servers.md)
- **Other promises:** [P1 installer taken for silent](bugs/2027-01-05-p1-installer-taken-for-silent.md), [P2 long cut](bugs/2027-01-05-p2-long-cut.md), [P2 stalled handshakes](bugs/2027-01-05-p2-stalled-handshakes.md),
  [P3 unsent write in doubt](bugs/2027-01-05-p3-unsent-write-in-doubt.md), [P4 ledger forgets](bugs/2027-01-05-p4-ledger-forgets.md), [P5 late errors](bugs/2027-01-05-p5-late-errors.md),
  [P6 edit to one server halts](bugs/2027-01-05-p6-edit-to-one-server-halts.md), [P6 one crash halts a group of three](bugs/2027-01-05-p6-one-crash-halts-a-group-of-three.md), [P7 never rejoins under load](bugs/2027-01-05-p7-never-rejoins-under-load.md),
  [P7 relay between regions](bugs/2027-01-05-p7-relay-between-regions.md), [P8 one slow member delays others](bugs/2027-01-05-p8-one-slow-member-delays-others.md), [P9 large messages close a connection](bugs/2027-01-05-p9-large-messages-close-a-connection.md),
  [P10 replaced note holds up recovery](bugs/2027-01-05-p10-replaced-note-holds-up-recovery.md), [P11 changing the authority](bugs/2027-01-05-p11-changing-the-authority.md), [P12 offered chunks](bugs/2027-01-05-p12-offered-chunks.md),
  [P12 two views overshoot](bugs/2027-01-05-p12-two-views-overshoot.md), [P13 path fails at a flush](bugs/2027-01-05-p13-path-fails-at-a-flush.md), [P14 leave refuses sends](bugs/2027-01-05-p14-leave-refuses-sends.md),
  [P14 second sigterm waits for dns](bugs/2027-01-05-p14-second-sigterm-waits-for-dns.md), [P15 forged sender](bugs/2027-01-05-p15-forged-sender.md), [P16 slow path after congestion](bugs/2027-01-05-p16-slow-path-after-congestion.md)
- **Across them:** [what the fixes cost, and how they were checked together](2027-01-05-the-fixes-together.md), [the check of every promise](2027-01-05-promise-check.md),
  [mending the outside check](2027-01-05-mending-the-outside-check.md), [two protocols under one version number](2027-01-05-one-version-for-two-protocols.md),
  [the `force` that `status` prints](bugs/2027-01-05-o2-force-as-printed.md), [small faults in recovery](2027-01-05-small-faults-in-recovery.md), [hoarders and other readers](2027-01-05-hoarders-harm-other-readers.md), [old answers after a suspension](2027-01-05-old-answers-after-a-suspension.md)
- **Found later, with no id:** [carry on against a note](bugs/2027-01-05-n-carry-on-against-a-note.md), [client takes a channels snapshot](bugs/2027-01-05-n-client-takes-a-channels-snapshot.md), [coordinator behind lossy paths](bugs/2027-01-05-n-coordinator-behind-lossy-paths.md),
  [decision from a joiner ignored](bugs/2027-01-05-n-decision-from-a-joiner-ignored.md), [early terms freeze a member](bugs/2027-01-05-n-early-terms-freeze-a-member.md), [founder a view behind](bugs/2027-01-05-n-founder-a-view-behind.md),
  [founder over its budget](bugs/2027-01-05-n-founder-over-its-budget.md), [founder that a survivor does not name](bugs/2027-01-05-n-founder-that-a-survivor-does-not-name.md), [hasty group evicts from others](bugs/2027-01-05-n-hasty-group-evicts-from-others.md),
  [hung donor](bugs/2027-01-05-n-hung-donor.md), [init fails although the group starts](bugs/2027-01-05-n-init-fails-although-the-group-starts.md), [long leave ends like a crash](bugs/2027-01-05-n-long-leave-ends-like-a-crash.md),
  [made up names](bugs/2027-01-05-n-made-up-names.md), [new epoch stops a load halfway](bugs/2027-01-05-n-new-epoch-stops-a-load-halfway.md), [one state taken for two histories](bugs/2027-01-05-n-one-state-taken-for-two-histories.md),
  [oracle missed a short stop of the clock](bugs/2027-01-05-n-oracle-missed-a-short-stop-of-the-clock.md), [outsider hides a split](bugs/2027-01-05-n-outsider-hides-a-split.md), [predictable relay passes](bugs/2027-01-05-n-predictable-relay-passes.md),
  [relay that loses large packets](bugs/2027-01-05-n-relay-that-loses-large-packets.md), [retiring drops sends](bugs/2027-01-05-n-retiring-drops-sends.md), [roll call outlives a run](bugs/2027-01-05-n-roll-call-outlives-a-run.md),
  [server dials itself](bugs/2027-01-05-n-server-dials-itself.md), [share in a snapshot](bugs/2027-01-05-n-share-in-a-snapshot.md), [slow disk drops the only state](bugs/2027-01-05-n-slow-disk-drops-the-only-state.md),
  [small windows keep a learner out](bugs/2027-01-05-n-small-windows-keep-a-learner-out.md), [snapshot of another epoch](bugs/2027-01-05-n-snapshot-of-another-epoch.md), [snapshot without logs](bugs/2027-01-05-n-snapshot-without-logs.md),
  [starved group gets no view](bugs/2027-01-05-n-starved-group-gets-no-view.md), [starved sale](bugs/2027-01-05-n-starved-sale.md), [throttled large group recovers late](bugs/2027-01-05-n-throttled-large-group-recovers-late.md),
  [two rolls start two primaries](bugs/2027-01-05-n-two-rolls-start-two-primaries.md)
- **Found by independent testers of the real programs, or while mending those:** [reload succeeds when all fall silent](bugs/2027-01-06-n-reload-succeeds-when-all-fall-silent.md),
  [abandoned refill](bugs/2027-01-06-n-abandoned-refill.md), [backlog takes the snapshots room](bugs/2027-01-06-n-backlog-takes-the-snapshots-room.md), [channel gap with no word](bugs/2027-01-06-n-channel-gap-with-no-word.md),
  [clients resend pipelines](bugs/2027-01-06-n-clients-resend-pipelines.md), [late end of a pipeline](bugs/2027-01-06-o-late-end-of-a-pipeline.md), [leaver holds keys up](bugs/2027-01-06-o-leaver-holds-keys-up.md), [refill names its halt](bugs/2027-01-06-o-refill-names-its-halt.md), [clogged path at a flush](bugs/2027-01-06-n-clogged-path-at-a-flush.md), [discarding an unmet side](bugs/2027-01-06-n-discarding-an-unmet-side.md),
  [distant from the start](bugs/2027-01-06-n-distant-from-the-start.md), [doubtful write behind a read](bugs/2027-01-06-n-doubtful-write-behind-a-read.md), [force passes over a loading learner](bugs/2027-01-06-n-force-passes-over-a-loading-learner.md),
  [former groups outgrow the dry run](bugs/2027-01-06-n-former-groups-outgrow-the-dry-run.md), [inline escapes](bugs/2027-01-06-n-inline-escapes.md), [known groups unwritten](bugs/2027-01-06-n-known-groups-unwritten.md),
  [leavers go too soon](bugs/2027-01-06-o-leavers-go-too-soon.md),
  [learners with equal counts](bugs/2027-01-06-n-learners-with-equal-counts.md), [leave evicts the third](bugs/2027-01-06-n-leave-evicts-the-third.md), [leavers kept ahead of a laggard](bugs/2027-01-06-n-leavers-kept-ahead-of-a-laggard.md),
  [mark of another server](bugs/2027-01-06-n-mark-of-another-server.md), [needless halts in a move](bugs/2027-01-06-n-needless-halts-in-a-move.md), [one loading group locks clients out](bugs/2027-01-06-n-one-loading-group-locks-clients-out.md),
  [damaged list overwritten](bugs/2027-01-06-o-damaged-list-overwritten.md), [force overlooks a roster that was put back](bugs/2027-01-06-o-force-overlooks-a-roster-that-was-put-back.md),
  [halted group keeps expired keys](bugs/2027-01-06-o-halted-group-keeps-expired-keys.md), [ready for a moment while halted](bugs/2027-01-06-o-ready-for-a-moment-while-halted.md), [resume with half a guard](bugs/2027-01-06-o-resume-with-half-a-guard.md),
  [channel read after left](bugs/2027-01-06-o-channel-read-after-left.md), [recent replies forgotten](bugs/2027-01-06-o-recent-replies-forgotten.md), [stuck cache group takes the memory](bugs/2027-01-06-o-stuck-cache-group-takes-the-memory.md),
  [ready though one member misses it](bugs/2027-01-06-o-ready-though-one-member-misses-it.md), [reload beside a second primary](bugs/2027-01-06-o-reload-beside-a-second-primary.md),
  [orders ignore earlier files](bugs/2027-01-06-n-orders-ignore-earlier-files.md), [ready though out of its group](bugs/2027-01-06-n-ready-though-out-of-its-group.md), [refill of a shared prefix](bugs/2027-01-06-n-refill-of-a-shared-prefix.md),
  [refused part ends a snapshot](bugs/2027-01-06-n-refused-part-ends-a-snapshot.md), [reload and departing notes](bugs/2027-01-06-n-reload-and-departing-notes.md), [retired server drops the cut](bugs/2027-01-06-n-retired-server-drops-the-cut.md),
  [several partial black holes](bugs/2027-01-06-n-several-partial-black-holes.md), [slow applications under churn](bugs/2027-01-06-n-slow-applications-under-churn.md), [spill has no checksum](bugs/2027-01-06-n-spill-has-no-checksum.md),
  [tests that had been loosened](bugs/2027-01-06-n-tests-that-had-been-loosened.md), [true forces look like two primaries](bugs/2027-01-06-n-true-forces-look-like-two-primaries.md), [write waits twice](bugs/2027-01-06-n-write-waits-twice.md),
  [reconnecting tool](bugs/2027-01-06-o-reconnecting-tool.md), [the wait before a leave](bugs/2027-01-06-o-the-wait-before-a-leave.md),
  [refill without a password](bugs/2027-01-06-o-refill-without-a-password.md), [remove overlooks a silent roster](bugs/2027-01-06-o-remove-overlooks-a-silent-roster.md), [remove cannot be repeated](bugs/2027-01-06-o-remove-cannot-be-repeated.md),
  [leaver refuses force](bugs/2027-01-06-o-leaver-refuses-force.md), [stopping one of the last holders](bugs/2027-01-06-o-stopping-one-of-the-last-holders.md), [resume after a lost refill line](bugs/2027-01-06-o-resume-after-a-lost-refill-line.md), [unreadable directory looks new](bugs/2027-01-06-o-unreadable-directory-looks-new.md), [cache deletes a file named probe](bugs/2027-01-06-o-cache-deletes-a-file-named-probe.md),
  [side with no majority](bugs/2027-01-06-o-side-with-no-majority.md), [side that ended unmet](bugs/2027-01-06-o-side-that-ended-unmet.md),
  [last answer of a dead founder](bugs/2027-01-06-o-last-answer-of-a-dead-founder.md), [paused servers woken by the kernel](bugs/2027-01-06-o-paused-servers-woken-by-the-kernel.md),
  [sleeper stops a healthy group](bugs/2027-01-06-o-sleeper-stops-a-healthy-group.md), [leaver in a minority](bugs/2027-01-06-o-leaver-in-a-minority.md), [seeds after the fixes for leavers](bugs/2027-01-06-o-seeds-after-the-fixes-for-leavers.md), [note of another cluster](bugs/2027-01-06-o-note-of-another-cluster.md), [two faults in a leaver's wait](bugs/2027-01-06-o-two-faults-in-a-leavers-wait.md), [four slow recoveries](bugs/2027-01-06-o-four-slow-recoveries.md)
- **Later checks:** [second look at the library](2027-01-05-second-look-at-the-library.md), [the full check after the fixes](2027-01-05-the-full-check-after-the-fixes.md), [the promises then and now](2027-01-05-the-promises-then-and-now.md),
  [testers](2027-01-06-testers.md), [the last look](2027-01-06-the-last-look.md), [the promises checked again](2027-01-06-the-promises-checked-again.md)
- **Looking again, and suspicions traced:** [second look at the cache](2027-01-05-second-look-at-the-cache.md), [second look at the core](2027-01-05-second-look-at-the-core.md), [tracing detection](2027-01-05-tracing-detection.md),
  [tracing links](2027-01-05-tracing-links.md), [tracing security](2027-01-05-tracing-security.md), [tracing the cache](2027-01-05-tracing-the-cache.md),
  [judges and chance](2027-01-05-judges-and-chance.md), [the remainders together](2027-01-05-the-remainders-together.md)
- **The data path:** [waves that any member may begin](2027-01-08-any-member-as-root.md), [what a silent root left](2027-01-08-what-a-silent-root-left.md)
- **Deciding once, in any language:** [total order](2027-01-08-total-order.md), [clients and calls](2027-01-08-clients-and-calls.md)
- **The data path:** [waves that any member may begin](2027-01-08-any-member-as-root.md), [what a silent root left](2027-01-08-what-a-silent-root-left.md), [cheaper waves](2027-01-08-cheaper-waves.md), [the release's speed](2027-01-08-the-releases-speed.md), [the first release's figures](2027-01-05-the-first-releases-figures.md)
- **Many machines:** [the cache's peak on 100](2027-01-08-the-peak-on-100-machines.md)
- **Tests that stopped biting:** [five planted mistakes](2027-01-08-five-mistakes-uncaught.md), and [tests that bit by chance](2027-01-08-flaky-tests.md)
- **A loss that seeds found:** [an old disk as a witness](2027-01-08-an-old-disk-as-witness.md)
- **Checked from outside:** [the request path, total order, upgrades and dry runs](2027-01-08-independent-test-3.md), [answers that cross a loss](2027-01-08-independent-test-4.md), [the last check](2027-01-08-the-last-check.md)
- **The full outside check:** [making it hold](2027-01-08-making-the-outside-check-hold.md)
- **Seeds:** [after total order and the new waves](2027-01-08-fresh-seeds-3.md), [twelve failures traced](2027-01-08-twelve-seeds-traced.md), [towards a million](2027-01-08-a-million-seeds.md)
- **The code's structure:** [one harness, imports that run one way, and the field's words](2027-01-08-structure.md)
