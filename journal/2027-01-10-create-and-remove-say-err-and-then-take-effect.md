# CREATE and REMOVE say ERR and then take effect

Found by a model tester. A `CREATE` that nobody joined in 15 s, and a `REMOVE` that was cut off halfway, got `ERR`, which promises no effect.

**Cause.** One kind of error stood for a refusal and for an unknown outcome, and a removal returned the error of its own repeat.

**Fix.** `Error::InDoubt` is every failure after a change was made, or was sent and not answered. The sidecar words it as `INDOUBT`, and a stop of the server too.

**Cost.** A program that expected `ERR` there sees another code. The texts are the same.

**Test.** `tests/bugs/managed/create-and-remove-say-err-and-then-take-effect`.
