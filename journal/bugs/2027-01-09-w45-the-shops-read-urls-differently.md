# The two example shops sold one seat twice

**How it showed.** A model tester found it. `POST /Box%201/...` won at both.

**Cause.** Only Go decoded the path.

**Fix.** Python reads a path as Go does, and both refuse a name that is not UTF-8.

**Test.** `tests/clients/test_shops.py` failed with the old example.

**Cost.** None.
