# W622: one Java restart destroyed a large state

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** Three programs kept 60 MB in heaps of 100 MB. One restarted. Each donor in turn ran out of heap in the library's copy of the state, left the group and dropped its state: 0 of 600 stable messages were left.

**Cause.** `Member.give` abandoned a snapshot for an exception, but not for an `Error`.

**Fix.** Anything that a capture throws abandons only that snapshot. That alone is not enough: while the copy fills the heap, the thread that runs out may be another, such as the reader of replies or the next `receive`, and that also ends the session. So the default copy is held by a `SoftReference`, which the JVM must clear before it throws `OutOfMemoryError` in any thread. Parts are also let go as they are written.

Spilling the copy to a file would let the joiner in too. It was not built: it puts users' state on a disk that they did not name, and fails in a read-only container.

**Cost.** A joiner still cannot get a state that does not fit twice, until the program overrides `captureState`. The donor's log says so.

**Test.** `one-java-restart-destroys-a-state-of-over-half-the-heap`.
