# A controller of 0.4.0 ended the roll call

Found by a model tester of [the `.roll` file](2027-01-10-who-is-on-the-roll.md).

**How it showed.** The two survivors of a disaster still ran 0.4.0. This release's `adopt` said that a roll call would wait for every server in the `.roll` file. The doubt ended at once, a lost group was created again, and 100 seats were sold twice, with a frozen server that only that file knew.

**Cause.** Such a server is in the record only as a name. A controller of 0.4.0 waits only for servers that have an entry.

**Fix.** An adoption that leaves a doubt with such a name is refused while any server that answers runs 0.4.0. It says to upgrade those, or to start the others, or name them as gone. Servers of this release now always say whether their copy is in doubt, which tells them apart.

| Other option | Why not |
| --- | --- |
| Refuse every adoption in doubt beside 0.4.0 | The first adoption is one. And survivors may hold the last copy of a group in memory, so they should be restarted only where it is needed. |
| Make up an entry for the name | The notes have only its operator port. |

**Cost.** In this case the survivors are upgraded before they are recovered. Until the upgrade ends, a controller of 0.4.0 still ends any other doubt by its own rules. [One that was silent in the adoption](2027-01-10-a-late-server-of-the-last-release-ends-the-roll-call.md) was a second bug.

**Test.** `a-controller-of-the-last-release-ends-the-roll-call`. Its operator now does what the refusal says.
