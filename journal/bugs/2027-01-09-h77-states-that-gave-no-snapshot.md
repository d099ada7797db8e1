# States of their annotated type gave no snapshot

**How it showed.** A model tester found it. A set held records with frozen sets of enums, and a graceful stop saved nothing. It also suspected a tuple in a `Sequence`, a `frozenset` in a `Set`, a `cached_property`, and `datetime.min` in a zone. All worked in 0.2.0.

**Cause.** The check sorted the inner set by `<`. It had no patch for the next three, and moved the last by its instant.

**Fix.** Members are sorted by their text. A patch can name a container's class, and fills a cached property. A zone is put back by the wall clock.

**Test.** `tests/bugs/clients/python-set-within-a-set-loses-every-sale-at-a-stop`, and `tests/clients/test_values.py`.

**Cost.** None.
