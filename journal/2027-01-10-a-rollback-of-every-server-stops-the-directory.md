# A rollback of every server stops the directory

Found by a model tester of [the cure for a directory of 0.4.0](2027-01-10-a-directory-of-the-last-release-ends-the-roll-call.md). A fleet that 0.4.0 has started does not show it.

**How it shows.** This release starts a managed fleet, and the roll call ends. All servers are stopped, or crash, and start on 0.4.0. The groups serve, but `status` says that the directory may have lost edits, and refuses every edit until `adopt` is run again. A rollback of one server at a time works.

**Cause, by reading.** A first adoption has a roll call too. Its entries, under the new tag, stay in the directory's log after the doubt has ended, and 0.4.0 stops at them as it replays.

**What to try.** Write a checkpoint of the directory when a doubt ends. Or say in the steps for a rollback that `adopt` may be needed.

**Test.** `a-rollback-of-every-server-stops-the-directory`.
