# P615: repeating an interrupted `split` moved three quarters

Found by a model tester of moving keys, on 73ef9f96.

**How it showed.** The manual says to repeat an interrupted command. The repeat moved half of what was left or, with `--roster`, failed.

**Cause.** A split chose its half from what the source held at that moment, and refused a roster for a group that exists.

**Fix.** The ledger remembers the half, in an optional field, until the source next gives or gets keys. A repeat moves what is left of that. Any move's repeat also waits for its earlier try, and takes a roster that the target already has. Judging by the two groups' sizes was rejected: keys are not counted by slot, so half of the slots can be a tenth of the bytes, and a target may have had keys of its own.

**Cost.** A second `split` into the same group moves nothing. Use `move-keys`.

**Tests.** `repeating-an-interrupted-split-moves-three-quarters`, also with `--roster` and with a repeat at once.
