# One bad bit on a joiner's disk became its state

**How it showed.** An independent tester of the core evicted one of three sidecars, and changed one bit of the file in which it then held its snapshot. It was admitted with another state than the others, three times of three, and nothing said so.

**Cause.** A record in a spill file had only a length. Since [W3's fix](2027-01-05-w3-survivor-wipes-its-state.md), every large snapshot passes through such a file.

**Fix.** Each record has a CRC-32 of its bytes and its position (`data_dir/spill.rs`). The position tells it from an older record that a lost write has left there. A record that fails is an error of the disk, on which the join starts over.

**Tests.** `a_record_with_any_bit_changed_is_an_error` and `an_older_record_that_a_lost_write_has_left_is_an_error`. Without the fix both fail, and with it the tester's script no longer shows the bug.

**Cost.** Two passes of CRC-32 over what is spilled, which were not timed. The files are no larger. A survivor finds the bad record only while it loads the snapshot, so it is without a state until it has fetched another.
