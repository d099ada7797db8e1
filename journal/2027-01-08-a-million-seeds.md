# A million fresh seeds

## Two campaigns whose logs were lost

A million seeds from 60000000 were run, split among plain, `--durable`, `--cache` and `--total-order`, and a second million from 61000000 was begun.
The machine was then shut down, and the logs of both were lost. So neither is counted here. This much is known:

- Durable 60774662 gave a **wrong answer**. A server voted from one old copy of its disk and restarted from a later one. It was cured in 4ab6f918, and the planted bug is 254.
- Three failures were noted as "not mere delays". Their seeds are unknown.
- An unfinished change cured a **wrong answer** that was probably one of them. A server resumed from a saved file, which spent it, and the group became durable. Beginning the first checkpoint made the disk count as a vote again, while its head was still the spent file's.
  An application that joined again at that moment resumed the same place twice, and one view had two successors. It was cured in d9746c09, and the planted bug is 255.

## What was run

| seeds | options | run | failed |
| --- | --- | --: | --: |
| 61000000 to 61494999 | none | 495,000 | 7 |
| 61495000 to 61499999 | `--members 11` | 5,000 | 0 |
| 61500000 to 61799999 | `--durable` | 300,000 | 7 |
| 61800000 to 61899999 | `--cache` | 100,000 | 2 |
| 61900000 to 61999999 | `--total-order` | 100,000 | 2 |
| **the million** | | **1,000,000** | **18** |
| 62000000 to 62079999 | none | 80,000 | 1 |
| 62080000 to 62139999 | `--durable` | 60,000 | 0 |
| 62140000 to 62169999 | `--cache` | 30,000 | 1 |
| 62170000 to 62197499 | `--total-order` | 27,500 | 0 |
| 62197500 to 62199999 | `--members 11` | 2,500 | 0 |
| 60700000 to 60799999, again | `--durable` | 100,000 | 0 |

None gave a wrong answer. Of the million, 24 were excused for breaking the assumption that somebody remembers a move.
The code changed meanwhile: 65,000 ran on d9746c09, 335,000 on 036e1cdb, 177,500 on 6217e5e5, and 422,500 on 624e7bf8, which has every cure below. The seeds from 62000000 ran on that too, and those from 60700000 on d9746c09.
Whether the other two lost failures are among those below cannot be known.

A plain seed takes about 22 ms of CPU, and a durable one 35 ms. In one short comparison each, jemalloc saved 11% and a profile-guided build 13%, with the same count of steps.

## The failing seeds

| seed | check | cause | outcome |
| --- | --- | --- | --- |
| durable 61565567 | `restarts` | A founder with a fast clock was confirmed, and crashed. After a restart the next epoch was numbered lower, so the logs took the abandoned one for the later, and the proof by two disks needed its roster for ever. One server of that had retired, so one damaged disk called for `force` | Cured. An epoch is meant to be above all that its servers know of, and that left out what their logs had confirmed. The planted bug is 256 |
| durable 58000002, from another run | `restarts` | The same wait with no wrong clock: a founder was confirmed, and the old epoch went on instead | A new known issue, `a_recovery_that_was_overtaken_does_not_hinder_a_later_one`. To forget the confirmation would weaken a rule of safety, and the model has not checked when that is safe |
| durable 61773951 | `recovery` | Every disk was lost, and `force` began afresh with a slow clock. One server was then restored from before that. `status` asks the operator to choose between two histories, but this check expects no operator | The refusal is right, and is among the documented costs |
| durable 61763572 | `recovery` | One member of three had a path of 425 ms with 4 KiB in flight, which is under 10 KB a second. It kept answering, so it stayed in the view | Below the stated range. See `a_view_comes_in_time_however_thin_the_path_to_a_survivor` |
| cache 61818681 | `recovery` | The first in rank was 729 ms away, and led two view changes in a row | Known: `sends_are_stable_in_time_through_view_changes_that_a_distant_member_leads` |
| cache 59002806, from another run | `recovery` | Three joiners with no disk took 70 KB through a budget of 8 KiB | Known: `senders_go_on_while_a_joiner_with_no_disk_slowly_loads_its_snapshot` |
| cache 61829220 | `recovery` | The same, with one joiner | The same |
| durable 61568142 | `everyone-returns` | An append failed while a retired server's log was being removed. Only a later append ends a failure, and with no log there was none. So when the server was wanted back, it never began a checkpoint, and stayed a learner until it was restarted | Cured. The failure goes with the log. A unit test holds that |
| durable 61584792 | `restarts` | Fourteen members had budgets of 28 KiB, and one disk was emptied. Views came faster than applications were given them, so member after member gave up its place, and the next epoch reported a possible loss. With `stops-lose-nothing` made to apply, it had every committed send | A new known issue, `views_that_overflow_most_budgets_lead_to_no_report_of_a_loss`. Which condition of the proof failed is untraced. Two scripts did not reproduce it, so its test is the seed |
| plain 61092000, 61212020, 61297534, 61361109 | `recovery` | Of a view of four, one was dead or cut off and one had an old saved file. That one lacked chunks which the others had freed, so it could not enter the view and vote | A new known issue, `a_member_with_an_old_file_makes_up_a_quorum`. The check excuses this in durable groups only, and was left so |
| total order 61944963 | `recovery` | A throttled member of three was evicted just as another's application hung | A view of two needs both, as the promises say |
| total order 61969023, plain 61329714, 61460996 | `recovery` | One member of three had one path cut, and the other took 850 to 950 ms. No majority found it silent, so it stayed | Beyond the stated range, and added to the known issue of 61818681. Two scripts did not reproduce it, so it has no test of its own |
| cache 62145165 | `recovery` | A member 960 ms away coordinated a view change | Like 61818681 |
| plain 62070591 | `recovery` | Among sixteen servers, joins and evictions changed the view every 0.8 s, and no send became stable between them | It resembles `sends_become_stable_beside_busy_applications_while_others_come_and_go`, and was not traced further |
| durable 61616932, 61639719 | `recovery` | Logs with no later checkpoint took over 4 s to read, through budgets of 8 to 16 KiB | A new known issue, `a_group_resumes_in_time_however_long_its_logs_take_to_read` |
| plain 61442506 | `epoch-keeps-stable` | Every state had been lost or erased, and `force` began an epoch that reported a possible loss. Five milliseconds later a server was restored from a backup. The check counts states when an application is first told of the view, which was later still | An error in the check, which was left as it is |

To see that the delays end, nine were replayed with a deadline of a minute: 61329714, 61460996, 61616932, 61639719, 61763572, 61818681, 61829220, 61969023 and 62145165. They recovered in 5.04 to 9.3 s, and passed every other check.

## Planted bugs and models

All 179 planted bugs were caught on 624e7bf8. The last to be found was a cache read without its barrier, at seed 9,888.
The quick sets of the Spin models and of the model of restarts pass. The full sets were not run.
