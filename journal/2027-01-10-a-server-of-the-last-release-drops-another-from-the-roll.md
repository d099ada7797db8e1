# A server of the last release drops another from the roll

Found by a model tester of the roll call. Open.

**How it shows.** The only copies that list f are at servers of 0.4.0. They take the adopted record and forget f. The roll call has them upgraded, and ends without it. A healthy group halts, and when f wakes 100 seats are sold twice. It takes one old disk, and all four assumptions are kept.

**Cause.** Only this release's copy keeps `forgotten`, and `controller/roll_call.rs` trusts a server that was upgraded after it took the record in doubt.

**To try.** Such a copy has no `forgotten` at all, so it can be told apart.

**Test.** `a-server-of-the-last-release-drops-another-from-the-roll`, which is expected to fail.
