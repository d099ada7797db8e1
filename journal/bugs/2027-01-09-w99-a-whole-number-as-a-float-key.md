# A whole number as a float key lost the state at a stop

**How it showed.** A model tester found it. `max(0, price)` was a key of a `dict[float, int]`.

**Cause.** The cure for W75 named the key "0", and the copy had "0.0". That error also bypassed the last resort of saving plain JSON.

**Fix.** A patch names keys as the copy has them, and plain JSON is saved after any failure of the check, without another check.

**Test.** `tests/bugs/clients/python-whole-number-as-a-float-key-loses-every-sale-at-a-stop`, also with `WAY=set`.

**Cost.** None.
