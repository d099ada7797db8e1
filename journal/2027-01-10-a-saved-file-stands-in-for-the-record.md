# A saved file stands in for a lost record

**The problem.** After the loss of every disk, the manual made a new fleet from the saved file, and adopted it afterwards. A file's prefixes cannot say where keys have moved, so the new fleet was another one: a target with no prefix shared the seats (W611), and groups were placed on servers that had long been replaced (H612).

**The design.** `show` prints one comment for each group, with the `app` table that it began with and its entry in the ledger. If no server has a record as new as the file, `recover` and `force` first adopt from the file, with those. The result is in doubt like any other, so the roll call gives every piece back halted, and nothing new had to be argued about safety. The rest of the record comes from the file's own text, so edits by hand count, such as a new machine's address. Every silent server must be named as gone. Other commands refuse such a file until then, so that `restore` cannot start groups from its prefixes.

| Option | Why not |
| --- | --- |
| Give a target its source's prefix | It cures the script, and no more. A tag that was moved to a group that halts, or a prefix that was merged away, would still fall to a group that promises less. |
| Shares of several pieces in a fleet that is not managed | A second way to say who holds a key, in routers and backups too. |
| The whole record in one comment | Edits by hand would be ignored, and it is 100 KB in a large fleet. |
| Keys in the `app` table, and not comments | Servers of 0.4.0 would refuse the file. |
| The comments at the end of the file | The old steps delete the directory's table, which may be the last, and its comments with it. |

**What it does not do.** A file is as old as its last save: later groups, moves and settings are lost. Drains, holds and retired names are not saved, and groups with `replicas` are placed anew. A file that 0.4.0 saved has no such comments. `recover` refuses one that would divide a prefix between groups with different promises, but cannot see in it a tag or a prefix that had moved to a stronger group.
