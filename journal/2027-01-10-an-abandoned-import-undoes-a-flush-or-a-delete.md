# An abandoned import creates a key late

Found by a model tester of the fixes. It is what is left of [W620](2027-01-10-an-abandoned-import-overwrites-sales.md). Open.

**How it shows.** The network holds back an import's writes to an empty cache, and it is killed. Five seats are then sold in Redis, by deleting their keys. The cache is flushed, and a second import is verified. The first one's writes arrive, and the five are free again.

**Cause.** A write is guarded by its key's version, and nothing changes that of a key which does not exist: not a `DEL`, not a flush of an empty group, and not an import that no longer has the key.

| Option | Verdict |
| --- | --- |
| Make a flush of an empty group an edit | Cures one case of two |
| Let stamps lapse, and have each import wait that out | A timer, which does not cover a request that a paused server has already read |
| Watch a second key, which each import changes | It must be in the same group, which the command cannot know, and the user may not have it |
| **An edit that only raises a group's horizon**, which each import makes in every group as it begins | It voids every earlier stamp, as a flush does. No present edit does only that, so it needs the next format |

**Test.** `an-abandoned-import-undoes-a-flush-or-a-delete`, which is expected to fail in both cases.
