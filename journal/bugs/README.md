# Bugs

A review of 20d61ca reproduced those with an id. [Known issues](../../docs/known-issues.md) lists the ones that are still open.

## Lost data and wrong answers

- [W1: a joiner applied decisions before its snapshot, which then undid them](2027-01-05-w1-joiner-undoes-writes.md)
- [W2: the cache confirmed a sale that a surviving member lacked](2027-01-05-w2-answer-at-stable.md)
- [W3: survivors gave up their states before they had another](2027-01-05-w3-survivor-wipes-its-state.md)
- [W4: the founder overwrote a survivor that held more](2027-01-05-w4-founder-overwrites-a-survivor.md)
- [W5: one wrong file made a sidecar hand out empty snapshots](2027-01-05-w5-one-wrong-file-empties-the-state.md)
- [W6: `auto_init` started a second copy of a running group](2027-01-05-w6-auto-init-starts-a-second-group.md)
- [W7: servers that a group had left formed a second primary by themselves](2027-01-05-w7-second-primary-without-an-order.md)
- [W8: the printed cure for two primaries destroyed other groups](2027-01-05-w8-cure-for-two-primaries.md)
- [W9: `init` and `force` could give two cache groups the same keys](2027-01-05-w9-two-groups-one-key.md)
- [W10: a mistaken order was not caught once the two sides could talk](2027-01-05-w10-false-orders.md)
- [W11: recovery discarded the best state while its holder was up](2027-01-05-w11-best-state-discarded.md)
- [W12: a snapshot from before a sidecar's restart became a joiner's state](2027-01-05-w12-late-snapshot-after-a-restart.md)
- [W13: `RESUME` answered with an error, and had opened the group](2027-01-05-w13-resume-in-doubt.md)
- [W14: `OOM` from a half-empty group, just after a `DEL`](2027-01-05-w14-oom-after-a-delete.md)
- [W15: off a channel's roster, `NEXT` gave the same messages for ever](2027-01-05-w15-channel-repeats-itself.md)
- [W16: a write that got `INDOUBT` landed after the next write of its key](2027-01-05-w16-doubtful-write-overtakes.md)

## Security

- [S1: one TLS handshake froze a server for 20 s](2027-01-05-s1-one-handshake-freezes-a-server.md)
- [S2: blank lines at the client port got a server evicted](2027-01-05-s2-blank-lines-get-a-server-evicted.md)
- [S3: a key that was revoked as the manual says still read and overwrote seats](2027-01-05-s3-revoked-key-still-obeyed.md)
- [S4: a server on no roster stopped a group for good, or was sent its state](2027-01-05-s4-outsider-stops-a-group.md)
- [S5: `reload` exited with 0 while a client port stayed open](2027-01-05-s5-reload-leaves-a-port-open.md)
- [S6: a peer's nonsense ended servers, or made one loop](2027-01-05-s6-nonsense-ends-servers.md)
- [S7: a peer took memory without limit](2027-01-05-s7-peer-takes-memory.md)
- [S8: a stranger's connections closed the operator's](2027-01-05-s8-stranger-closes-operators-connections.md)

## Hangs and crashes

- [H1: after a panic the process stayed up, dead, with `/healthz` at 200](2027-01-05-h1-dead-server-looks-healthy.md)
- [H2: a server that was stalled again and again never accused anybody](2027-01-05-h2-stalled-server-never-accuses.md)
- [H3: a hung application was not evicted while the healthy ones were busy](2027-01-05-h3-hung-application-not-evicted.md)
- [H4: one dead path and one restart stopped a group of three for good](2027-01-05-h4-outsider-relay-keeps-group-down.md)
- [H5: a fleet of caches never recovered from a burst, and never said `BUSY`](2027-01-05-h5-fleet-never-recovers.md)
- [H6: the sidecar's client port deadlocked, and one stuck group held up the others](2027-01-05-h6-client-port-deadlocks.md)
- [H7: a close was not seen while a command waited](2027-01-05-h7-close-is-not-seen-while-a-command-waits.md)
- [H8: a large pipeline from a stock client deadlocked, partly applied](2027-01-05-h8-large-pipeline-deadlocks.md)
- [H9: after `remove`, a server never found the next group for those keys](2027-01-05-h9-removed-group-hides-its-successor.md)
- [H10: a stale DNS answer was kept for ever if another server listened there](2027-01-05-h10-stale-dns-answer.md)
- [H11: a member that answered questions but got no data was never evicted](2027-01-05-h11-member-that-passes-no-data.md)
- [H12: a majority that was joined by a slow path stayed in a minority for good](2027-01-05-h12-majority-on-a-slow-path.md)
- [H13: a verdict that would have dropped too many dropped nobody](2027-01-05-h13-too-many-cut-off.md)
- [H14: a joiner with a much smaller budget hung its group](2027-01-05-h14-joiner-with-a-small-budget.md)
- [H15: owners with many decisions in flight froze their own servers](2027-01-05-h15-busy-owners-freeze.md)
- [H16, in part: lowering `evict_after_ms` overflowed a shift in probation](2027-01-05-h16-probation-overflow.md)
- [H16: a reload could end a server](2027-01-05-h16-reloads-end-servers.md)

## Other promises

- [P1: a graceful leave made a healthy member report a minority](2027-01-05-p1-installer-taken-for-silent.md)
- [P2, in part: a long cut took more than five seconds to fetch](2027-01-05-p2-long-cut.md)
- [P2: stalled handshakes outlasted the heal](2027-01-05-p2-stalled-handshakes.md)
- [P3: a write that was never sent got `INDOUBT`](2027-01-05-p3-unsent-write-in-doubt.md)
- [P4: the ledger forgot the records that were about to be needed](2027-01-05-p4-ledger-forgets.md)
- [P5: the cache's errors came long after their deadlines](2027-01-05-p5-late-errors.md)
- [P6, first half: an edit to a roster of one halted the group](2027-01-05-p6-edit-to-one-server-halts.md)
- [P6, second half: one crash halted a group of three](2027-01-05-p6-one-crash-halts-a-group-of-three.md)
- [P7, in part: a server never rejoined while a moderate load lasted](2027-01-05-p7-never-rejoins-under-load.md)
- [P7: between regions a dial through a relay always timed out](2027-01-05-p7-relay-between-regions.md)
- [P8: one slow member does delay others (open)](2027-01-05-p8-one-slow-member-delays-others.md)
- [P9: large requests or replies closed a healthy connection](2027-01-05-p9-large-messages-close-a-connection.md)
- [P10: a note that later ones had replaced held up recovery](2027-01-05-p10-replaced-note-holds-up-recovery.md)
- [P11: changing the authority as documented locked OpenSSL clients out](2027-01-05-p11-changing-the-authority.md)
- [P12: offered chunks outgrew the budget](2027-01-05-p12-offered-chunks.md)
- [P12, in part: two views each overshoot the budget](2027-01-05-p12-two-views-overshoot.md)
- [P13: a path that failed just before a flush cost a healthy member its place](2027-01-05-p13-path-fails-at-a-flush.md)
- [P14, in part: `leave` refused sends that it had taken](2027-01-05-p14-leave-refuses-sends.md)
- [P14: a second SIGTERM waited for DNS](2027-01-05-p14-second-sigterm-waits-for-dns.md)
- [P15: a member can forge a message's sender](2027-01-05-p15-forged-sender.md)
- [P16: after congestion, a slow path in a large view was not gone around](2027-01-05-p16-slow-path-after-congestion.md)

## Found later, with no id

- [Stale files' `carry_on` was believed against a note that said `halt`](2027-01-05-n-carry-on-against-a-note.md)
- [A client took a channel's empty snapshot for its group's state](2027-01-05-n-client-takes-a-channels-snapshot.md)
- [A coordinator whose large packets were lost kept everyone else from leading](2027-01-05-n-coordinator-behind-lossy-paths.md)
- [A member ignored the decision that it had voted for, if only a joiner could tell it](2027-01-05-n-decision-from-a-joiner-ignored.md)
- [A long run of early entries froze a member that uses `owners`](2027-01-05-n-early-terms-freeze-a-member.md)
- [A founder that was a view behind dropped sales that it held](2027-01-05-n-founder-a-view-behind.md)
- [A founder gave up its epoch again and again, for what it was replayed](2027-01-05-n-founder-over-its-budget.md)
- [A group never formed anew, if its founder and a survivor did not name each other](2027-01-05-n-founder-that-a-survivor-does-not-name.md)
- [A group with a short timeout cost its server a place in other groups](2027-01-05-n-hasty-group-evicts-from-others.md)
- [A learner waited a minute for a hung donor](2027-01-05-n-hung-donor.md)
- [`init` said "not started" of a group that it had started](2027-01-05-n-init-fails-although-the-group-starts.md)
- [A long leave ended like a crash if its client then went](2027-01-05-n-long-leave-ends-like-a-crash.md)
- [Made-up names in a peer's answers took memory without limit](2027-01-05-n-made-up-names.md)
- [A new epoch stopped a survivor halfway through loading its snapshot](2027-01-05-n-new-epoch-stops-a-load-halfway.md)
- [The only state was taken for one of two histories](2027-01-05-n-one-state-taken-for-two-histories.md)
- [The simulator blamed a server for a short stop of its clock](2027-01-05-n-oracle-missed-a-short-stop-of-the-clock.md)
- [An outsider's claims could hide a split](2027-01-05-n-outsider-hides-a-split.md)
- [Relay passes could be predicted](2027-01-05-n-predictable-relay-passes.md)
- [A relay that lost large packets kept a slow path from being used](2027-01-05-n-relay-that-loses-large-packets.md)
- [A server that was taken off the roster left its sends in doubt, with no fault](2027-01-05-n-retiring-drops-sends.md)
- [Under `auto_init`, a server that slept through a move went by an old roll call](2027-01-05-n-roll-call-outlives-a-run.md)
- [A cache server dialled itself, and told its operator to correct the address](2027-01-05-n-server-dials-itself.md)
- [A snapshot with an impossible share ended a cache server](2027-01-05-n-share-in-a-snapshot.md)
- [A disk that hung for ten seconds cost a group its only state](2027-01-05-n-slow-disk-drops-the-only-state.md)
- [A small window kept a learner out, or made a storm of views](2027-01-05-n-small-windows-keep-a-learner-out.md)
- [A learner took a snapshot of another epoch, and the group later saw two histories](2027-01-05-n-snapshot-of-another-epoch.md)
- [A joiner took a snapshot whose logs it could not read](2027-01-05-n-snapshot-without-logs.md)
- [A group whose servers were all starved got no view (partly open)](2027-01-05-n-starved-group-gets-no-view.md)
- [A starved on-sale leaves buyers unanswered (open)](2027-01-05-n-starved-sale.md)
- [A large group whose servers were all throttled recovered late](2027-01-05-n-throttled-large-group-recovers-late.md)
- [Under `auto_init`, two overlapping roll calls started two primaries](2027-01-05-n-two-rolls-start-two-primaries.md)
- [O2: the `force` that `status` printed could fail](2027-01-05-o2-force-as-printed.md)
- [An abandoned refill overwrote later sales](2027-01-06-n-abandoned-refill.md)
- [A survivor's backlog took the room that its snapshot needed](2027-01-06-n-backlog-takes-the-snapshots-room.md)
- [A channel's reader skipped messages with no `missed`](2027-01-06-n-channel-gap-with-no-word.md)
- [An error for one key made stock clients repeat a pipeline's writes](2027-01-06-n-clients-resend-pipelines.md)
- [One path that kept clogging cost a healthy member its place at a flush](2027-01-06-n-clogged-path-at-a-flush.md)
- [Discarding a side that had not met the other did not halt the group](2027-01-06-n-discarding-an-unmet-side.md)
- [A member that was distant from the start was evicted and rejoined for ever](2027-01-06-n-distant-from-the-start.md)
- [A write that got `INDOUBT` could land after a read that was pipelined behind it](2027-01-06-n-doubtful-write-behind-a-read.md)
- [`force` passed over a learner that was loading a later snapshot](2027-01-06-n-force-passes-over-a-loading-learner.md)
- [Former groups outgrew the dry run, and blocked `reload` and `force`](2027-01-06-n-former-groups-outgrow-the-dry-run.md)
- [Two escapes in inline commands were stored as letters](2027-01-06-n-inline-escapes.md)
- [A failed write of `known-groups.json` was not tried again, and nothing showed it](2027-01-06-n-known-groups-unwritten.md)
- [Two learners held 489 keys each, and `force` started empty](2027-01-06-n-learners-with-equal-counts.md)
- [A leave evicted the third member, and the leaver went with the other copy](2027-01-06-n-leave-evicts-the-third.md)
- [Two leavers were kept, and the only member that stayed was dropped](2027-01-06-n-leavers-kept-ahead-of-a-laggard.md)
- [A mark from another server in the same process acknowledged events](2027-01-06-n-mark-of-another-server.md)
- [A view of two asks for `force` during a move, with nothing missing](2027-01-06-n-needless-halts-in-a-move.md)
- [One group that was not running locked ioredis out of a whole server](2027-01-06-n-one-loading-group-locks-clients-out.md)
- [Two orders ignored the groups of earlier files, and seats were sold twice](2027-01-06-n-orders-ignore-earlier-files.md)
- [A rebuilt server said that it was ready although its group missed it](2027-01-06-n-ready-though-out-of-its-group.md)
- [A refill overwrote sales in a healthy group with the same prefix](2027-01-06-n-refill-of-a-shared-prefix.md)
- [A part that was refused with `ERR` ended its snapshot](2027-01-06-n-refused-part-ends-a-snapshot.md)
- [`reload` succeeded before the servers that had left had saved the move](2027-01-06-n-reload-and-departing-notes.md)
- [`reload` exited with 0 when every server of a moving group fell silent](2027-01-06-n-reload-succeeds-when-all-fall-silent.md)
- [A retired server threw away the only copy of committed sales](2027-01-06-n-retired-server-drops-the-cut.md)
- [Several members behind partial black holes hold a majority up](2027-01-06-n-several-partial-black-holes.md)
- [Equally slow applications lost their places, or had no stable send, while others came and went](2027-01-06-n-slow-applications-under-churn.md)
- [One bad bit on a joiner's disk became its state](2027-01-06-n-spill-has-no-checksum.md)
- [A story and the outside check's driver had been loosened](2027-01-06-n-tests-that-had-been-loosened.md)
- [Two truthful forces look like two primaries](2027-01-06-n-true-forces-look-like-two-primaries.md)
- [A write behind a read of its key waited twice for its error](2027-01-06-n-write-waits-twice.md)
- [The cache deleted any file named `probe` in its data directory](2027-01-06-o-cache-deletes-a-file-named-probe.md)
- [A `NEXT` after `left` read a channel](2027-01-06-o-channel-read-after-left.md)
- [A damaged `known-groups.json` was overwritten, and `force` then overlooked a successor](2027-01-06-o-damaged-list-overwritten.md)
- [`force` overlooked the silent roster of a file that had been put back, and seats were sold twice](2027-01-06-o-force-overlooks-a-roster-that-was-put-back.md)
- [Four seeds that recover too slowly (open)](2027-01-06-o-four-slow-recoveries.md)
- [A halted group kept its expired keys](2027-01-06-o-halted-group-keeps-expired-keys.md)
- [A dead founder's last answer was taken for a second primary](2027-01-06-o-last-answer-of-a-dead-founder.md)
- [A pipeline whose end arrived after its first error was resent](2027-01-06-o-late-end-of-a-pipeline.md)
- [A cache server that waited to leave served none of its keys](2027-01-06-o-leaver-holds-keys-up.md)
- [A leaver in a minority went at once, with the last copy of committed sends](2027-01-06-o-leaver-in-a-minority.md)
- [A server that was being stopped refused the `force` that `status` printed](2027-01-06-o-leaver-refuses-force.md)
- [A server that was stopped went too soon](2027-01-06-o-leavers-go-too-soon.md)
- [A note from another cluster halts a healthy group (open)](2027-01-06-o-note-of-another-cluster.md)
- [Two tests failed when the shell that had started them ended](2027-01-06-o-paused-servers-woken-by-the-kernel.md)
- [A server that rejoined a halted group was ready for a moment](2027-01-06-o-ready-for-a-moment-while-halted.md)
- [A rebuilt server said that it was ready although the last member of its group missed it](2027-01-06-o-ready-though-one-member-misses-it.md)
- [The cache forgot replies that were still awaited](2027-01-06-o-recent-replies-forgotten.md)
- [A tool that reconnected shed its `REFILL` line](2027-01-06-o-reconnecting-tool.md)
- [A refill went into a halt for which its file was not made](2027-01-06-o-refill-names-its-halt.md)
- [The refill that `status` printed erased the sales of a healthy group](2027-01-06-o-refill-without-a-password.md)
- [`reload` exited with 0 while the whole old roster was serving](2027-01-06-o-reload-beside-a-second-primary.md)
- [A note that `remove` could not delete was never tried again](2027-01-06-o-remove-cannot-be-repeated.md)
- [`remove` succeeded while a group's whole roster was silent and still selling](2027-01-06-o-remove-overlooks-a-silent-roster.md)
- [A `RESUME` went through behind a refill that had lost its first line](2027-01-06-o-resume-after-a-lost-refill-line.md)
- [A `RESUME` with half of its guard opened the group](2027-01-06-o-resume-with-half-a-guard.md)
- [Five seeds that failed after the fixes for leavers](2027-01-06-o-seeds-after-the-fixes-for-leavers.md)
- [A side that ended before the two had met told nobody (partly open)](2027-01-06-o-side-that-ended-unmet.md)
- [A side with no majority, off the other's roster, never stopped the other](2027-01-06-o-side-with-no-majority.md)
- [A sleeper stopped a healthy group, although every order was true](2027-01-06-o-sleeper-stops-a-healthy-group.md)
- [Stopping one of the last holders lost stable sends (partly open)](2027-01-06-o-stopping-one-of-the-last-holders.md)
- [At the cache, a stuck group held up large commands for the others](2027-01-06-o-stuck-cache-group-takes-the-memory.md)
- [Three faults in a cache server's wait before it leaves](2027-01-06-o-the-wait-before-a-leave.md)
- [Two fixes for leavers each caused a fault in the wait](2027-01-06-o-two-faults-in-a-leavers-wait.md)
- [A data directory that could not be listed was taken for an empty one](2027-01-06-o-unreadable-directory-looks-new.md)

## Found in 0.2.0

- [H17: a slow disk prevented a view](2027-01-09-h17-a-slow-disk-prevents-a-view.md)
- [H18: an outsider's relay stopped a group](2027-01-09-h18-an-outsiders-relay-stops-a-group.md)
- [H19: two large reads at once were never answered, and hung other buyers](2027-01-09-h19-put-off-for-ever.md)
- [One panic in `apply` ended every Go replica](2027-01-09-h37-a-panic-in-apply.md)
- [ioredis 5 hung with the manual's setting](2027-01-09-h40-ioredis-5-hangs.md)
- [Python's `unix://` never connected](2027-01-09-h41-python-unix-url.md)
- [A Python call outlasted its timeout](2027-01-09-p33-a-call-outlasts-its-timeout.md)
- [S9: keys with one hash crashed every owner](2027-01-09-s9-keys-with-one-hash.md)
- [One `PermissionError` in `apply` destroyed a group](2027-01-09-w20-an-oserror-in-apply.md)
- [Tuple keys, NaN or infinity lost the state at a restart](2027-01-09-w21-a-state-that-json-cannot-carry.md)
- [A snapshot changed the state](2027-01-09-w22-a-snapshot-changed-the-state.md)
- [One replica skipped a command that another applied](2027-01-09-w23-a-command-that-one-replica-cannot-read.md)
- [W24: a repeated restore opened a group with wrong seats](2027-01-09-w24-a-repeated-restore.md)
- [W25: a write that got `INDOUBT` landed on top of a later one](2027-01-09-w25-late-write-in-doubt.md)
- [`Close` saved nothing after a change of token](2027-01-09-w29-close-saved-nothing-after-a-change-of-token.md)
- [W30: `reload` succeeded before a group was durable](2027-01-09-w30-reload-before-the-disk.md)
- [W31: `restore --resume` opened a copy of a halted group](2027-01-09-w31-a-backup-of-a-halted-group.md)
- [W32: `backup` replaced the only copy of a lost group](2027-01-09-w32-backup-replaced-the-only-copy.md)
- [W33: `backup` with an old fleet file left a group out](2027-01-09-w33-backup-with-an-old-file.md)
- [W38: under `auto_init`, a cache without its volumes sold everything again](2027-01-09-w38-auto-init-without-volumes.md)
- [`resume` opened a group whose repair had been lost](2027-01-09-w40-resume-after-a-lost-repair.md)
- [`resume` said `Unavailable`, and had opened the group](2027-01-09-w41-resume-said-unavailable.md)
- [A retried command was applied twice](2027-01-09-w42-a-retry-without-its-record.md)
- [A forked worker's answer went to its parent's call](2027-01-09-w43-a-forked-worker.md)
- [A late `hold` undid a release or an extension](2027-01-09-w44-a-late-hold.md)
- [The two example shops sold one seat twice](2027-01-09-w45-the-shops-read-urls-differently.md)
- [redis-py ran a transaction twice with its retries off](2027-01-09-w46-redis-py-repeats-a-transaction.md)
- [W47: the cache's own errors made libraries resend a pipeline that partly ran](2027-01-09-w47-errors-that-invite-a-resend.md)
- [W48: a paused server confirmed a sale after a loss, a `RESUME` and a second sale](2027-01-09-w48-confirmation-after-a-pause.md)
- [W49: a second `JOIN` forgot a move](2027-01-09-w49-a-second-join-forgets-a-move.md)

## Found in 0.2.0, or in the cures that followed it

- [An abandoned refill at a paused server outlived a restore](2027-01-09-abandoned-refill-at-a-paused-server.md)
- [A changed default gave one member of a set another's patch](2027-01-09-a-changed-default-misnamed-a-sets-members.md)
- [One failed read of `known-orders.json` kept a group from resuming](2027-01-09-a-failed-read-of-the-known-orders.md)
- [A server set its own log aside if that outgrew its budget](2027-01-09-a-load-judged-by-the-budget.md)
- [Faults in `deploy/` that were found by reading](2027-01-09-faults-in-deploy.md)
- [H17: a slow disk prevented a view](2027-01-09-h17-a-slow-disk-prevents-a-view.md)
- [H18: an outsider's relay stopped a group](2027-01-09-h18-an-outsiders-relay-stops-a-group.md)
- [H19: two large reads at once were never answered, and hung other buyers](2027-01-09-h19-put-off-for-ever.md)
- [H20: servers that shared 150 groups never came back from a pause](2027-01-09-h20-a-burst-of-answers.md)
- [H24. A hung client was chosen as founder over a healthy one](2027-01-09-h24-hung-founder.md)
- [H25: forwarded replies took memory without limit](2027-01-09-h25-kept-changes-held-replies.md)
- [H26: a script that read similar records froze each owner](2027-01-09-h26-similar-records.md)
- [H27: many expiries beside pattern subscribers evicted each owner](2027-01-09-h27-expiries-beside-patterns.md)
- [H28: one message took gigabytes](2027-01-09-h28-a-copy-for-each-subscriber.md)
- [H29: `SCRIPT LOAD` took gigabytes](2027-01-09-h29-a-copy-for-each-group.md)
- [H30: runaway scripts in several groups got a server evicted](2027-01-09-h30-runaways-in-several-groups.md)
- [H31: one failed sync of the directory refused writes until a restart](2027-01-09-h31-a-failed-sync-latches.md)
- [H32: no write worked on a file system without `fallocate`](2027-01-09-h32-no-fallocate.md)
- [H33: a full XFS disk could be neither freed nor restarted on](2027-01-09-h33-a-full-xfs-disk.md)
- [H34: full btrfs disks stopped reads](2027-01-09-h34-a-full-btrfs-disk.md)
- [H35: making a group durable on full disks stopped reads](2027-01-09-h35-made-durable-on-full-disks.md)
- [H36: disks that filled during a large write stopped reads](2027-01-09-h36-a-half-sent-decision.md)
- [One panic in `apply` ended every Go replica](2027-01-09-h37-a-panic-in-apply.md)
- [A Sentinel client stayed at an owner that was cut off](2027-01-09-h38-a-sentinel-client-stayed.md)
- [node-redis never heard of a new owner](2027-01-09-h39-node-redis-never-heard.md)
- [ioredis 5 hung with the manual's setting](2027-01-09-h40-ioredis-5-hangs.md)
- [Python's `unix://` never connected](2027-01-09-h41-python-unix-url.md)
- [H44: certificates could not be renewed on Kubernetes](2027-01-09-h44-certificates-on-kubernetes.md)
- [H45: silent DNS took every thread that could write the log](2027-01-09-h45-lookups-fill-the-pool.md)
- [H46: SIGHUP killed a server that was starting](2027-01-09-h46-sighup-during-a-start.md)
- [H47: a restore that had opened only some groups could not be run again](2027-01-09-h47-half-opened-restore.md)
- [A state with a ZoneInfo time was lost at a graceful stop](2027-01-09-h48-a-zone-lost-the-state.md)
- [One order under two seats locked the other language out](2027-01-09-h49-shared-objects-across-languages.md)
- [Go refused a command with a time in a named zone](2027-01-09-h50-a-command-with-a-zone.md)
- [A Go replica could not rejoin while a string was not UTF-8](2027-01-09-h51-text-that-is-not-utf8.md)
- [H52: a starved relay left healthy servers' writes in doubt](2027-01-09-h52-starved-relay.md)
- [H53: a starved forwarder never answered a write](2027-01-09-h53-starved-forwarder.md)
- [H60: a graceful stop beside a slow disk stopped the group](2027-01-09-h60-a-stop-beside-a-slow-disk.md)
- [One wrong replica stopped the right ones](2027-01-09-h70-one-wrong-replica.md)
- [A forked worker kept a restarted replica out](2027-01-09-h71-an-orphan-kept-the-socket.md)
- [A URL with decode_responses never joined](2027-01-09-h72-decode-responses.md)
- [The checkout could not release seats in a full cache](2027-01-09-h73-the-checkout-in-a-full-cache.md)
- [Tally.java gave no snapshot while counts waited](2027-01-09-h74-tally-java-shared-its-pool.md)
- [Replicas rejoined for ever over an old rejection](2027-01-09-h75-rejoining-for-ever.md)
- [A halted replica's snapshot grew at each restart](2027-01-09-h76-a-snapshot-grew-at-each-restart.md)
- [States of their annotated type gave no snapshot](2027-01-09-h77-states-that-gave-no-snapshot.md)
- [A generic dataclass could not be a state](2027-01-09-h78-a-generic-state.md)
- [A changed default made a saved state unreadable](2027-01-09-h79-a-changed-record-in-a-set.md)
- [`MSETEX` at a frozen owner ended holds early](2027-01-09-msetex-after-a-freeze.md)
- [The other leads in the engine](2027-01-09-n-leads-of-the-engine.md)
- [One decision's news could be too large to send](2027-01-09-n-news-too-large.md)
- [Patterns were copied for every group without limit](2027-01-09-n-patterns-copied-for-every-group.md)
- [A script that ran out of stack kept its writes](2027-01-09-n-script-out-of-stack.md)
- [One fast clock postponed holds at every restart](2027-01-09-one-fast-clock-postponed-holds.md)
- [P17. A crash after a move to one server needed `force`](2027-01-09-p17-crash-after-a-move-to-one.md)
- [P18. One failed write halted a lone server that was growing](2027-01-09-p18-failed-write-while-growing.md)
- [P19: one power cut could empty every note](2027-01-09-p19-a-power-cut-empties-notes.md)
- [P22: `reload` accepted a file with other client addresses](2027-01-09-p22-other-client-addresses.md)
- [P29: at committed, an owner whose disk hung was not replaced](2027-01-09-p29-an-owner-whose-disk-hangs.md)
- [P30: large forwarded writes got `CLUSTERDOWN` from a healthy group](2027-01-09-p30-large-forwarded-writes.md)
- [P31: an idle server answered `BUSY`](2027-01-09-p31-busy-when-idle.md)
- [P32: one command on a large sorted set ran for three times the limit](2027-01-09-p32-prepaid-work.md)
- [A Python call outlasted its timeout](2027-01-09-p33-a-call-outlasts-its-timeout.md)
- [`restore` passed over an empty group whose keys all had deadlines](2027-01-09-restore-passed-over-a-group-of-holds.md)
- [A `RESUME` with a token followed a refill that had failed](2027-01-09-resume-with-a-token-after-a-failed-refill.md)
- [S9: keys with one hash crashed every owner](2027-01-09-s9-keys-with-one-hash.md)
- [S10: one long pattern or channel name hung a server or a group](2027-01-09-s10-costly-patterns.md)
- [S11: one set with a long name filled every disk](2027-01-09-s11-a-long-name-fills-disks.md)
- [S12: slow senders blocked everyone's large writes](2027-01-09-s12-slow-senders.md)
- [S13: `RESUME` allowed endless guesses at the operator's token](2027-01-09-s13-guesses-at-the-token.md)
- [Small faults in the operator's commands](2027-01-09-small-faults-in-the-operators-commands.md)
- [W30, W70 and W24 remained beside servers of 0.2.0](2027-01-09-the-operators-commands-beside-0.2.0.md)
- [W17: a crash soon after `init` or a move discarded every copy](2027-01-09-w17-a-log-without-its-note.md)
- [W18: one failed read discarded good logs](2027-01-09-w18-a-read-error-taken-for-damage.md)
- [W19. Servers that were called gone resumed, and sold every seat again](2027-01-09-w19-gone-servers-resume.md)
- [Ways round the first fences](2027-01-09-w19-ways-round-a-fence.md)
- [W19, P37 and P39. Fences that were forgotten, ignored or out of date](2027-01-09-w19-forgotten-and-outdated-fences.md)
- [W100 to W102, P38 and P100 to P102. More ways round a fence, and needless waits](2027-01-09-w100-more-ways-round-a-fence.md)
- [P104. A killed fleet took three times as long to sell again](2027-01-09-p104-slow-restart.md)
- [N4. The side that a false order made can end unreported](2027-01-09-n4-a-false-order.md)
- [A directory from another cluster halted a healthy group](2027-01-09-another-clusters-directory.md)
- [One `PermissionError` in `apply` destroyed a group](2027-01-09-w20-an-oserror-in-apply.md)
- [Tuple keys, NaN or infinity lost the state at a restart](2027-01-09-w21-a-state-that-json-cannot-carry.md)
- [A snapshot changed the state](2027-01-09-w22-a-snapshot-changed-the-state.md)
- [One replica skipped a command that another applied](2027-01-09-w23-a-command-that-one-replica-cannot-read.md)
- [W24: a repeated restore opened a group with wrong seats](2027-01-09-w24-a-repeated-restore.md)
- [W25: a write that got `INDOUBT` landed on top of a later one](2027-01-09-w25-late-write-in-doubt.md)
- [W26: a second process on one directory lost sales](2027-01-09-w26-no-lock-on-the-directory.md)
- [W27: a restart during a failing sync ruined the log](2027-01-09-w27-a-second-sync-proves-nothing.md)
- [W28: servers logged to files that a late mount had hidden](2027-01-09-w28-a-log-hidden-by-a-mount.md)
- [`Close` saved nothing after a change of token](2027-01-09-w29-close-saved-nothing-after-a-change-of-token.md)
- [W30: `reload` succeeded before a group was durable](2027-01-09-w30-reload-before-the-disk.md)
- [W31: `restore --resume` opened a copy of a halted group](2027-01-09-w31-a-backup-of-a-halted-group.md)
- [W32: `backup` replaced the only copy of a lost group](2027-01-09-w32-backup-replaced-the-only-copy.md)
- [W33: `backup` with an old fleet file left a group out](2027-01-09-w33-backup-with-an-old-file.md)
- [W34. `force` said that nothing was lost beside one old disk](2027-01-09-w34-force-beside-an-old-disk.md)
- [W35: an owner that was frozen with its clocks ended holds early](2027-01-09-w35-frozen-owner.md)
- [W36: a lone server's wrong clock ended every hold](2027-01-09-w36-lone-clock.md)
- [W37: damage to the last confirmed write counted as a torn write](2027-01-09-w37-damage-taken-for-a-tear.md)
- [W38: under `auto_init`, a cache without its volumes sold everything again](2027-01-09-w38-auto-init-without-volumes.md)
- [W39: a directory that was restored from a copy voted](2027-01-09-w39-a-copy-votes.md)
- [`resume` opened a group whose repair had been lost](2027-01-09-w40-resume-after-a-lost-repair.md)
- [`resume` said `Unavailable`, and had opened the group](2027-01-09-w41-resume-said-unavailable.md)
- [A retried command was applied twice](2027-01-09-w42-a-retry-without-its-record.md)
- [A forked worker's answer went to its parent's call](2027-01-09-w43-a-forked-worker.md)
- [A late `hold` undid a release or an extension](2027-01-09-w44-a-late-hold.md)
- [The two example shops sold one seat twice](2027-01-09-w45-the-shops-read-urls-differently.md)
- [redis-py ran a transaction twice with its retries off](2027-01-09-w46-redis-py-repeats-a-transaction.md)
- [W47: the cache's own errors made libraries resend a pipeline that partly ran](2027-01-09-w47-errors-that-invite-a-resend.md)
- [W48: a paused server confirmed a sale after a loss, a `RESUME` and a second sale](2027-01-09-w48-confirmation-after-a-pause.md)
- [W49: a second `JOIN` forgot a move](2027-01-09-w49-a-second-join-forgets-a-move.md)
- [W50. A roster that was restored from before a move became a second primary](2027-01-09-w50-restored-roster.md)
- [W51. A lone founder read replays that the next epoch lacked](2027-01-09-w51-lone-founders-replay.md)
- [W52: new subscribers starved a server's feed](2027-01-09-w52-starved-feed.md)
- [W53: subscribers missed a new group's first messages](2027-01-09-w53-new-group.md)
- [W54: a removed group was never forgotten](2027-01-09-w54-removed-group.md)
- [W55: a server that was cut off confirmed `PSUBSCRIBE`](2027-01-09-w55-cut-off-psubscribe.md)
- [W56: tracked prefixes had no limit](2027-01-09-w56-prefixes.md)
- [W57: a key that a script read was never invalidated](2027-01-09-w57-script-reads.md)
- [W58: messages to a channel that begins with `__key` were dropped](2027-01-09-w58-key-channels.md)
- [W59: a server that missed a reload left a group out](2027-01-09-w59-missed-reload.md)
- [W460: Lettuce with `BCAST` kept a sold seat after a null invalidation](2027-01-09-w460-bcast-got-only-a-null-invalidation.md)
- [W465: a `SCAN` that moved to another server left groups out](2027-01-09-w465-a-scan-that-moved.md)
- [H466, H467: hundreds of near caches get their server evicted](2027-01-09-h466-near-caches-evict-their-server.md)
- [W468: some reads of a `BCAST` client are never named](2027-01-09-w468-bcast-reads-that-are-never-named.md)
- [W60: `EXEC` ran unguarded after a refused `WATCH`](2027-01-09-w60-refused-watch.md)
- [W61: `WAIT` counted another group's members](2027-01-09-w61-wait.md)
- [W62: in a script, `KEYS` and `FLUSHDB` covered one group](2027-01-09-w62-a-script-saw-one-group.md)
- [W63: a script that passed -0 stopped half way](2027-01-09-w63-minus-zero.md)
- [W64: `cjson.decode` changed numbers](2027-01-09-w64-cjson-numbers.md)
- [W65: a flushed script came back](2027-01-09-w65-flushed-script.md)
- [W66: a small hash changed its order after a restart](2027-01-09-w66-order-of-a-shrunken-hash.md)
- [W67: one script's seed fixed other clients' draws](2027-01-09-w67-shared-seed.md)
- [W68: `force` opened a group under a stale survivor's `carry_on`](2027-01-09-w68-force-under-a-stale-file.md)
- [W69: `RESUME` succeeded after a refill whose writes were refused](2027-01-09-w69-resume-after-a-failed-refill.md)
- [W70: a backup from after a loss replaced the only copy](2027-01-09-w70-backup-after-a-loss.md)
- [W71: a group that was left out of the file hid another](2027-01-09-w71-a-left-out-group-hides-another.md)
- [A rolling upgrade cleared a doubt, and lost a sale](2027-01-09-w72-a-doubt-outlived-its-witnesses.md)
- [A Go map with times for keys sold a seat twice](2027-01-09-w73-a-time-as-a-key.md)
- [One sale took the seats of other rows](2027-01-09-w74-shared-rows-of-an-initial-state.md)
- [A StrEnum came back as a str](2027-01-09-w75-a-scalar-changed-its-class.md)
- [W76: a late `RESUME` with a token opened a half restored group](2027-01-09-w76-late-resume-with-a-token.md)
- [W77 and P35. `force` and `restore` raised a group's format](2027-01-09-w77-an-order-raises-the-format.md)
- [W78: an abandoned refill at a paused server outlived a restore](2027-01-09-w78-an-abandoned-refill-outlived-a-restore.md)
- [W79: a backup with an old file left out a group whose servers were silent](2027-01-09-w79-backup-omits-a-silent-group.md)
- [An error at a replay lost a confirmed sale](2027-01-09-w90-a-failure-at-a-replay.md)
- [A local failure was forgotten after 1,024 rejections](2027-01-09-w91-a-forgotten-rejection.md)
- [Replicas that failed at different steps differed](2027-01-09-w92-failures-at-different-steps.md)
- [A Go slice changed between nil and empty](2027-01-09-w93-nil-and-empty-slices.md)
- [A frozen Python object was split](2027-01-09-w94-a-frozen-object-was-split.md)
- [A confirmed sale was rejected once its only witness had gone](2027-01-09-w95-the-only-witness-had-gone.md)
- [A rejected command succeeded at a replay](2027-01-09-w96-a-rejection-succeeded-at-a-replay.md)
- [A shared Go slice gained room in a snapshot](2027-01-09-w97-a-slice-gained-room.md)
- [A snapshot moved a time to its reader's zone](2027-01-09-w98-a-time-moved-to-the-readers-zone.md)
- [A whole number as a float key lost the state at a stop](2027-01-09-w99-a-whole-number-as-a-float-key.md)
- [Replicas that failed with one text at different steps differed](2027-01-09-w150-one-text-at-different-steps.md)
- [A snapshot treated a set's members apart from all else](2027-01-09-w151-a-sets-members-had-names.md)
- [A float in an `int` field lost the state at a stop](2027-01-09-w152-a-float-in-an-int-field.md)
- [A frozen record's `cached_property` was lost](2027-01-09-w153-a-frozen-records-cached-property.md)
- [A Go pointer to a field of the state became a pointer to a copy](2027-01-09-w154-a-pointer-into-the-state.md)
- [W480. A Go snapshot dropped a map's values whose JSON methods need a pointer](2027-01-09-w480-pointer-methods-in-a-map.md)
- [H480. Steady failures in `apply` starved every call](2027-01-09-h480-steady-failures-starved-every-call.md)
- [H481. A leaver in doubt stopped its group for 20 s](2027-01-09-h481-a-leaver-in-doubt.md)
- [H482. An error at one replica stops a view of two (open)](2027-01-09-h482-an-error-in-a-view-of-two.md)
- [W482. A default replaced a value in the other language's snapshot](2027-01-09-w482-a-default-replaced-a-value.md)
- [W483. Adjacent Go slices shared memory only until a restore](2027-01-09-w483-adjacent-slices.md)
- [W481. A zone that one machine lacked left a Python replica different](2027-01-09-w481-a-missing-time-zone.md)
- [H332. Equal initial dicts stopped a Python replica](2027-01-09-h332-equal-initial-dicts.md)
- [An `OrderedDict` gave no snapshot after `move_to_end`](2027-01-09-h150-a-reordered-dict.md)
- [A replica took 30 s to notice that its sidecar's machine had rebooted](2027-01-09-h151-a-rebooted-sidecar.md)
- [An invalidation waits behind a read of a stalled group](2027-01-09-w149-invalidation-behind-a-stall.md)
- [A copy from before a `force` passes for a second primary](2027-01-09-p109-an-old-copy-passes-for-a-second-primary.md)
- [A founder was ready just before it reported a halt](2027-01-09-a-founder-was-ready-before-its-halt.md)
- [H110: a server whose own log has filled its disk stays out](2027-01-09-h110-a-full-log-keeps-its-server-out.md)
- [H120: a leaver did not admit its own slow learner](2027-01-09-h120-a-leavers-own-learner.md)
- [H121: a donor that was a little behind was evicted as it captured](2027-01-09-h121-a-donor-a-little-behind.md)
- [H130: compiling a script had no limit of time](2027-01-09-h130-compiling-had-no-limit.md)
- [H131: pipelined subscriptions froze the owner](2027-01-09-h131-pipelined-subscriptions.md)
- [H132: a bulk load beside `BCAST` clients froze their server](2027-01-09-h132-a-bulk-load-beside-bcast.md)
- [H133: a transaction of a million commands evicted the owner](2027-01-09-h133-a-million-commands.md)
- [H134: an eviction as the disks fill stops reads](2027-01-09-h134-an-eviction-as-the-disks-fill.md)
- [H170, H171. Many tracked prefixes starved listeners, and evicted their server](2027-01-09-h170-many-tracked-prefixes.md)
- [H21, H22, H23 and P23: members and learners were held to different measures of lag](2027-01-09-h21-one-measure-of-lag.md)
- [H61: two stops beside two slow disks stopped a group of five](2027-01-09-h61-two-stops-beside-slow-disks.md)
- [H62: after a crash, a server whose disk failed writes did not start](2027-01-09-h62-a-failed-write-ends-a-start.md)
- [P110: a log's files stayed large after its state had shrunk](2027-01-09-p110-files-stayed-large.md)
- [P111: a directory that was moved during a rollback loses its vote](2027-01-09-p111-moved-during-a-rollback.md)
- [P24: a client in a crash loop changed the view 16 times a second](2027-01-09-p24-a-crashing-client.md)
- [P25: an idle timer cut off a request that was in hand](2027-01-09-p25-idle-timer.md)
- [P26: a reply was lost after a pause that the group tolerated](2027-01-09-p26-a-reply-after-a-pause.md)
- [P240: no send became stable while views followed each other quickly](2027-01-09-p240-nothing-stable-under-quick-views.md)
- [P241: when a whole group was stopped, a leaver waited 3 s for nobody](2027-01-09-p241-a-leaver-waited-for-nobody.md)
- [P242: a distant member was dropped when its relay failed](2027-01-09-p242-distant-and-slow-members.md)
- [H243: a capture of over 3.5 s evicts the donor (open)](2027-01-09-h243-a-long-capture.md)
- [The outside check's `slow-links` fails behind a flood (open)](2027-01-09-slow-links-behind-a-flood.md)
- [P244: one large write on a long path made a minority](2027-01-09-p244-a-large-write-on-a-long-path.md)
- [H245: a server on a thin link never rejoined](2027-01-09-h245-no-rejoin-on-a-thin-link.md)
- [P246: on a thin link a flush fetched its cut four times (partly open)](2027-01-09-p246-a-cut-fetched-again-and-again.md)
- [H247: a crash just as `durable` was turned off left a view of two waiting for `force`](2027-01-09-h247-a-crash-as-durable-is-turned-off.md)
- [P27: a quick return failed after any other view change](2027-01-09-p27-quick-return-after-a-view.md)
- [P28: the crash of a server at a new address was not noticed at once](2027-01-09-p28-a-crash-at-a-new-address.md)
- [P34: under total order, commits stopped at 428 KiB and not 512](2027-01-09-p34-commits-under-total-order.md)
- [P36: a move failed requests if round trips took 250 ms or more](2027-01-09-p36-a-move-over-slow-paths.md)
- [P440: a starved server never went around a slow link](2027-01-09-p440-a-starved-server-keeps-a-slow-link.md)
- [P441: a group waited for `force`, and no server said so](2027-01-09-p441-a-learner-hides-the-need-for-force.md)
- [P442: a founder hung up on a server whose confirmation it needed](2027-01-09-p442-a-founder-hangs-up-on-a-participant.md)
- [P443: a restart needs `force` after an order that its founder has forgotten (open)](2027-01-09-p443-an-order-that-its-founder-forgot.md)
- [P40: `SPUBLISH` outside every prefix got `CLUSTERDOWN`](2027-01-09-p40-spublish-outside-every-prefix.md)
- [P41: owners took turns on equally slow disks](2027-01-09-p41-owners-take-turns.md)
- [`pcall` with many results aborted a debug build](2027-01-09-pcall-aborted-a-debug-build.md)
- [A server started with a cache's settings at the top of its file, and said nothing](2027-01-09-settings-at-the-top-of-the-file.md)
- [Short scripts were refused on a starved machine, and queued behind runaways](2027-01-09-short-scripts-beside-starvation-and-runaways.md)
- [Two known issues that deleting a rule cured](2027-01-09-two-deleted-rules.md)
- [W103. `force --absent` says that nothing is lost, beside the stopped servers of a later epoch](2027-01-09-w103-absent-servers-of-a-later-epoch.md)
- [W104, W105, P105, P106, and what is left of W39, W50 and P37](2027-01-09-w104-what-gaps-in-the-record-leave.md)
- [W104. The gone resumed beside servers that had lost their records unnoticed](2027-01-09-w104-a-missing-record.md)
- [P105. A fleet that gained a server beside a dead one needed `force` after a power cut](2027-01-09-p105-a-gap-beside-a-dead-server.md)
- [P37, P106 and P107. Outdated records of orders held up restarts](2027-01-09-p37-outdated-records.md)
- [P38. A gone server's note stopped the group that took over its keys](2027-01-09-p38-a-gone-servers-note.md)
- [P200. The record of an order that failed held up a restart](2027-01-09-p200-a-failed-order.md)
- [P202. A founder of 0.2.0 leaves the others a useless pass](2027-01-09-p202-a-useless-pass.md)
- [W400. A record that missed an order during a rollback looked whole](2027-01-09-w400-an-order-during-a-rollback.md)
- [W401. One rolled-back founder could call its order failed](2027-01-09-w401-a-founders-word-alone.md)
- [P402. `init` after the removal of a fleet's only group ended its rollback](2027-01-09-p402-init-ends-a-rollback.md)
- [P403. A server that missed a `remove` stops a later group's restart (open)](2027-01-09-p403-a-missed-removal.md)
- [P404. A member that missed a move waits for the new fleet file (open)](2027-01-09-p404-a-missed-move.md)
- [P333. `status` compared two machines' clocks](2027-01-09-p333-status-compares-two-clocks.md)
- [P307. Gone servers that return with their state hold up the next restart (partly open)](2027-01-09-p307-the-gone-hold-up-a-restart.md)
- [H405. An order for many groups stalled every server for good](2027-01-09-h405-an-order-for-many-groups.md)
- [W406. The manual allowed a bare `RESUME` of a group that was already halted](2027-01-09-w406-resume-after-an-earlier-halt.md)
- [W105. Under `auto_init`, the gone started again beside a first server of 0.2.0](2027-01-09-w105-a-roll-of-0.2.0.md)
- [W130: `CLIENT CACHING NO` outlasted the next command](2027-01-09-w130-client-caching-outlasted-its-command.md)
- [W170. The advice of `force` gave a log that was set aside its vote back](2027-01-09-w170-advice-gives-a-set-aside-log-its-vote.md)
- [W171. A second SIGTERM made `dev` kill its servers while they saved](2027-01-09-w171-a-second-sigterm-ends-the-saves-of-dev.md)
- [W300. A log proved that nothing was lost, beside the note of a later group of the same name](2027-01-09-w300-a-note-of-another-identity.md)
- [P300. True orders were taken for two primaries](2027-01-09-p300-false-second-histories.md)
- [P301. A recovery that was overtaken made a later one need `force`](2027-01-09-p301-an-overtaken-recovery.md)
- [P302. A durable group reported a loss although its logs had everything](2027-01-09-p302-views-that-overflow.md)
- [P303. A stop and a crash in a view of two halt a group that is not durable (open)](2027-01-09-p303-a-stop-and-a-crash.md)
- [P304. A `force` must be repeated after a crash in its first moments (open)](2027-01-09-p304-a-force-that-is-cut-short.md)
- [W301. Kubernetes killed a server that had not saved after an hour](2027-01-09-w301-kubernetes-killed-a-saving-server.md)
- [S300 to S302. Three limits of security that had no test (open)](2027-01-09-s300-limits-of-security.md)
- [W302. Five pieces of advice could lose data](2027-01-09-w302-advice-that-was-not-safe.md)
- [W303. A roster of one lost part of the state that it had entered a view with](2027-01-09-w303-a-lone-servers-unlogged-send.md)
- [H300. `reload` and `remove` each asked for the other](2027-01-09-h300-reload-and-remove.md)
- [P305. Leavers with small disks block a move that also makes a group durable (open)](2027-01-09-p305-leavers-with-small-disks.md)
- [P306. A lone server's crash kept a repeated restore from opening its group](2027-01-09-p306-a-repeated-restore-and-postponed-deadlines.md)
- [P308. A lone server's clean stop after a failed write needed `force`](2027-01-09-p308-a-stop-after-a-failed-write.md)
- [P425. A safe group needs `force` after failed writes and a power cut (open)](2027-01-09-p425-failed-writes-and-a-power-cut.md)
- [H221. A full disk could not rename the end mark (partly open)](2027-01-09-h221-no-room-for-the-end-mark.md)
- [W420. A server gave up the last good copy for a damaged log](2027-01-09-w420-a-state-dropped-for-a-damaged-log.md)
- [W500: `force` rewrote the note that a proof read](2027-01-09-w500-force-rewrote-the-note-that-a-proof-read.md)
- [A test of a slow owner ran out of steps](2027-01-09-a-takeover-test-ran-out-of-steps.md)
- [H152. Each system error cost a pass over the state](2027-01-09-h152-a-pass-for-each-failure.md)
- [H220: a slow snapshot kept a durable member out](2027-01-09-h220-a-slow-checkpoint.md)
- [H276: Lettuce cannot connect while its first sentinel is cut off (open)](2027-01-09-h276-lettuce-asks-one-sentinel.md)
- [H330. Replicas' idle connections filled a sidecar for good](2027-01-09-h330-idle-connections-filled-a-sidecar.md)
- [H331. Two wrong replicas kept the right one out](2027-01-09-h331-two-wrong-copies.md)
- [No bug: a crash just after a SIGHUP that turns `durable` on](2027-01-09-n-a-crash-as-a-group-becomes-durable.md)
- [Three expected failures of restarts](2027-01-09-n-three-expected-failures-of-restarts.md)
- [P220: another cluster's directory of 0.2.0 halts a healthy group](2027-01-09-p220-a-directory-of-0.2.0-from-another-cluster.md)
- [P221: a server that missed a flush kept its large files](2027-01-09-p221-a-server-that-missed-a-flush.md)
- [P222: a log has no bound while its checkpoint is late](2027-01-09-p222-a-log-with-no-bound.md)
- [P223: a rejoining server takes more than its budget](2027-01-09-p223-a-rejoining-server.md)
- [P224: on very slow disks, a view takes over five seconds](2027-01-09-p224-two-syncs-delay-a-view.md)
- [P225: a durable cache server's memory doubles under faults](2027-01-09-p225-memory-of-the-disks-threads.md)
- [P274: an operator's `SCAN` ended a restore](2027-01-09-p274-a-scan-ended-a-restore.md)
- [P275: `status` said `ok` while long keys got `OOM`](2027-01-09-p275-ok-while-long-keys-get-oom.md)
- [P277 to S281: five limits of the cache that had no test (open)](2027-01-09-p277-to-s281-five-limits-of-the-cache.md)
- [P282: one long sync among slow disks evicted a member](2027-01-09-p282-one-long-sync-among-slow-disks.md)
- [P330. The checkout example could not buy in a full cache](2027-01-09-p330-the-checkout-in-a-full-cache.md)
- [P332. A plain command was taken for a runaway transaction](2027-01-09-p332-a-command-taken-for-a-runaway.md)
- [P501. `backup` said nothing of a contested group](2027-01-09-p501-backup-was-silent-beside-a-contested-group.md)
- [W110: a write that was damaged on both its disks was lost in silence](2027-01-09-w110-one-write-damaged-on-two-disks.md)
- [W155. A record's own check refused the state's snapshot](2027-01-09-w155-a-check-refused-a-snapshot.md)
- [W220: the lock missed a server of 0.2.0 that was waiting](2027-01-09-w220-a-waiting-server-of-0.2.0.md)
- [W221: a copy with no end mark voted](2027-01-09-w221-a-copy-with-no-end-mark.md)
- [W222: a copy that undid the writes of a rollback voted](2027-01-09-w222-a-copy-during-a-rollback.md)
- [W270: Lettuce and Redisson kept a sold seat after a null invalidation](2027-01-09-w270-a-null-invalidation-was-ignored.md)
- [W271: an ioredis subscriber was deaf for good after a cut](2027-01-09-w271-ioredis-forgot-its-subscriptions.md)
- [W273: a rollback made an old refill file good again](2027-01-09-w273-a-rollback-lost-the-count-of-halts.md)
- [W330. Python passed over a command that only Go can parse](2027-01-09-w330-a-command-that-only-go-parses.md)
- [W331. A runtime error in a loop over a map left Go replicas different](2027-01-09-w331-a-runtime-error-in-a-sweep.md)
- [W332. A Go command's time took the machine's zone](2027-01-09-w332-a-commands-time-took-the-local-zone.md)
- [W333. `resume` accepted a repair that a replay had lost](2027-01-09-w333-a-repair-lost-at-its-replay.md)
- [W334 and P331. A Python command or result changed when it was read](2027-01-09-w334-a-hook-ran-twice.md)
- [W335. Replicas began from different initial states](2027-01-09-w335-unlike-initial-states.md)
- [W336. A snapshot parted equal Go times whose offset is no whole hour](2027-01-09-w336-half-hour-offsets.md)
- [W337. The only right replica leaves with a confirmed command](2027-01-09-w337-the-only-right-replica-leaves.md)
- [W502. A member's old disk outranks a joiner's later state](2027-01-09-w502-an-old-disk-outranks-a-joiner.md)
- [P503. Files once stayed large after the state had shrunk (open)](2027-01-09-p503-files-once-stayed-large.md)
