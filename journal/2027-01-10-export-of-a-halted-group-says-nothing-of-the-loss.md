# An export of a halted group said nothing of the loss

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** With the operator's token, `export` of a cache with a halted, empty group exited with 0, and had 50 of 100 sales.

**Cause.** The operator may read a halted group, in order to refill it.

**Fix.** `import` and `export` refuse the operator, so every read is one that a halted group refuses. A look for halts beforehand would miss one that began during the copy, and a server's `INFO` covers only its own groups.

**Cost.** A script that exported as the operator needs a client's token.

**Test.** `export-of-a-halted-group-says-nothing-of-the-loss`.
