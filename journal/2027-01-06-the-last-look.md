# The last look: what testers tried from 2ed9d90 on, what the fixes cost, and how the final code was checked

Four independent testers each took a part of the system at 2ed9d90, and twelve more each took some of the fixes that followed. Each find has [a file of its own](README.md#bugs).
**Most fixes were broken or narrowed by the next tester**, so more is there to be found, above all around leaves and false orders.

## The parts

| part | what held | finds |
| --- | --- | --- |
| The core | 243 runs of caches and 156 of sidecars, with about 18,000 faults and 44 million checked replies | None |
| Clients and connectors | 20 million commands and 1.25 million sends through 1,700 faults, and 296,000 commands compared with Redis | Five, of which one opened a halted group after a slip in `RESUME` |
| The operator's tools | 147 moves, 96 rolling restarts and 17 kinds of damage to files | Five, of which four could end in a double sale or a second primary |
| Every promise | [Its own record](2027-01-06-the-promises-checked-again.md). W1's script held over 300 restarts at each setting of `answer_at`, and fails at its first restart at 20d61ca | None that was not known |

## What the fixes cost

Each build ran three times, in turn with 20d61ca, on an otherwise idle machine of 32 cores. Figures are the median and the range, and times are in ms.
The groups of 40 ran at 2ed9d90, since when the protocol has changed only in leaves and recovery. No run of either build broke a promise or evicted a healthy member.

| | 20d61ca | with the fixes |
| --- | --- | --- |
| `hot-churn`, p99.9 to committed | 7.7 (5.7 to 9.2) | 6.5 (6.2 to 8.2) |
| to stable | 11.9 (7.4 to 12.4) | 9.3 (8.3 to 11.5) |
| `hot-silent`, p99.9 to committed | 7.1 (6.9 to 7.9) | 8.0 (6.5 to 10.0) |
| to stable | 205 (205 to 207) | 205 (205 to 209) |
| the slowest rejoin | 145 (135 to 148) | 163 (160 to 323) |
| `hiccups`, p99.9 to committed | 9.9 (9.5 to 10.4) | 10.5 (10.4 to 10.6) |
| to stable | 133 (131 to 133) | 133 (131 to 133) |
| cores | 11.0 (11.0 to 11.2) | 11.6 (11.4 to 11.6) |

600 cache servers ran at aabb5c5, with 8,000 claims a second for 30 s, and then 1,000 for 50 s. **Both builds fail that run**, and neither sold a seat twice or lost a sale.

| | 20d61ca | with the fixes |
| --- | --- | --- |
| buyers never answered | 238,867 (236,910 to 239,125) | 7,593 (3,347 to 9,994) |
| confirmed sales | 1,541 (1,440 to 2,325) | 85,736 (84,914 to 87,143) |
| p99 of the last 10 s, in seconds | 76 (75 to 76) | 8.2 (4.3 to 11.1) |

The other costs of the fixes since 2ed9d90 are these. [The earlier ones](2027-01-06-testers.md#what-the-fixes-cost) stand.

- **Formats.** The protocol is version 5, so an upgrade needs a full stop. Each server keeps one more file, `known-rosters.json`.
- **Refills.** A file begins with `REFILL`, and must if groups share a prefix. `RESUME` refuses a stray word.
- **Orders.** `force` needs `--absent` for the silent servers of any roster that no `reload` has settled. `remove` exits with 3 while any server is silent. A server does not start on a directory that it cannot list.
- **Stops.** Beside a silent member a server takes over 20 s to stop, and a cache 26 s. At worst a cache takes about 75 s.
- **Halts.** Two fixes that end double sales after a false order brought [a needless stop](bugs/2027-01-06-o-sleeper-stops-a-healthy-group.md) and [a needless halt](bugs/2027-01-06-o-note-of-another-cluster.md). Both fixes are kept.
- **Memory.** A cache member may keep up to 256 MiB of recent replies for each group, and 320 KiB more for each client.

## Tests that changed

Independent testers read each changed test. Two tests of the cache's kept replies are looser, since replies are now kept for 10 s, and no test shows that the sweep then drops them.
`tests/security/revoked-key.py` could not be played after `REFILL` changed the cache's batches. A tester mended it, and saw it fail with the revocation left out.

## Seeds, planted mistakes and fuzzers

**The seeds are not clean.** No failure since aabb5c5 was of safety: each was a recovery that took over 5 s.

| commit | first seed | seeds | failed | excused |
| --- | --- | --- | --- | --- |
| b6d3982 | 10200000000 | 100,000 | 5, one of safety. [All are fixed](bugs/2027-01-06-o-seeds-after-the-fixes-for-leavers.md) | 3 |
| aabb5c5 | 10400000000 | 400,000 | 6. [Two are fixed](bugs/2027-01-06-o-two-faults-in-a-leavers-wait.md), and [four are open](bugs/2027-01-06-o-four-slow-recoveries.md) | 10 |
| c560f2f | 10600000000 | 50,000 | 10600023515 | 3 |
| e3c3787, the final protocol | 10700000000 | 150,000 | 10700117643 | 7 |
| 12e5e22, with one change that was then undone | 10800000000 | 100,000 | 10800049046, 10800051506 and 10800065886 | 3 |

The last five were not traced. 10800049046 and 10800051506 pass at 2ed9d90, so the later fixes may have caused them, and `known_issue_every_server_is_in_or_gone_in_time_beside_a_leaver` plays them. The other three fail there too.
Those fixes are kept, since they end losses of data.

All 118 planted mistakes were caught at 875eeff. Each of the six fuzzers ran for ten minutes at 6a68ce0, and found nothing. No model has a leaver's waits, or the two new rules by which a side stops the other.

## The full outside check

It ran once, at 6a68ce0, on 18 cores that it saturated. **It failed, so no full run has held on this design.** Every judge of safety held, and so did the audit. None of these failures was traced, and none has a test of its own.

- `no-creep`: one sidecar of a group of 24 grew from 14.4 to 19.7 MiB, where the limit is 4 MiB more.
- `probes`: two learners of the fleet `heavy` were not back within 60 s, while its members were lagging. That ended the fleet early, so the run was also too thin.
- `slow-links`: in 4 cases of 188, all in heavy fleets, a send was still held up 5 s after a link was slowed. It was 1 of 209 in the run before.

## Leads that were not traced

- Sixteen caches with `evict_after_ms` at 30 stayed in a minority for 45 s after spiky delays, perhaps through the tester's own router.
- A sidecar whose data directory is a dangling link, as on a disk that is not mounted, takes that for an empty one.
- `init` of a group of sidecars does not heed the rosters of files that were put back.
- `reload` cannot tell whether a server has the new `ca.pem`, and does not check which server answered.
- `SNAPSHOT ... END` may answer `OK` for a snapshot that is no longer wanted.
- A firewall that answers with resets makes a member count as crashed, so a leaver does not wait for it.
- The explanation of `holds_state` speaks of a server off the roster, which a leaver is not.
- The starved sale left 93,000 and 238,000 buyers unanswered at 273bfce, and 157,000 and 338,000 at 6b09145, on a busy machine. That does not show whether it has got worse.
