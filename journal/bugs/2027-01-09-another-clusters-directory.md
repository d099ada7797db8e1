# A directory from another cluster halted a healthy group

**Found by** a model, by reading. It was a known issue of 0.2.0.

**How it showed.** A server started on a directory that a server of the same name had used in another cluster. Its note of a later epoch passed for that of a forced side, so the group stopped and halted.

**Cause.** A directory named its server, and not its cluster.

**Fix.** The file `cluster` does, and a server refuses to start on another's. Putting the name in each note was rejected, since a renamed cluster could then only give up its notes.

**Test.** `a_directory_from_another_cluster_halts_nothing`. As an expected failure it copied only the note. It now reuses the whole directory.

**Cost.** To rename a cluster, delete that file at each server. A directory that 0.2.0 began, or a note that is copied by itself, still cannot be told.

**Failed attempt.** A start first claimed a directory of 0.2.0 too. A model tester showed that one wrong fleet file then locked its server out: `one-wrong-file-takes-a-directory-for-another-cluster`. Only a directory with no note is now claimed.

**Leaving directories of 0.2.0 unclaimed was undone.** They were then never claimed, and staging's directories sold 100 seats again in production: `tests/bugs/recovery/an-upgraded-directory-never-gets-its-cluster`. The refusal after a wrong first file, P108, loses nothing, and is open again. Claiming at the first view would cure both.

**P108 is cured so.** A directory is claimed when its server first has a view, or records an order. Its script now has a server in no group too. A wrong name under which a group really runs, as in a fleet of one, is still taken for the right one.
