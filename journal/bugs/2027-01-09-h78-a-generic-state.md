# A generic dataclass could not be a state

**How it showed.** A model tester found it. `Replica` raised `AttributeError` for a `Table[str]`, which worked in 0.2.0.

**Cause.** The check of types took the alias for a class.

**Fix.** It checks the alias's class.

**Test.** `tests/bugs/clients/python-generic-state-no-longer-starts`.

**Cost.** None.
