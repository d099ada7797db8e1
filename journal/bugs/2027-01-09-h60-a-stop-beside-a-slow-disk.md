# H60: a graceful stop beside a slow disk stopped the group

The model tester of H17's cure found it, and release 0.2.0 has it too. One server of three got SIGTERM while another's sync took 600 ms. The group had no primary until the first came back.

**Cause.** The slow member was found lagging before its vote was synced. The next view kept the leaver in its place, and lost its majority when that went.

**Fix.** A leaver does not stand in for a member that could stay. It does not count when a flush decides whether to wait for disks, and a durable group spares its laggards if the next view would otherwise keep a leaver. The first half alone changed nothing: the story and the script both still failed, since the verdict had already dropped the slow member.

**A bug in that fix.** The next model tester showed that a group of four then waited for a hung disk at another's SIGTERM, where 0.2.0 went on in 0.5 s. A kept leaver does harm only if the others are no majority of the next view, so the rule now asks that. `a-stop-beside-a-slow-disk-stops-a-group-of-four` and `a_leave_waits_for_no_disk_that_the_next_view_can_do_without` hold it. With syncs of 3 s, that tester saw a group of three stop for 18 to 21 s.

**Cost.** If the laggard's application is hung, sends in that view of two are not stable until a third member joins. Before, the group was in a minority until then.

**Tests.** `a_leaver_is_not_kept_in_place_of_a_member_with_a_slow_disk`, and `tests/bugs/slow/a-graceful-stop-beside-a-slow-disk-stops-the-group`, where the group now sells 3.0 s after the signal.
