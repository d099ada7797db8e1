# W302. Five pieces of advice could lose data

**Found by** a model, which read the messages that tell an operator what to do next: those of `status`, `init`, `force`, `reload`, `remove`, `backup` and `restore`, and the library's errors. Every verdict is by reading, and model-labelled.

| advice | harm | now |
| --- | --- | --- |
| `CANNOT BE FENCED`: erase the silent servers' data directories | They may hold the only copies of other groups, and the records of other orders | Delete only this group's files |
| Discard a state that "is from an earlier group" | After a false `init` it may be the later one, with sales of its own, and the running group does not halt | It says "another", and to put those sales back first |
| Empty a directory that is from another cluster | One wrong fleet file gives this at every server, and the directories are then the only copies | Check the file first, and empty it only if that cluster is done with it |
| Delete a retired server's note, if it names silent servers | It may be the only sign that the group runs on those | Only if those are retired too |
| Stop a server whose disk is broken, and call it gone | It cannot save, so its memory is lost | It says so |

These were found safe:

- **Every `force` that `status` prints** states what the operator must know, and takes its risk from the plan. The command looks twice, and refuses if a server contradicts it.
- **Discarding a side** comes with a warning while one may be serving, goes one server at a time, and names other groups' last copies.
- **Restarting** a hung founder, or the holder of a state off the roster, says what is lost. A server with no room is told to restart only beside a primary.
- **Deleting a note from before a move** leaves a blank, which can only make a recovery wait.
- **Taking back a state that was set aside** leaves it with no vote.
- **Repeating** a restore, a reload or an order, and every change of a file that is advised, can at worst be refused.
