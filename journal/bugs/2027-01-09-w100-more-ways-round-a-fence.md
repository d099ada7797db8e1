# W100 to W102, P38 and P100 to P102. More ways round a fence, and needless waits

**Found by** model testers, on real processes, except P102, which a model found by reading. The first three sold 100 of 100 seats twice.

| bug and test | cause | fix, and its cost |
| --- | --- | --- |
| W100, `a-rollback-lets-the-gone-resume` | Servers that were rolled back to 0.2.0 ignored their records. Their files named the new roster, but the asker dropped names that its own file lacks | A server with no usable record gives no consent if its file puts most of the group on such servers. A stale file there delays a restart |
| W101, `force-absent-passes-over-the-record-and-says-nothing-is-lost` | One keeper of a record had lost its disk, and `--absent` excused the other | A `force` that rests on files reports a possible loss if any server that answered the members has [a gap](2027-01-09-w19-forgotten-and-outdated-fences.md). So every server with a disk now catches up |
| W102, `a-force-in-a-mixed-fleet-is-not-fenced-and-does-not-say-so` | Nobody recorded an order whose founder ran 0.2.0, since its views carry no mark | It is recorded, and holds until the gone have rejoined |
| P38, `a-gone-servers-note-stops-its-successor` | Any note of a rival stopped a restart | Not that of a server which the group's own order passed over, if it has a whole record with no fence against the asker |
| P100, `a-retired-servers-note-stops-a-restart` | Only the founder of an empty epoch learnt which epochs came before | Its second round tells the others |
| P101, `the_logs_of_the_gone_are_no_second_history` | A forced epoch had never heard of the one that the gone were in, so `status` asked to discard a side | What a gone server had saved is known to be earlier. The tester's storm was not run again |
| P102, `beside_the_released_build_equals_found_by_name_unless_an_order_names_a_newer_one` | [H24's rank](2027-01-09-h24-hung-founder.md) differs from that of 0.2.0, so each could wait for the other | Beside that release, all go by name, and H24 is back until the upgrade ends. A `force` prefers a newer founder among equals. This test was not run without the fix |

**What is left.** After a rollback, the gone still resume if no server that they reach has the new roster in its file. To count no server of 0.2.0 towards a quorum would cure that, unless they all answer, but a power cut during an upgrade would then need the whole fleet. A founder that runs 0.2.0, and has the only best state, still refuses a `force` that reports more loss than it would. To give it the plan that it accepts would bring W34 back.

**Two durable seeds** then failed by faults of the simulator's operator. In 95302032 it called a server absent that the group had been forced onto, which the promises call false. It now calls that one gone. No rule could catch that word, short of a halt after every `force` beside a silent outsider. In 95301471 it withheld a `force` that a garbled note rightly called for.

After these cures 12,000 fresh durable seeds passed, from 97000000, and not the 200,000 that were wanted. The model in `spec/restarts` has none of these rules.

## Afterwards

- **P38's cure was undone.** A model tester showed that it ignored a once-absent server's note for ever, even of a rival that began later, and two primaries sold 100 seats twice. `tests/bugs/recovery/an-old-absence-hides-a-later-rival` guards that. A cure must show that the note is older than the order.
- **P107** came with W102's cure, and is open. Participants that ran 0.2.0 have no record, so `fences_of_fellows` takes them to have forgotten it.
- The verdict on seed 95302032 was wrong: see [W103](2027-01-09-w103-absent-servers-of-a-later-epoch.md).
- **Most of the rest of W100 is cured** by [one rule for consent](../2027-01-09-one-rule-for-consent.md), as are P38 and P107. A server of 0.2.0 counts towards no quorum, which `the-gone-resume-beside-outsiders-on-0.2.0` shows. The gone hear just what a group hears after a power cut early in an upgrade, so that group must now wait for the whole fleet too.
- **One case of W100 stays**, `the-gone-resume-once-every-keeper-runs-0.2.0`: every server in the gone's file answers, and none runs this release or has a sign of the order in its file. They then hear the same bytes as after a power cut that every server came back from. To refuse that too would halt every upgraded group after such a cut.
