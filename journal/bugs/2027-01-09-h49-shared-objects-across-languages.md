# One order under two seats locked the other language out

**How it showed.** A model tester found it. A restarted Python replica never joined the Go ones.

**Cause.** Each language named shared places in its own way, and refused the other's.

**Fix.** Both write the same [patches](../2027-01-09-snapshot-patches.md).

**Test.** `tests/bugs/clients/order-kept-under-two-seats-locks-the-other-language-out`. `tests/clients/values.py` changes shared objects while its group turns from Go to Python and back.

**Cost.** The two programs must share alike whatever either changes in place.
