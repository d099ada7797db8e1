# P37, P106 and P107. Outdated records of orders held up restarts

**Found by** model testers.

**Cause.** Each keeper judged alone, and knew only an order's own mark. So it refused if it had missed a later order (P37), if the epoch had no mark (P107, and P37 under `auto_init`), or if it had not seen a server of 0.2.0 running again (P106).

**Fix.** A keeper gives a pass to the epoch that it sees, and looks again after a roll call. Any keeper's pass holds for all. A server of 0.2.0 is told of no rival once its files show a pass, whether or not it runs. See [the rule](../2027-01-09-one-rule-for-consent.md).

**Tests.** `an-outdated-fence-still-stops-a-restart` in both cases, `auto-init-drops-the-mark-and-a-restart-waits`, `an-outdated-record-stops-servers-of-0.2.0` and `a-force-on-0.2.0-fences-its-own-founder`. `the_state_of_another_identity_is_never_overwritten` had relied on a sleeper's word to lift a fence. Its emptied disks now lose their records too, as real ones do, and it demands the same.

**Cost.** A record keeps eight orders for a group, where it kept one.
