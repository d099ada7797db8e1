# Parity and tests of loss under pressure

**The problem.** A full queue drops packets. That starts datagrams with parity, and tests of the path with large pings, and both add to the queue. These are rows 16 and 17 of [the plan](2027-01-10-a-plan-for-lateness.md). They were read from the code, and no collapse has been traced to them. Times are in ms.

## Tests of loss

Under pressure a large ping now draws on the budget for repairs, and is bare if that is spent. The tests' own allowance stays, because the budget binds only under pressure, and a short queue drops packets without making anybody late.

## Parity

[The switch](patches/parity-under-pressure-knobs.patch) is `K17`. These are single runs of `deployed-loss`, cut to 7 or 8 s, and give p99.9.

| rule | 2% loss begins | 5% begins | 1%, on a starved host |
| --- | --- | --- | --- |
| As in 0.4.0 | 17 | 1,278 | 590, and 422 |
| No trial under pressure, as planned | 14 | 926 | not run |
| Under pressure, a trial needs a probe whose echo is within two round trips and 5. A later echo cancels the losses so far | 14 | 762 | **1,245, and 1,737** |
| **The same, but only while pongs are late and neither end is** | | | 860, beside 770 for 0.4.0 |

The starved host was also running the full CI, so its load varied. The second of each pair of figures, and the last row, also have that day's other changes. The first two columns show no difference that one run can prove.

**The wrong guess** was that pressure means a queue. On the starved host 1,331 echoes were taken for queues, and each kept a link on TCP, which at 1% loss is far slower than any late machine. The planned rule forbids even more, so it was dropped too.
The chosen rule applies only where the common delay of pongs is the one sign of pressure. A unit test shows each side of it. **It has shown no gain on real processes**, since no narrow link was run with and without it.

Parity that is already running draws on no budget. It adds a fifth or more, and the budget is a tenth.

## Large segments: built, and not taken

On 40 rented machines with packets of 60,000 bytes, a starved root sent 29,600 packets a second. That fits datagrams, which have at most 1,448 bytes, where TCP would have taken about a twentieth as many.
[A patch](patches/chronic-goes-back-to-tcp.patch) sends a chronically late server back to TCP if its segments hold four datagrams or more, and it loses under 2%. With Ethernet's segments it must not: by reckoning, Reno's window at 0.1% loss is 56 KB, which carries 16 MB/s only within a round trip of 3.5.
Only such machines can price it.

## No worse on a calm host

| shortened, in turn | before | after |
| --- | --- | --- |
| `deployed-loss`, p99.9 | 9.0 | 10.2 |
| `deployed-lossy-member`, longest stall | 532, 460 | 269, 286 |
| its p99 | 532, 393 | 252, 373 |
| the member is back, at second | 7.8, 7.7 | 7.9, 8.1 |

These had the third rule, and not yet the chronic state. The return is later, presumably because it now waits for more paths than the donor's. The one full run of `deployed-lossy-member` after that was on the starved host: two views, and a stall of 1,083.

`parity-overfills-a-thin-link` showed in none of five runs, and in one of four with 0.4.0. That proves nothing, and its cause remains, so it is still a known issue.
