# The promises, then and now

An independent reviewer, who wrote none of the product, compared each of [the review's 143 promises](2027-01-05-promise-check.md) with the documents at 273bfce, and read every line of them that had changed since 20d61ca.
The reviewer then looked for what holds each promise that the review's check does not, and followed the README as a new user.

## Promises that are weaker

A promise that is not in these two tables is in the documents at least as strongly as before. That does not mean that the code always keeps it: the exceptions are the README's [known issues](../docs/known-issues.md).

**As the cost of a fix**

| promise | what the documents now say | why |
| --- | --- | --- |
| L18, S10 | A founder is given replays whatever the origin. | Two survivors may each hold a sale that the other lacks: [W4](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md#the-sentence-that-this-fix-takes-back). |
| L33, O8, and so O16, O17 and S16 | A group waits for `force` after a reboot of all its servers or applications, and after losing its majority and a note. | Servers that a group has left look just the same: [W7](bugs/2027-01-05-w7-second-primary-without-an-order.md). |
| L32 | Of two primaries that meet, at least one stops. Both do only if each names a server of the other. | Otherwise any outsider could stop a group: [S4](bugs/2027-01-05-s4-outsider-stops-a-group.md). |
| The third assumption | A note that a later one of its epoch has replaced no longer counts as naming a server, so slightly more is assumed. | Such a note held up recovery for ever: [P10](bugs/2027-01-05-p10-replaced-note-holds-up-recovery.md). |
| C16 | The same words, but `committed` is no longer the default. By default buyers wait for a stalled member. | [W2](bugs/2027-01-05-w2-answer-at-stable.md). |
| C16 | At `committed`, an `OOM`, and a delete from a nearly full group, wait for every member. | [W14](bugs/2027-01-05-w14-oom-after-a-delete.md). |
| C20 | A connection with little unanswered can get `BUSY` while the whole fleet is overloaded. That is a known issue: [an attempt to restore the promise](bugs/2027-01-05-h5-fleet-never-recovers.md#an-attempt-to-refuse-no-modest-connection) was undone. | Such connections are the whole load there: [H5](bugs/2027-01-05-h5-fleet-never-recovers.md). |
| C13 | `RESUME` can answer `INDOUBT` too. | It used to answer `TRYAGAIN` after taking effect, which broke C6: [W13](bugs/2027-01-05-w13-resume-in-doubt.md). |
| O2, O5, O9 | A cache's `init`, and some `force`s, need every silent server to be named. No cache group is given keys while most of the fleet is absent. | [W9](bugs/2027-01-05-w9-two-groups-one-key.md). |
| C27 | Under `auto_init` the first server of the file calls every other while a group waits to start. | [W6](bugs/2027-01-05-w6-auto-init-starts-a-second-group.md). |
| L27 | A member that is reached through a relay is accused only after a second, or 1.5 s if that relay has just failed. | Its silence may be [the relay's](bugs/2027-01-05-n-relay-that-loses-large-packets.md). |
| L31 | On a long path, the answer that ends a minority may be up to 1.5 s old. | No fresher one can arrive: [H12](bugs/2027-01-05-h12-majority-on-a-slow-path.md). |
| L38 | A server's own stalls put off an accusation by a second at most. | A throttled server never accused anybody: [H2](bugs/2027-01-05-h2-stalled-server-never-accuses.md). |
| S4, S17 | A large `SEND` can answer `FULL`, and so can a `READ` with 4 MiB of replies behind it. | Both used to deadlock: [H6](bugs/2027-01-05-h6-client-port-deadlocks.md). |
| S20 | A sidecar may hold 128 MiB of waiting payloads and 64 MiB of unread replies more. | [H6](bugs/2027-01-05-h6-client-port-deadlocks.md) and [H8](bugs/2027-01-05-h8-large-pipeline-deadlocks.md). |
| S20 | A remote client whose full socket does not move for 30 s is closed. | It cannot be told from a dead one: [H7](bugs/2027-01-05-h7-close-is-not-seen-while-a-command-waits.md#a-close-behind-a-full-socket). |
| X12 | Replies to requests that the application has in hand are kept beyond 16 MiB for a peer. | The limit closed healthy connections: [P9](bugs/2027-01-05-p9-large-messages-close-a-connection.md). |
| X9 | A chain may have at most three intermediates. | [S1](bugs/2027-01-05-s1-one-handshake-freezes-a-server.md). |

**Because the old sentence was false**

| promise | what the documents now say | why it is not made true |
| --- | --- | --- |
| C3 | At `committed`, a survivor of a crashed majority may lack an answered write. | The answer comes before that member has it. At the new default the promise holds: [W2](bugs/2027-01-05-w2-answer-at-stable.md). |
| C2, C14 | A seat is sold once "but for the known issues". | What is left of [W7](bugs/2027-01-05-w7-second-primary-without-an-order.md) and [W9](bugs/2027-01-05-w9-two-groups-one-key.md#the-force-of-a-remembered-group) looks to every server that answers like a run that must recover. |
| X9 | A member can forge the sender of a message in its group. | Only signatures would prevent it, and **they were not attempted**: [P15](bugs/2027-01-05-p15-forged-sender.md). |
| L34 | A server that slept through a move, and whose old peers are gone, rejoins only once it has a file with the agreed roster. | Otherwise any outsider could pose as its group: [S4](bugs/2027-01-05-s4-outsider-stops-a-group.md#a-server-that-remembers-the-group-follows-no-caller). |
| L35, C8 | A member that lies can fill a cache's store beyond its limit: by writes, up to the limit for each member, and by a forged view or a snapshot, without end. | A ceiling [lost confirmed writes, and was undone](bugs/2027-01-05-s7-peer-takes-memory.md#a-ceiling-for-the-store-which-was-undone). A safer one [now bounds writes](bugs/2027-01-05-s7-peer-takes-memory.md#a-ceiling-for-each-partition). |
| X10 | Revoking a key takes new tokens and a rolling restart too, and a server that missed the edit talks to it until it has caught up. | Every server holds the tokens, and one that was away cannot know: [S3](bugs/2027-01-05-s3-revoked-key-still-obeyed.md). |
| S13 | A closed connection whose command was still waiting gives up its seat after five to ten seconds. | It used to keep it. The client may have closed only its own side: [H7](bugs/2027-01-05-h7-close-is-not-seen-while-a-command-waits.md). |
| O14 | After a second SIGTERM, a note or a lookup gets one second. | It could take 26 s. The second is for a note that is being written: [P14](bugs/2027-01-05-p14-second-sigterm-waits-for-dns.md). |

## Documents that were mended

- **Restored.** The promises had lost the sentence that, with no order, the third assumption cannot break if disks keep what was written. No fix needed that, and the searches of `spec/reconfiguration.pml` with its default disks still demand it.
  It now says that disks must also *take* every note, as the model does. One of W7's reproductions had two full disks.
- **A needless caveat.** The sidecar's manual still said that a close behind a full socket stays hidden for six minutes. H7's second fix had ended that.
- **A caveat that had been traced.** The page on large fleets still called one `HALTED` unexplained. The review reproduced such answers on 240 servers. In both groups that halted, overload had kept a view change or a rejoin from finishing before the run's next kill, so the answer was true.
  That the run on 600 servers had the same cause is an inference.
- **Too strong, since W7.** The sidecar's manual said that once all clients have gone, the next ones start from nothing. They first wait for `force`. Its test sets `auto_init`, and so did not show that.
- **Too strong, since W9.** The page on large fleets said that a silent server fails only its own groups at `init`. For a cache it holds up all of them, until it is named.
- The README counted four known issues that can sell a seat twice, and the fourth was by then a harmless one. It no longer counts.

## What holds the rest of the list

These are the rows that the review's check holds in part or not at all. The tests were found by name, and only some were read. Those that are named run in CI, unless the row says otherwise.
"By hand" is three or four real processes of a release build of 273bfce, once. **No trial found a broken promise**, apart from the two sentences above.

| promise | what holds it |
| --- | --- |
| B6, B8 | The scenarios `hot-churn` and `slow-member`, at the full rate. They need a large machine, are not in CI, and [last held](2027-01-05-the-remainders-together.md) at b16228f |
| B14 | **Nothing, in full.** `fleet-peak` has 600 servers on one machine. Nothing has run on 1,000 machines, and the cache is far below 80,000 a second. The README says both |
| L6, L35 | `memory.rs`, `no_run_of_forged_views_outgrows_the_budget`, the cache's `nonsense_tests.rs`, and `fuzz/`. Three expected failures show what is left |
| L27 | `a_member_that_is_gone_frozen_or_mute_stalls_a_send_for_300_ms_and_a_deaf_one_for_600`. The README's command took 232 ms |
| L28 | The stories in `stragglers.rs`, with both kinds of delivery |
| L31 | The stories in `minority.rs` |
| L32, O3, O17 | `two_primaries_stop_and_say_so_until_one_side_is_discarded`, `two_processes_under_one_name_fail_the_status`, and the stories in `false_orders.rs` |
| L36 | The judge `no-creep`, in a full run of `check/` only. By hand, through 41 restarts of its peers, a server kept 19 descriptors and the same bytes on disk, and stayed within 0.2 MiB from the tenth on |
| L38 | `nobody_is_evicted_for_stalls_that_everyone_shares` |
| L39 | `a_crash_is_recognised_as_one_also_by_dns_name_and_over_tls`. By hand, with `evict_after_ms` at a minute, a send after a kill was stable in 4 ms |
| S12, S13 | `a_snapshot_with_a_part_missing_never_becomes_state` and `a_client_that_goes_away_has_left_without_delivering` |
| S17, S19 | `a_send_is_stable_only_once_every_client_has_acknowledged_it`, `mistakes_cost_a_member_nothing` and `nothing_between_multi_and_exec_is_called` |
| S18 | `a_slow_reader_holds_nobody_up_and_is_told_what_it_missed`. By hand, `STABLE` waited for a paused sidecar, which had the message when the other two were then killed |
| S20, C26 | `listener.rs`, `waits.rs`, `ports.rs` and `clients_that_never_read_are_bounded_together_and_harm_no_other`. By hand, a sidecar and a cache each took exactly 2,048 clients, and a peer still rejoined |
| S21, O21 | `what_an_application_reports_shows_in_status_readiness_and_metrics`, and `tests/deploy.sh` for the alerts. By hand, a report ended with its member, and was cut to 400 characters |
| S22, C18 | `tests/sidecar-examples.sh`, `tests/cache-clients.sh` and the cache's `commands.rs`. By hand, in RESP3, 262,144 random bytes arrived intact and one more was refused |
| C14 | The cache's `layout.rs` and `overlaps.rs`, which has the expected failures |
| C22, C24, C29 | The cache's `misconfigured.rs` and `moving.rs`, and `a_disk_that_hangs_holds_the_first_view_back_but_not_for_ever` |
| C27 | The cache's `idle.rs` |
| C28 | `a_halted_group_is_not_ready_and_can_still_be_resumed` and `clients_cannot_crowd_out_the_operator_or_pass_for_it` |
| O1, O4, O15, O16, O25 | `status.rs`, `overview/tests.rs`, `data_dir.rs`, and `a_dead_path_ends_a_request_shows_in_the_status_and_is_used_again_once_mended` |
| O6 | The stories in `orders.rs`, and `force_does_nothing_if_a_server_restarts_while_the_operator_thinks` |
| O11, O20 | `reload.rs` and `config.rs`. By hand, 13 edits of a key were each taken or refused as the table says, and two bad ones were refused with their line and key |
| O13 | `a_group_that_the_file_omits_keeps_running_until_it_is_removed`. By hand, another file in the data directory was left alone |
| O18 | `a_peer_of_another_version_is_reported`. By hand, `status` showed both ranges. It does so only while the other server's operator port answers |
| O19 | Both `turning_tls_on.rs`, and `certificates_and_the_token_are_replaced_without_a_view_change` |
| O22 | `idle_and_garbled_connections_are_dropped_and_keep_nobody_out` and `a_server_that_is_full_of_clients_still_takes_forwarded_requests` |
| O23 | `resolve.rs` for a stale answer. **Only by hand** for a name that does not resolve: the servers ran, `status` named it, and the group started once it did resolve |
| O24 | `tests/deploy.sh` checks the files. **They have still never been run** under systemd, Kubernetes or Docker |
| X1, X2, X3, X9, X13 | The library's and the sidecar's `security.rs`, and `port.rs`. P15 is an expected failure |
| X8 | No test did. `a_dry_run_opens_none_of_the_paths_in_the_file_that_it_is_sent` is new, and fails if the dry run reads a token. By hand, `strace` saw no such path |
| X10 | `revocation_tests.rs` |
| X11 | `a_relay_carries_nothing_for_a_caller_without_a_pass_that_it_gave_out`. No test held the limit. `a_server_relays_at_most_256_connections_at_once` is new, and fails without it |
| X12 | `channels.rs` and `a_peer_that_asks_and_never_reads_is_hung_up_on` |

## As a new user

In a fresh clone of 273bfce with nothing beside it, these worked as written: the README's first command, `counter` and `seats` through a kill and a pause, both `dev` clusters with their `redis-cli` commands, `status`, the page's address and `kill %1 %2`.
So did the Python and Java examples, and the fleet file in the cache's manual. The builds reused a `target` directory and left out link-time optimisation, so the time of a first build was not seen. `./test --install` is what CI runs, and was not run here.

One reply was not in the manual, and now is: a reader of a channel gets `NOTJOINED` while its server shuts down.
