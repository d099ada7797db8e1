# Naming what hurts clients

Seven cases had the same shape: buyers suffered, or a server could not start, while `status`, `check` and the alerts said that all was well. All seven now pass.

## One list of concerns

A group's state comes from the protocol, which calls a member overdue only near its timeout. A member under a CPU quota stalled a buyer for 9.6 s of 12 and never got there.
Each server now reports its last ten seconds, and one table of rules (`overview/concerns.rs`) turns those into lines that the terminal and the page share. The thresholds are judgement.
They do not change the exit status: scripts wait on that, and would hang on any busy machine.

| to find a stalled member | outcome |
| --- | --- |
| the protocol's waits | named it in no look |
| the protocol's own lateness | not built. Its beat is 100 ms, as a quota's period is, so a timer set on waking is next due on waking. With a long `evict_after` it looks once a second |
| random samples, five a second | named it in 34 of 40 looks, but sampling at that rate was 30% of an idle fleet's CPU |
| random samples, two a second | 38 of 39, on crowded cores. Kept |

Requests are timed for each group at its owner, and for each server at its client port. Counting each group at every router would show what buyers see, but would put up to 1,500 histograms in each status.

## Certificates

A server looks at its own certificate every five seconds. That alone would lose the race with `certs --renew && reload`, so a handshake that would fail for expiry looks first.
`ca.pem` is not taken up unasked: a file that is half copied parses, and would drop an authority.

## `check` and the cache

A fleet file does not say which program it is for, and `app` tables are free. A key in the file would leave every existing file unchecked. So `check` runs the cache's own planner, and fails if all keys look like the cache's.
Running the planner, and not only a schema, also finds that a group with no prefix cannot start beside 400 that have one: its share lists them all, and passes 4 KiB. That limit remains.

## A name that is loopback

A warning alone leaves the server unreachable, and to bind every interface for any such name would open test fleets, and make those on one machine collide. So only 127.0.1.1 is widened, and only for a port with TLS and its token.

## A group that nobody can scrape

`up == 0` beside the last value of the group's gauge would page for a group that was removed yesterday, and would miss servers that leave service discovery. The rule asks instead whether the group was in its server's last scrape.
