# W334 and P331. A Python command or result changed when it was read

**How it showed.** A model tester's `__post_init__` added a fee. `apply` got 1,300 where 1,150 was sent, and so for a result (W334). A float result for `-> int` raised the same error as a command that was never sent, although the seat was sold (P331).

**Cause.** Decoding runs the hook again. And the caller's decoding of a result was outside the client's errors.

**Fix.** For a type with hooks, the caller compares the decoded value with one that is built without them. A command that differs is not sent. A result that differs or cannot be read gives `Rejected`, with the words that it was applied. Refusing every hook that assigns would have refused harmless ones, which only normalise.

**Test.** `clients/python-post-init-runs-again-on-commands-and-results` and `clients/python-applied-command-fails-like-one-that-was-not-sent`, which showed it before. The first now accepts those refusals.

**Cost.** Such a command or result is decoded twice at its caller.

**The first fix** also refused a `msgspec.Raw` with spaces beside any hook, as a model tester showed with `clients/python-a-hook-that-only-checks-gets-a-sale-rejected`. Both values now come from the same text.
The subclass with no hook also ran the program's `__init_subclass__`, and replicas differed: `clients/python-a-registry-of-structs-loses-its-checks-at-one-replica`.
A second model tester found that the mend refused a `Struct` with no fields, and took 0 for other than 0.0: `clients/python-a-struct-with-no-fields-is-refused-beside-a-check` and `clients/python-a-hook-that-sums-nothing-gets-a-sale-rejected`.
