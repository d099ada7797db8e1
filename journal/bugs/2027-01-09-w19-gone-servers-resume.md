# W19. Servers that were called gone resume, and sell every seat again

**Open.** A model tester found it. After a truthful `force --gone` or `init --absent`, the named servers return with their disks, briefly out of reach of the others, and become a second primary. `a-gone-rack-resumes-and-sells-for-good` and `gone-servers-resume-beside-the-forced-one` show it.

**Cause.** A durable member takes 750 ms of silence for consent, does not wait for the rest of its roster, and an order tells outsiders nothing.

**An unfinished attempt.** Every server that answers an order first syncs a record with a random mark and the silent servers' names. The new epoch's views carry the mark, so no clock is compared. A server with a record gives no consent to a silent one whose view lacks the mark. A durable group with no member that stayed up needs four fifths of the first fifteen servers in a fixed order of the fleet, or of any longer prefix. So does a founder whose proof rests only on logs. A plan says when too few servers can record it.

A fifth is the least that lets four servers of five restart alone. The cost is that a fleet of four or fewer needs all its servers, or `force`.

It was built together with W34 and W50, and time ran out with 20 existing tests failing. Several demand the old behaviour, and the rest were not traced. 600 fresh durable seeds passed, with gone servers returning unerased unless the order could not be fenced. The rule was not checked in `spec/restarts`, and has no planted mistake.
