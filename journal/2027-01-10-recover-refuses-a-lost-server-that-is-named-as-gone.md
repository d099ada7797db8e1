# `recover` refuses a lost server that is named as gone

Found by a model tester of [the `.roll` file](2027-01-10-who-is-on-the-roll.md). 0.4.0 never asks for such a name.

**How it shows.** `status` names b, c, e and f, of which no copy lists f. `recover --yes --gone b,c,e,f` replaces the directory, and then fails with "f is not one of the servers of seats", however often it is repeated. It ends if f is left out. Nothing is lost.

**Cause.** Once the record has f as gone, `ManagedFleet::client` drops it from `lost`, so `check_names` no longer knows the name.

**Fix.** An order may name any server on the record's roll.

**Test.** `recover-refuses-a-lost-server-that-is-named-as-gone`.
