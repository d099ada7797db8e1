# BUSYGROUP counts as overload

Found by a model tester. 0.4.0 has it too.

**How it shows.** Workers usually begin with `XGROUP CREATE`, and ignore `BUSYGROUP`. After thirty of those in an idle fleet, `status` says "hurting clients: a (answered 29 BUSY ...)". `INFO` and `errors_total{code="BUSY"}`, which an alert watches, say the same.

**Cause.** `note_reply`, in the router's `stats.rs`, takes any error that begins with a code's letters for that code. So it does for `RESTORE`'s `BUSYKEY`.

**Fix.** It compares the whole first word. The other place that looks for `-BUSY`, for a pop that is put back, never sees those codes.

**Test.** The script of this name.
