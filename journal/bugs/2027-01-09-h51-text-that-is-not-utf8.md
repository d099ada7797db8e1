# A Go replica could not rejoin while a string was not UTF-8

**How it showed.** A model tester found it. The state had raw digests for keys.

**Cause.** The check refused what JSON would replace.

**Fix.** Such strings are [patches](../2027-01-09-snapshot-patches.md). The JSON has a stand-in, so that two keys never become one.

**Test.** `TestWhatJSONLosesComesBackAndStaysAtTheDonor`. In `tests/bugs/clients/go-string-that-is-not-utf8-sells-a-seat-twice-after-a-restart`, the restarted replica must now answer.

**Cost.** Python and 0.2.0 refuse such a snapshot.
