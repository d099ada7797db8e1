# Ways round the first fences

**Found by** a model tester, in the first hour of the cure for [W19](2027-01-09-w19-gone-servers-resume.md) and [W34](2027-01-09-w34-force-beside-an-old-disk.md). The first four sold 100 of 100 seats twice. Each test is a script in `tests/bugs/recovery`.

| test | cause | fix, and its cost |
| --- | --- | --- |
| `a-replaced-fleet-is-not-fenced-and-the-plan-does-not-say-so` | The plan counted new servers, which the gone's file lacks | It also counts without the servers that remember no group, and otherwise says what it cannot see. It can warn needlessly. The gone must still be erased, since no server could stop them |
| `force-all-says-nothing-is-lost-although-the-gone-ran-it` | `--all` told each group only of its own gone servers | A plan that rests on files is told of them all. More groups halt |
| `a-roll-call-passes-over-the-fence` | A roll call does not tell of fences | The group's first fifteen servers are asked whatever it finds, which takes that many connections |
| `force-ignores-the-records-of-servers-that-answer-it` | The order excused servers that answered the operator, and only turned the members away | Such a plan reports a possible loss |
| `one-dead-newcomer-stops-a-restart` | Every server of any file's roster was awaited for ever | A majority of each such roster is enough |

**Not cured.** Nothing retires a fence, so one that a later order has undone can make a restart need `force`. A gone server's note of a rival stops its successor's restart. A server whose unreadable record is deleted gives no consent until it restarts.
A founder that runs 0.2.0 refuses a plan that reports more loss than its own. The plan now says to upgrade it.
