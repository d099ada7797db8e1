# What is built of 0.4.0, and what is next

This replaces [the earlier list](2027-01-10-what-was-next-after-fronts.md). It names what is missing or unshown, so that nobody takes it for done.

## Do first

1. **Recovery after keys have moved has not settled.** Testers have sold a seat twice there in eighteen ways, most after the directory was replaced without a quorum. Those are cured, each by a refusal with a script, but each new tester found more. [The entry](2027-01-10-recovery-after-a-move.md#what-is-left) lists what is still suspected. Model the audit, or replace it with a halt and a refill of every cache group.
2. **Large forwarded writes may have regressed.** Their soak now fails on a busy host, where 0.3.0 failed less often. An owner should decline a request before it is sent.
3. **Two runs of `deployed-churn` failed on a host that withheld half its CPU**, and their reports were not kept, so nobody knows which check failed. Repeat that under `tests/lib/busy-host`.
4. **Perfect links are slower than in 0.3.0**, by [these figures](../docs/performance.md#in-memory-over-loopback).
5. **Healthy members are evicted on small machines**, which keeps 1,000 from being tried.

## Each part

| Part | Where it stands | Missing or unshown |
| --- | --- | --- |
| The main job | [Its figures](../docs/performance.md), and [where its time goes](2027-01-10-where-the-time-goes.md) | The goal of 15 ms. [On 40 small machines](2027-01-10-the-main-job-on-40-machines.md) p99.9 is about 225 ms |
| Many machines | Every promise held on 100 | [The cache's tail](2027-01-10-pacing-by-the-members.md) is 3.7 times that of bare servers. Three knobs together gave 0.9 to 1.8, but remove what lossy paths need, so try them as one state for a late machine. [At six servers to a core](2027-01-10-a-third-of-a-core.md), 17 healthy members were evicted |
| Disks | [Commits](2027-01-10-what-a-commit-costs.md), and 1,070 simulated power cuts | A claim's median and three times Redis are missed. The rule for batches has no model. Real power was never cut |
| Networks | [Dead, lossy and starved](2027-01-10-dead-lossy-and-starved.md) | The starved run, thin links, `slow-links`, libFuzzer and NAT. Nobody has timed the bound on needless evictions of frozen machines |
| One hot event | [379,000 requests a second of 500,000](2027-01-10-where-a-hot-events-time-goes.md) | Parsing and reads are on the group's thread. Depth 16 loses to Valkey. The cost to writers, one core and 600 servers is unmeasured |
| The directory, and moves | [What each has shown](2027-01-10-what-managed-fleets-and-moves-show.md) | 2 s at 6,000 servers. Splitting half a group stalls it for up to 0.7 s. A removed group's keys do not pass to a catch-all |
| Moving in | [Import, export and who is hot](2027-01-10-moving-in-from-redis.md) | Large lists and streams are slow to copy. The check for room is only by the total. TLS to Redis is untried. [A look before each blocking pop](2027-01-10-waits-behind-other-commands.md) is untimed |
| The manual | [A stranger followed it](2027-01-10-a-stranger-follows-the-manual.md) | Nobody new has tried the mended pages, or a real systemd. `certs --renew` does not keep a key's owner |
| The tests | [Soaks have left CI](2027-01-10-a-ci-that-a-busy-host-cannot-fail.md) | CI takes about half an hour, against 18 minutes. Of the soaks, 47 passed at 26571e2c and one failed, which is the second item above |

## Checks that are owed

- [The last check](2027-01-10-the-last-check.md) came before the last cures. It had 134,800 seeds of 500,000, 107 planted mistakes of 294, and two minutes of each batch of the outside check, which has never passed in full.
- [Five promises are weaker](2027-01-10-every-promise.md) than any decision allowed.
- Of [an earlier review's](2027-01-10-a-review-of-changed-tests.md) weaker checks, these are still owed: a router that lacks both a group and the record, eras for each piece in `--moves`, and a story for `moves-gives-with-a-backlog`.
- [Six older seeds](2027-01-10-what-was-next-after-fronts.md#seeds-that-failed-and-are-not-cured) and two new ones are late and not fully traced. None showed a wrong answer.
