# A server of the last release drops another from the roll

Found by a model tester of the roll call.

**How it shows.** The only copies that list f are at servers of 0.4.0. They take the adopted record and forget f. The roll call has them upgraded, and ends without it. A healthy group halts, and when f wakes 100 seats are sold twice. It takes one old disk, and all four assumptions are kept.

**Cause.** Only this release's copy keeps `forgotten`, and `controller/roll_call.rs` trusts a server that was upgraded after it took the record in doubt.

**Fix.** Telling such a copy apart would not bring the name back. But 0.4.0 keeps every roster that it has seen, so [that is now part of its answer](2027-01-10-who-is-on-the-roll.md). A server that it knew only as a spare is still forgotten, and the assumption says that a witness must have seen the keys arrive.

**Test.** `a-server-of-the-last-release-drops-another-from-the-roll`, with no `.roll` file.
