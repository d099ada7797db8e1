# P244: one large write on a long path made a minority

A model tester found it, in 0.2.0 too. Servers were 100 ms apart, and a value of 1 MiB brought `CLUSTERDOWN` within half a second.

**Causes.** The probe waited behind the value while TCP opened its window. Word that the frame was moving was sent only 100 ms into it, and then had to travel, so it came too late. And when the frame ended, so did its excuse, while the answer that had waited behind it was thrown away as late.

**Fix.** That word allows for the path's round trip. A moving frame excuses a late answer, unless its author has been found silent meanwhile. With only the first change, the script still failed at 90 and 100 ms. `status` calls such a link congested only if its pings are held up too.

**Test.** `core/a-large-write-on-a-long-path-makes-a-minority` passed at 45, 60, 90, 100 and 120 ms.

**A mend.** CI then failed `slow-links` in a starved fleet, where one link of three was relayed only after 4.4 s. Its logs cannot show why. But by reading, a connection that was made over a slow path now always seemed to have a moving frame, and so was left alone for its first four seconds. A new connection therefore keeps the old rule.

**Left.** A receiver that runs 0.2.0 still sends its word late, and so does any in those four seconds. `core/a-large-write-makes-a-minority-beside-0.2.0` shows the first. `known_issue_a_new_connection_reports_a_frame_from_afar_at_once` shows only the late word of the second: with real processes, a write 1.5 s after a reset failed no request in six runs.
