# W482. A default replaced a value in the other language's snapshot

**How it showed.** A model tester's Go state left out a count of 0, and a restarted Python replica took its default of 1 and sold the seat again. So it did if Go spelt the field in another case. Go took 0 for a field that Python's `omit_defaults` had left out.

**Cause.** Only the writer checked a snapshot, and a reader cannot tell such a field from one that a later program has added.

**Fix.** Go's snapshots name the fields that it can leave out, and Python's those that it has. A reader that would get another value refuses the snapshot, and says what to change.

**Left.** Commands are not checked, since a Go `apply` may rightly take zero for the default. The manual has the rule. Fields are matched by name alone, so a namesake in another record can cause a needless refusal.

**Test.** `clients/a-field-that-go-omits-gets-pythons-default-and-sells-again`, `clients/an-untagged-go-field-gets-pythons-default` and `clients/a-field-that-python-omits-is-zero-in-go`. Each showed it before.

**The first fix** missed a misspelt field whose default is empty, and took an enum's 0 or a record of zeros for other than zero. A model tester showed those with `clients/an-untagged-go-field-empties-a-python-replica` and `clients/python-refuses-a-go-snapshot-whose-defaults-are-zero`.

**The second** missed `SoldSeats` beside `sold_seats`, and a nil pointer beside `int | None = 0`. Another model tester showed those with `clients/an-untagged-go-field-of-two-words-empties-a-python-replica` and `clients/a-nil-that-go-omits-becomes-pythons-zero-and-sells-again`. Names are now compared without underscores, and an optional type's only zero is `None`. That also refuses a plain Go `int` with `omitempty` beside such a field, which was harmless.

**Cost.** Python walks such a state once more.
