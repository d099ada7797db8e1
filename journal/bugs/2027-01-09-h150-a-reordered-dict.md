# H150. An `OrderedDict` gave no snapshot after `move_to_end`

**How it showed.** A model tester found it. A restarted replica could not rejoin.

**Cause.** msgspec writes the keys in the order in which they were added.

**Fix.** The outline follows JSON's order, as it does for a set, and the patch has the true one.

**Test.** `tests/bugs/clients/python-a-reordered-dict-gets-no-snapshot`, and `tests/clients/shapes.py`.

**Cost.** A number for each key.
