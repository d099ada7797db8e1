# A directory from another cluster halted a healthy group

**Found by** a model, by reading. It was a known issue of 0.2.0.

**How it showed.** A server started on a directory that a server of the same name had used in another cluster. Its note of a later epoch passed for that of a forced side, so the group stopped and halted.

**Cause.** A directory named its server, and not its cluster.

**Fix.** The file `cluster` does, and a server refuses to start on another's. Putting the name in each note was rejected, since a renamed cluster could then only give up its notes.

**Test.** `a_directory_from_another_cluster_halts_nothing`. As an expected failure it copied only the note. It now reuses the whole directory.

**Cost.** To rename a cluster, delete that file at each server. A directory that only 0.2.0 has used, or a note that is copied by itself, still cannot be told.
