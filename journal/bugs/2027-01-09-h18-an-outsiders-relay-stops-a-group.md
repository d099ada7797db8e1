# H18: an outsider's relay stopped a group

A model tester found it. A quicker relay replaced a slow link that worked, the group did not count that relay, and a direct dial got only 25 ms.

**Fix.** A group that needs the peer has one dial given the full time. A pair that has been relayed takes no relay that some group cannot count, while its direct path answers as usual.

**Failed attempts.** Lengthening every dial broke the story that a dead path is tried ten times a second. Marking only the connection that replaced the relay flapped, apparently since both ends dial and the second connection lost the mark.

**Tests.** The two stories in `lasting_faults.rs` that end in `although_an_outsider_could_relay`, and the script in all three variants. Both stories fail without the fix.
