# The audit gave a healthy group's keys to a stale one (W608)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** A prefix was removed and used again while one server was down. A group was later forced from that server's disk, and got the new group's keys. All 100 of its holds were taken.

**Cause.** A stale report beat the record by its serial, and a reuse was seen only with the same prefix and another name.

**Fix.** A sure group keeps what it holds, and no other piece is placed where it overlaps one by keys. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/an-audit-gives-a-healthy-groups-keys-to-a-stale-one`, with its three other cases, and `a_prefix_or_a_name_that_has_been_used_again_stays_with_its_new_group`.
