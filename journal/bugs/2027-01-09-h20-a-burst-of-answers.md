# H20: servers that shared 150 groups never came back from a pause

A model tester found it. Every group asked for a standing at once, the answers passed 1 MiB before any could be written, and the server closed the connection as unread. Each new connection did the same.

**Fix.** The limit grows by 64 KiB for each group that the two share. An outsider's is as before. A peer that shares 150 groups and stops reading can now hold 10 MiB.

**Test.** `tests/bugs/core/many-groups-never-come-back-from-a-pause` shows it before the fix and not after.
