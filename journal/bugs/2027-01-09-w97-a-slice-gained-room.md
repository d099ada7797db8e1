# A shared Go slice gained room in a snapshot

**How it showed.** A model tester found it. At a restarted replica, appends in two places wrote one cell.

**Cause.** The cure for W22 linked both places to a slice to which the decoder had given spare capacity.

**Fix.** A loaded slice is full, unless it was shared and had room, which the patch now records.

**Test.** `tests/bugs/clients/go-shared-slice-gains-room-in-a-snapshot-and-sells-a-seat-twice`.

**Cost.** One more pass over a state that is loaded.
