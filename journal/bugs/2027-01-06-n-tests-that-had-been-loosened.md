# A story and the outside check's driver had been loosened

**How it showed.** An independent tester of the fixes to links read the changes to tests, and found two that had made a test weaker.

## The story of a failed relay

14794a3 changed `a_flush_waits_for_a_member_whose_relay_has_just_failed` from a relay that vanishes, at a round trip of 300 ms, to one that crashes, at 200 ms.
The old case is back with its old steps and limits, as `a_flush_waits_for_a_more_distant_member_whose_relay_has_just_vanished`, and it passes. So do 40 moments of a vanishing and 40 of a crash at 300 ms.

**Real servers do worse, and that is open.** At 300 ms the tester saw the distant member dropped in 2 of 12 vanishings and in 3 of 3 kills. It rejoins, and nothing is lost.
The simulator has no TLS, so its dials take a round trip less, which is the likely difference. It drops the member in 7 runs of 20 at 400 ms, and after every crash at 500 ms.
`known_issue_a_flush_waits_for_a_member_on_another_continent_whose_relay_has_just_failed` shows that. A longer wait was not tried, since it would come out of the five seconds of every flush that a relayed member holds up.

## The driver

cd40fe8 [mended real faults of the driver](../2027-01-05-the-full-check-after-the-fixes.md), but three of its changes allowed more than they had to.

| what | it had come to allow | now | test |
| --- | --- | --- | --- |
| `may_need_force` | An order once every application of the new roster had ended, even one after another with rejoins between | One fault must end the application on every server of both rosters | `test_losses.py` |
| `reloaded` | While one server was awaited, all later ones gained that time | All are asked at once, and none is asked again after the half second | `test_operator.py` |
| `power_loss_after_reload` | `--gone` for any old server in a retired server's note, even a note that this move had left | Only notes from before the move count | The run below |

`--gone` itself stays, since the manual says that an order must name whomever any note names. The old demand of a `force` that names nobody holds wherever there was no such note.
The old `reloaded` also wanted every view whole in one round of questions. That is not back, since under load one round outlasts the half second.

`power_loss_after_reload` and `replace_one` held on `operated` for 150 s, with seed 1844384902. That run gave 11 orders with `--gone` and 14 without. The full check was not run, and nobody else has read these changes yet.
