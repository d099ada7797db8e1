# The last check of 0.2.0

A tester (a model) that wrote none of the code listed the promises, recorded what clients of release builds sent and got back under faults, and checked the records. It had six cores. Every verdict is model-labelled.
[The patch beside this](2027-01-08-the-last-check.patch) adds to [the last test's](2027-01-08-independent-test-4.md) scripts. It is evidence, and not fit to merge.

The runs on the frozen code are still to come.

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
| A member is evicted for a hung disk, and then everyone loses power. Its new process learns of the eviction, blames its application, and stays out for 12 to 16 s, in 9 tries of 11. No answer is wrong | Reported |
| The known issue with epochs that are numbered by the clock is real: a forwarded `DECR` ran twice in 4 staged histories of 4 | Cured by 0fdf057d. All four get `INDOUBT`, and after recoveries with no loss the write happens once |

## Two earlier runs of the shared check, as hearsay

I saw neither record. On b8bb7256 it held 113 of 113. **On f7dceb9c, with seed 348562889, it failed: 97 held and 16 broken.** That record is lost. A seed fixes the draws but not the timing, so my clean run of that seed does not clear it. Its tester gave three causes, which I could judge only by reading.

| reported cause | my judgement | the project's own check |
| --- | --- | --- |
| `one-primary`, three times, from a renaming | The judge no longer fits. It counts a successor's majority by member names, and promise 4 now lets a member resume from its disk under a new name | As strict, but for that renaming. It counts a renamed member only if that had a file at every start, and the voters meet every majority in two |
| A group that is not durable rightly waited for `force` | Possible, but unconfirmed. The judge's `mayWait` knows nothing of saved states, and [the manual](../docs/promises.md#what-the-rules-cost) now lists waits that they cause | It allows `force` after crashes by much the same rule. Each bout of stops declares whether it may need one, so there it is less strict |
| `status` did not name a slow link within 2.5 s | Untraced. The limit is the check's own, and the manual gives none. It is no wrong answer | **Less strict.** Its `paths-are-named` judges only dead links |

## Changed tests

| change | verdict |
| --- | --- |
| 0fdf057d: a known issue's test now passes, and a header's sample test gains an empty field | As strict. The first has the same body, and the second the same bytes |
| A proposed excuse in `slow-links`, for a sender that was behind before the fault | **Rejected.** One prompt send earns it. A sender with a hiccup of 0.5 s before the fault, nothing stable for 4.9 s, one prompt send and then more late ones fails the old judge and passes the new |

## The method

**storm** is [an earlier tester's](2027-01-08-independent-test-2.md#the-method). Each server has its own network and ext4 image, and a power cut drops what was not synced. I reused its loads and judges for **sidecars** and for **loss**, and added these:

- **oracle** has a client at every server, the owner too. They pipeline random scripts and transactions of 50 commands over all five types. Each write appends its id to a list, and each read gives that list's length. A real Redis then replays them in that order, and must give every reply and the last state. Backups are taken throughout. Each is restored into a fresh server, and must equal Redis at its place in the order.
- Scenes for the newest code: a checkpoint that is damaged near its end, a server that goes back and forth among copies of its disk, a founding that is cut short again and again, stops of everyone as `durable` is switched, and a power cut as the format is raised.
- `last.py` has the staged histories. In `late_damage` and `restore_rush` a second buyer must never win a sold seat.

## Every run

The shared check and the cases had the cores to themselves, but for other people's builds at idle priority. Two to four of the other runs shared them.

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

By my mistake, three runs were started before their binaries had been built, and tested nothing.
