# One sale took the seats of other rows

**How it showed.** A model tester found it. `[[""] * 2] * 3` was three rows in 0.2.0, and became one.

**Cause.** The cure for W22 kept the initial state's shared objects too.

**Fix.** In both languages the initial state is again what its JSON says.

**Test.** `tests/bugs/clients/upgrade-links-the-rows-of-an-initial-state-and-loses-a-sale`, and a unit test in each language.

**Cost.** As in 0.2.0, objects that should be shared must be made by `apply`.
