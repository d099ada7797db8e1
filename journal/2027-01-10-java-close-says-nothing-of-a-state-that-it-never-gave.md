# W636: Java's `close` succeeded having saved nothing

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** The sidecars crashed and came back, so three programs had the only copies. All three calls of `close` succeeded, and no state was saved.

**Cause.** Any session that left cleanly cleared the note that the state was unsaved, even one that had never been in a view, and so was never asked for a state.

**Fix.** Only a session that has been in a view clears it, as in the Python client.

**Test.** `java-close-says-nothing-of-a-state-that-it-never-gave`.
