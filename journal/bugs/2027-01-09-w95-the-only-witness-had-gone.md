# A confirmed sale was rejected once its only witness had gone

**How it showed.** A model tester found it. Two replicas had an `ImportError`. The third answered and closed, and the two sold the seat again.

**Cause.** "All have failed" meant those of the present view.

**Fix.** A view that loses a member makes the open doubts old, as a recovery does. Only a note or a right copy ends those. Otherwise the group is halted. A replica that leaves to replace its copy says so first, since a test on a busy machine halted without that.

**Test.** `tests/bugs/clients/a-confirmed-sale-is-rejected-once-its-only-witness-has-gone`, also with `WAY=kill`.

**Cost.** The sale must be put back by hand. A member that goes just as all fail at a command halts the group, though nothing was lost. Holding back the acknowledgement would avoid that, but a view change waits for it.

A model tester then halted a group by a clean close, since `apply` raised a subclass of `PermissionError`. Subclasses now count as deliberate too (`python-a-subclass-of-permission-error-halts-at-a-clean-close`).
