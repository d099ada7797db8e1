# A `RESUME` went through behind a refill that had lost its first line

An independent tester of [`REFILL`](2027-01-06-o-refill-names-its-halt.md) found two ways. It also raced 22,000 unnamed `DEL`s against refills in 18 halts, and none overwrote a refilled key.

**Fixed: another group's error hid the refusal.** A `DEL` of several keys answered with its first error. If that was an open group's `NOTHALTED`, the connection was not confined, so its `RESUME` opened the group with that key not deleted.
An operator's `DEL` now looks at the answers for all of its keys, which costs a wait for them. `an_open_groups_error_does_not_hide_that_a_tool_has_lost_its_refill_line` fails without that.

**Open: a bare `RESUME` in a later halt.** A file ended with a `RESUME` that had no `EPOCH`, against the manual's advice. Its feed stalled while the group rebooted again, the tool reconnected, and the rest of the file opened the new halt. 21 of 40 seats were sold twice.
The server sees a new connection that writes some keys and resumes, which is byte for byte a refill of the older form. So no fix is possible while that form is accepted, and the manual has always promised that a bare `RESUME` opens a group.
`known_issue_a_reconnected_tool_opens_no_later_halt_though_its_resume_has_no_epoch` is the expected failure.
