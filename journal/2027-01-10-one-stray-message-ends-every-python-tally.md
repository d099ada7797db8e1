# One stray message ended every tally

Found by a model tester of the clients, on 73ef9f96. It is W635's kind, in the sidecar's examples.

**How it showed.** After `SEND demo "two words"`, no snapshot could be read. Bytes that are not UTF-8 ended all three copies at once.

**Cause.** Names were checked where they were sent, and not where they were applied.

**Fix.** Both tallies ignore a message that is not a name, and `counter.rs` one that is not a number.

**Test.** `one-stray-message-ends-every-python-tally`, in both cases. The Java and Rust examples were changed by reading.
