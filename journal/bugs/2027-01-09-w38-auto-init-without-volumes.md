# W38: under `auto_init`, a cache without its volumes sold everything again

**Found by** a model tester, on 0.2.0.

**How it showed.** Three servers rebooted with no volumes mounted, started the group anew, and sold 100 of 100 seats again.

**Cause.** A fleet with every disk missing looks like a new one.

**Fix.** A file with `auto_init`, a server outside the loopback address, and a durable group that does not set `app.on_loss = "carry_on"` is refused. `insecure` does not excuse it. The on-sale now starts its groups with an `init`, and the lab declares that it carries on.

**Test.** `auto_init_is_refused_for_durable_groups_that_halt_outside_the_loopback_address`, and the script in `tests/bugs/recovery`.

**Cost.** Such a fleet must drop the key before it upgrades. The on-sale's servers now always have an operator port.
