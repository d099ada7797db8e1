# A Python call outlasted its timeout

**How it showed.** A model tester found it. Beside a paused sidecar, 0.3 s became 5.1 s.

**Cause.** The pool connected with its own five seconds.

**Fix.** A call connects within its own time.

**Test.** `test_a_call_ends_in_its_time_beside_a_paused_sidecar` failed with the old client.

**Cost.** None.
