# An abandoned import creates a key late

Found by a model tester of the fixes. It is what is left of [W620](2027-01-10-an-abandoned-import-overwrites-sales.md).

**How it shows.** The network holds back an import's writes to an empty cache, and it is killed. Five seats are then sold in Redis, by deleting their keys. The cache is flushed, and a second import is verified. The first one's writes arrive, and the five are free again.

**Cause.** A write is guarded by its key's version, and nothing changes that of a key which does not exist: not a `DEL`, not a flush of an empty group, and not an import that no longer has the key.

| Option | Verdict |
| --- | --- |
| Make a flush of an empty group an edit | Cures one case of two |
| Let stamps lapse, and have each import wait that out | A timer, which does not cover a request that a paused server has already read |
| Watch a second key, which each import changes | It must be in the same group, which the command cannot know, and the user may not have it |
| An edit that only raises a group's horizon, which each import makes in every group as it begins | The first plan. It needs a format, and would let any user who may import fail everybody's `WATCH` |
| **A stamp counts only at the owner that gave it**, until that is told to void its stamps | It needs no edit, since no later owner would take them either |

**Fix.** A stamp's nonce is a hash of the group, the term, and how often that owner has been sent a flush or `VOIDSTAMPS`. Each import begins with that command, at every group, before it reads the cache. Its reply waits for a round like any other, which shows that the owner was still the owner. This also ends a late `--if-different replace` of a key that the second import found equal, and so did not write. Plain watches are untouched.

**Cost.** `import` needs every group to be serving and to have an upgraded owner, even for a dry run. A running import takes new stamps after a change of owner or the start of another, so a user who may write can hold one up. A flush of an empty group now goes to its owner.

**What it does not do.** With no flush and no second import, a late write still creates a key that the cache has never had, even after a `DEL` that found nothing. That is what the import was asked to do.

**Tests.** `an-abandoned-import-undoes-a-flush-or-a-delete` in both cases, and the replica's `tests/stamps.rs`, with the planted mistake `cache-stamps-outlast-their-term`.
