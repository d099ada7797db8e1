# The last check of 0.2.0

A tester (a model) that wrote none of the code listed the promises, recorded what clients of release builds sent and got back under faults, and checked the records. It had six cores. Every verdict is model-labelled.
[The patch beside this](2027-01-08-the-last-check.patch) adds to [the last test's](2027-01-08-independent-test-4.md) scripts. It is evidence, and not fit to merge.

**On the frozen code, a05df944, no run found a wrong answer.** The shared check held 113 promises and broke none, and 16 of 17 cases passed. [The other](#a-case-that-could-not-run) could not run.
Earlier, the shared check [failed three runs](#why-the-shared-check-fails) that had only random faults. Every objection that it printed was to behaviour which the manual allows, and the frozen code can fail it in the same ways.

## The promises

*Shared* is the promise check that is kept outside this repository. It holds 114 promises of the brief and the first release, with groups that are not durable. *Cases* are 17 scripts beside it. [The method](#the-method) describes the rest.

| source | promise | checked by |
| --- | --- | --- |
| The brief, [promises](../docs/promises.md) 1 to 4 | One history of views, the same messages in each, stable means saved, and one primary | shared; sidecars |
| The brief, 5 and 6 | Sends are delayed and not lost, a view comes within 5 s, and memory is bounded. Churn, a second crash and a slow member stall nothing | shared |
| The brief | A fault may cost time, but never a right answer. An old or empty disk catches up before it votes or answers | all |
| Promises | Every send is answered. A committed one is delivered, a refused one never is, and a tied one only in its view. Barriers and safe delivery | shared; sidecars |
| | Total order, also in replays from a donor or a disk | sidecars |
| | All who install a view have one state. A new epoch starts from the best state, and reports a possible loss | shared; sidecars; loss; `late_damage` |
| | A graceful stop loses nothing, also as `durable` is switched | oracle; cases |
| | A durable group loses nothing in a power cut of all, and resumes by itself beside one empty, old or damaged disk | oracle; sidecars; `late_damage`; cases |
| | Members agree on the roster and settings, and a group starts only when told to | shared |
| [The cache](../docs/cache.md#what-it-promises) 1 and 2 | Commands, scripts and transactions are atomic and linearizable, keep a connection's order, and happen once when the owner fails. A settled decision stands | oracle; `epochs`; shared |
| 3 to 5 | A minority answers with an error. Every error but `INDOUBT` had no effect. A restarted server catches up first | shared; oracle |
| 6 to 9 | Memory has a limit, a loss halts the group, a key stays in its group, and keys expire on time beside one wrong clock | shared; loss; cases |
| [Clients](../docs/clients.md), [sidecar](../docs/sidecar.md) | The Python and Go clients apply a command once and never read the past. A request is read at most once | sidecars |
| [Backups](../docs/operations.md#backups) | A copy is of one moment, and has every write confirmed before it. A restore can be cut short, and lets no buyer in early | oracle; `restore_rush` |
| [Upgrades](../docs/upgrades.md) | A fleet rolls forward and back, and no request fails at a running server. An old build leaves newer files alone | `roll`; oracle and sidecars with two builds |

## Finds

| find | state |
| --- | --- |
| A member is evicted for a hung disk, and then everyone loses power. Its new process learns of the eviction, blames its application, and stays out for 12 to 16 s, in 9 tries of 11. No answer is wrong | Cured by b953eab1. In 24 tries of 24 every group was whole within 0.9 s |
| A group that is not durable waits for `force` after a graceful stop of all, if a retired server has a note from before a loss of every disk (`retired_note`). Nothing is lost | Not cured. The manual now explains the `remembers` that `status` shows |
| The known issue with epochs that are numbered by the clock is real: a forwarded `DECR` ran twice in 4 staged histories of 4 | Cured by 0fdf057d. All four get `INDOUBT`, and after recoveries with no loss the write happens once |

## Why the shared check fails

Two earlier runs are hearsay, since I saw neither record. On b8bb7256 it held 113 of 113. **On f7dceb9c, with seed 348562889, it failed: 97 held and 16 broken.** That tester blamed three renamings, a group that rightly waited for `force`, and a slow link that `status` did not name within 2.5 s.

A seed fixes the draws but not the timing, so my clean run of that seed clears nothing. With `-only piles`, which plays only random faults, the first two causes came back, and I traced them in the logs.

| objection | what happened | the project's own check |
| --- | --- | --- |
| `one-primary`, four times | In a view of two, one member or both stopped, saved their places, and resumed under new names. Both were in the next view. The judge counts a majority by names, and promise 4 now allows the renaming | As strict, but for that renaming. It counts a renamed member only if that had a file at every start, and the voters meet every majority in two |
| `back-in-5s` and `comes-back`, for five groups | Two had a stop and a crash in a view of two. In three, one server stopped and the rest crashed. [The manual](../docs/operations.md#which-recoveries-need-an-operator) says that these need `force`, and `status` offered it. The check's operator never gave it, because `mayWait` takes a state loaded from a file for one that survived in memory | By reading, it allows `force` after crashes by much the same rule. Each bout of stops declares whether it may need one, so there it is less strict |
| `no-double-sale` 199 times, `counted-once` 86, `linearizable` 42 and `refill-kept` 4 | Two groups that were not durable, with `on_loss = "carry_on"`, lost every server and started empty, as documented. The check writes off such keys only once every group serves again, and it had given up on one of the five above. It prints six objections for each judge, and all of those name these two groups | It does not check `carry_on` after a loss |
| `paths-are-named`, by hearsay | Not reproduced in 94 tries, and so **not traced**. The manual gives no limit | **Less strict.** It judges only dead links |

To test that reading, I ran a copy in which a group with no surviving process may always be forced. That is looser, so it is a diagnosis and no verdict. Only `one-primary` then failed. The shared check itself is unchanged.

## A case that could not run

`one-hiccup-of-a-joiner` needs its writers to keep nine tenths of their rate in the first seconds of a join, before it pauses the joiner. It passed on 036e1cdb. On the frozen code the writers did not keep up, so I ran the two builds in turn.

| writers were slowed in | 036e1cdb | a05df944 |
| --- | --- | --- |
| the run of all the cases | 0 of 1 | **1** of 1 |
| the case alone | 0 of 3 | **1** of 3 |
| a copy that ends before the pause | 0 of 6 | **1** of 6 |

In the last, they fell from 250 writes of 100 KiB a second to about 175. **This may be a regression in speed, and I did not trace it.** Three in ten against none could be chance. The waves' timeouts changed between those builds, and are my first suspect.

## The documents

I compared the README and the pages on performance with the journal, though not every figure. At 618ffc4c:

- The page on performance still had figures from before [the final runs](2027-01-08-the-releases-speed.md#the-final-runs). It showed `hot-churn`'s longest stall within its limit, which all three final runs missed. It lacked the far worse runs of `hot-400k`, `fleet-peak` and `fleet-quarter` on a starved host.
- The README's times were measured before the last change to the waves, and its "over 1.9 million claims" were 1,883,524.
- The promise that a durable group needs no operator did not name a known exception. 2f57e310 links it.

The page on performance and the count of claims have since been corrected.

## Changed tests

| change | verdict |
| --- | --- |
| 0fdf057d: a known issue's test now passes, and a header's sample test gains an empty field | As strict. The first has the same body, and the second the same bytes |
| A proposed excuse in `slow-links`, for a sender that was behind before the fault | **Rejected.** One prompt send earns it. A sender with a hiccup of 0.5 s before the fault, nothing stable for 4.9 s, one prompt send and then more late ones fails the old judge and passes the new. It was dropped |
| eef6cb9a: the known issue about sharing a slow root now passes | Narrower, and accepted. The old test demanded sharing after any slow wave. The new one demands it under load, as the issue was worded. It supplies that delay itself, so it does not test how load is measured |
| 624e7bf8: `known-errors` accepts `BUSY` only with a deadline | Stricter, by reading. The old judge accepted every `BUSY` that the new one does |

## The method

**storm** is [an earlier tester's](2027-01-08-independent-test-2.md#the-method). Each server has its own network and ext4 image, and a power cut drops what was not synced. I reused its loads and judges for **sidecars** and for **loss**, and added these:

- **oracle** has a client at every server, the owner too. They pipeline random scripts and transactions of 50 commands over all five types. Each write appends its id to a list, and each read gives that list's length. A real Redis then replays them in that order, and must give every reply and the last state. Backups are taken throughout. Each is restored into a fresh server, and must equal Redis at its place in the order.
- Scenes for the newest code: a checkpoint that is damaged near its end, a server that goes back and forth among copies of its disk, a founding that is cut short again and again, stops of everyone as `durable` is switched, and a power cut as the format is raised.
- `last.py` has the staged histories. In `late_damage` and `restore_rush` a second buyer must never win a sold seat.

*Pipes* and *lives* are also the earlier testers'.

Not covered: any promise of speed, `viewsync remove`, the Rust API, Sentinel, hostile peers, a change of `order` under load, and durable groups with TLS or over 11 members. The "new" build of each upgrade is this one with `next-format.patch`.

## Every run

The shared check and the cases had the cores to themselves, but for others' builds and simulations at idle priority. The exception is `slow-paths`, which ran beside `epochs`. Two to four of the other runs shared them.

| commit | run | faults or scenes | checked | verdict |
| --- | --- | --- | --- | --- |
| 570ea18c | shared, seed 348562889 | 168 | 3,785,129 operations | 113 held, 0 broken, 1 not seen (`removed`) |
| | oracle, seed 1: the new disk scenes, and faults of the owner | 27 | 54,911 replies, 57 backups | clean |
| | oracle, seed 2: `durable` around stops | 11 | 17,763 replies, 14 backups | clean |
| | oracle, seed 4: two builds | 85 | 137,727 replies, 112 backups | clean |
| | sidecars, seed 3: two builds | 70 | 301,779 sends | clean, with one return of 15 s |
| | sidecars and oracle, seed 7: a hung disk, then a power cut | 6 and 5 | 162,363 sends, 50,225 replies | clean, with **nine slow returns** |
| | loss, seed 6: one wrong clock | 19 | 55,363 writes | clean |
| | `late_damage`, `restore_rush`, `roll` | 13, 4, 1 | | clean |
| | `epochs` | 13 | | **4 repeat a write** |
| | controls: every sync is skipped; Redis is given one stray field | 1, 2 | | both fail, as they must |
| 036e1cdb | shared, seed 906359126 | 187 | 3,147,829 operations | 113 held, 0 broken, 1 not seen (`removed`) |
| | cases A, B, E and F | | | 17 of 17 |
| | `epochs` | 13 | | clean |
| | shared, `-only slow-paths`, seed 663844407 | 117 | 1,358,119 operations | 89 held, 0 broken |
| | shared, `-only piles`, seed 688002389 | 249 | 1,143,670 operations | **failed**: 86 held, 15 broken |
| | the same, seed 872573709 | 115 | 796,364 operations | **failed**: 66 held, 34 broken |
| | that seed, with the looser copy | 547 | 2,759,507 operations | **failed**: 96 held, 6 broken |
| | oracle, seed 9, and sidecars, seed 8: the new scenes | 37 and 64 | 81,482 replies, 89 backups, 156,815 sends | clean |
| | pipes, seed 10 | 62 | 164,385 piped | clean |
| | lives | 72 | | clean. Five in which `durable` was switched needed `force`, and halted |
| c782b21a | oracle, seed 7: a hung disk, then a power cut | 24 | 28,525 replies, 29 backups | clean |
| | sidecars, seed 11: a group of 11 | 50 | 263,455 sends | clean |
| | oracle, seed 13: a group of 11 | 10 | | **no verdict**: storm could not unmount a busy disk. It now tries twice |
| a05df944 | **shared, seed 81320295** | 181 | 3,733,226 operations | **113 held, 0 broken**, 1 not seen (`removed`) |
| | cases A, B, E and F | | | 16 passed, and **one could not run** |
| | oracle, seed 22: two builds, and the new scenes | 46 | 64,272 replies, 74 backups | clean |
| | oracle, seed 13: a group of 11 | 33 | 77,936 replies, 51 backups | clean |
| | sidecars, seed 21: two builds | 57 | 179,570 sends | clean |
| | loss, seed 23: one wrong clock | 27 | 117,399 writes | clean |
| | pipes, seed 24 | 31 | 105,558 piped | clean |
| | lives | 18 | | clean |
| | `late_damage`, `restore_rush`, `roll`, `epochs` | 13, 4, 1, 13 | | clean |
| | `retired_note`, as on 036e1cdb | 2 | | **needs `force`** unless the group is durable |

By my mistake, three runs were started before their binaries had been built, and tested nothing.
