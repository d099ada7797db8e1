# Every refill names its halt, and owners settle at stable

## Refills

Two expected failures showed a late file overwriting a newer sale, and a tool that had reconnected opening a later halt with half of its file. Both needed a write or a `RESUME` that named no epoch.

Earlier fixes had kept that form working, and narrowed the window three times: a replicated flag for a halt that had been named, connections that confined themselves on seeing an error's text, and a
test for commands that came hard behind `AUTH`. No fourth rule could close it, since a late file has the same bytes as a fresh one. So the form is refused, and all three are deleted.
Old scripts now fail at their first write, with an operator at hand and an error that says what to send. `era.rs` stays, since a message that cannot be read halts a group again within one epoch.

The first of those tests could not stay as it was: it began by asserting that a file with no `REFILL` is taken. It now asserts the refusal, puts the sale back as the error says, and then delivers the same late file as before.
Other tests, and the driver in `check/`, gained the `REFILL` or `EPOCH` that they lacked.

## `Owners`

Its default was committed, at which [two crashes of three lost confirmed sales](bugs/2027-01-05-w2-answer-at-stable.md). The cache had already changed, but `examples/seats.rs` and anything built from it had not.
The default of `Stage` is now stable, and the cache takes its own from there. Four tests of takeovers had relied on the default, and now say committed.
