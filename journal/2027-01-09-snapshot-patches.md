# What a snapshot carries beside its JSON

The cure for W22 compared each snapshot with the live state, and refused it if they differed. Where the check was loose, replicas differed (W73, W75, W93, W94). Where it was strict, programs that worked on 0.2.0 lost their state or could not rejoin (H48, H49, H51).

So the check is now exact, and what it finds is carried where it can be. A snapshot has one tree of patches, whose steps are JSON's own keys and indexes, so both languages read it. 0.2.0 ignores it. It replaces two formats, one for each language, that were never released.

| Option | Why not |
| --- | --- |
| Refuse more types at the start. | Times as keys work in UTC, and a type does not show a `StrEnum` or a zone. |
| Pickle or gob beside the JSON. | A snapshot could run code, would not outlive a renamed class, and would lock the other language out. |
| Ignore the other language's shared objects. | A list and its index would silently differ. |
| Share a Go slice as a plain Python list. | Go's `append` changes one holder and Python's changes all. So that list refuses changes in place, and the replica asks the others. |

One Python run on a busy machine gave these seconds, before and after. Go was not timed.

| State | The member waits | The check, in another thread |
| --- | --- | --- |
| A million strings in a dict | 0.11, 0.13 | 0.87, 0.94 |
| 200,000 dataclasses | 0.46, 0.56 | 0.85, 0.97 |
| 100,000 `StrEnum`s where `str` is annotated | 0.03, 0.02 | 0.06, 1.71 |

The last snapshot grew from 1.3 to 5.8 MB. Sorting every set took the check of a million members from 0.39 to 3.3 s, so sets of plain strings or integers were compared with `==`. [Sets are now treated as lists](bugs/2027-01-09-w151-a-sets-members-had-names.md), and none is sorted.
