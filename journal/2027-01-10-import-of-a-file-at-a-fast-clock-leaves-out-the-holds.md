# An import of a file at a fast clock left out the holds

Found by a model tester of the clients, on 73ef9f96. It is W634's kind.

**How it showed.** With the operator's clock ten minutes fast, an import of an RDB file said "verified", and had none of its 100 holds.

**Cause.** The private Redis drops what has expired by that machine's clock as it loads the file, so no pass sees those keys.

**Fix.** The import is refused if that clock is over a second ahead of the cache's. Counting the dropped keys would spare files with no deadlines, but Redis reports that only from 7.0, and keys go on expiring after the load.

**Test.** `import-of-a-file-at-a-fast-clock-leaves-out-the-holds`.
