# P19: one power cut could empty every note

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** On XFS all three notes came back empty, and `force` halted a cache with two whole logs.

**Cause.** A note was renamed before it was synced, and a failed write emptied the old one.

**Fix.** A note is synced before it is renamed (`small_file::replace`). A failure leaves the old note, or an empty file only if there was none.

**Tests.** `a_note_is_replaced_whole_or_not_at_all` in `data_dir/notes.rs`, and the tester's script.

**Cost, and what is left.** A full disk now keeps an old note, as a read-only one always did.
