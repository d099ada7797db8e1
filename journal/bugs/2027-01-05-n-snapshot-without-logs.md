# A joiner took a snapshot whose logs it could not read

**How it showed.** By reading, in an attempt to break the fixes for [S6](2027-01-05-s6-nonsense-ends-servers.md) and [S7](2027-01-05-s7-peer-takes-memory.md), and then in the tests below. It takes a donor that is faulty, or is another program under a member's name.

1. A snapshot of `Owners` begins with the donor's logs. If those could not be read, the joiner warned, and went on without the decisions in them. If they never ended, as in an empty snapshot, the application was given no part at all.
   Either way it joined and owned keys, and a cache was not halted, so it could sell seats again. With real processes, and a sidecar as the donor, a restarted cache said `serving` with none of the group's keys.
2. The logs were limited by their length in the snapshot. An empty entry is one byte there and 32 in memory, so the 96 MiB that were allowed became 3 GiB.

**Fix.** A joiner gives up such an attempt, rests, and turns to another donor. (At first it asked the same one again, 130 times a second, since to resign forgot whom it had tried.) It decodes logs entry by entry, and stops at the audit's limit.

**Tests.** `a_joiner_that_is_given_an_empty_snapshot_turns_to_another_donor`, `a_snapshot_whose_logs_are_missing_or_cannot_be_read_is_given_up_on` and `a_donors_logs_that_would_swell_in_memory_are_not_taken_up` each failed before the fix.

**Cost.** A server whose only donors are faulty stays out.

## Tests that changed

The end of `a_donor_whose_logs_never_end_is_given_up_on` has moved into a function that the new test shares. Its demand and its time limit are the same.

## Attempts to break it

**A joiner that had refused an empty snapshot still claimed to have a state**, since a snapshot counted as one as soon as its end was taken. After a lost majority, the group could have been formed anew from that empty state.
An independent reviewer showed the claim with real sockets, but did not stage such a recovery. A server that resigns before it has acknowledged the end of a snapshot now has no state: `a_joiner_that_has_refused_a_snapshot_claims_no_state` failed without that. It costs nothing.

The reviewer only read the rest, and found no correct snapshot that is refused for good. A donor always sends its logs, even if they are empty; a log keeps no early entry of its own term; and the limit of 256 partitions is above any view's.
A joiner with a much smaller budget than the members' can refuse logs that are large at that moment, and then asks again. No other resignation drops a state. The changed test is as strict as it was.

A second independent reviewer found two narrow races in that, by reading. If the donor was lost between the taking of the snapshot's end and the refusal, the state was still claimed.
And a resignation just after the end had been acknowledged dropped a good state. The inbox now compares counts of events.
`a_snapshot_that_is_refused_just_after_its_donor_is_lost_is_no_state` and `a_snapshot_is_a_state_as_soon_as_its_end_is_acknowledged` both failed before.
