# W153. A frozen record's `cached_property` was lost

**How it showed.** A model tester found it. A restarted replica gave one ticket's number twice.

**Cause.** A frozen record was taken to hold nothing that changes.

**Fix.** The exception is gone. A cached value of a class that msgspec lacks is compared by `==` if it has a hash, and otherwise refused.

**Test.** `tests/bugs/clients/python-frozen-records-cached-property-is-lost`.

**Cost.** A state with a cached `deque`, or a helper object, gives no snapshot.

**Two more ways**, which a model tester found. A cached property within another was skipped, and is now refused. And the check reused a copy whose properties had been filled before the patch. It now decodes afresh, as a reader does, which costs a second decoding. See `python-a-snapshot-changes-a-cached-property-in-silence`.
