# A Go map with times for keys sold a seat twice

**How it showed.** A model tester found it. A restarted replica found none of its keys from `time.Unix`.

**Cause.** JSON drops a time's location, which `==` compares and the check did not.

**Fix.** The location is one of the [patches](../2027-01-09-snapshot-patches.md). The check hashes each key as `==` sees it, whatever its type.

**Test.** `tests/bugs/clients/go-time-as-a-map-key-sells-a-seat-twice-after-a-restart`, and `TestWhatJSONLosesComesBackAndStaysAtTheDonor`.

**Cost.** A key in a zone from `LoadLocation` holds a pointer that no other process can have, so it gives no snapshot.
