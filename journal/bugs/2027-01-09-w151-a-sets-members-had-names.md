# W151. A snapshot treated a set's members apart from all else

**How it showed.** A model tester made four finds. A joiner got a member's later value, and applied commands twice. Infinity in a member lost the state at a stop. A member with a set in it made the saved state unreadable to another process. Two tagged records with the same fields got no snapshot. And a later program that made a member's `int` a `float` was refused.

**Cause.** A set has no order, so a patch named a member by its content. Making names was slow, so members were looked at later, while `apply` went on. Each kind of content needed its own rule for names, and a changed program needed guesses.

**Fix.** A set is a list, in the order that its JSON has. It is outlined with everything else, and a patch gives a member's index. The reader decodes the set's JSON again as a list. Names, sorting and matching are gone. Refusing such types at the start was rejected, since they work in 0.2.0.

**Test.** In `tests/bugs/clients`: `python-snapshot-has-a-set-members-later-value`, `python-infinity-in-a-set-loses-every-sale-at-a-stop`, `python-set-members-name-depends-on-the-hash-seed`, `python-rightly-typed-values-get-no-snapshot` and `python-a-changed-record-in-a-set-is-refused-its-snapshot`. The new `tests/clients/shapes.py` sends generated Python types to another process, and 3,000 seeds passed. It first found that two classes of one name shared a column, and that Go's `null` was not adapted within an array-like `Struct`.

**Cost.** For 50,000 records in a set, the member waits 0.23 s where it waited 0.05, as for a list. The check takes 0.5 s where it took 1.2. These are single runs.

**[W155](2027-01-09-w155-a-check-refused-a-snapshot.md) was left.** A model tester found that the lax pass in `codec.py` still stands 0 in for infinity, in an `int` or a union, which a record's own check can refuse.
