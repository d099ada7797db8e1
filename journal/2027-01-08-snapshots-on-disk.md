# The snapshots of the cache and of `owners` go to disk

They were postcard, which has no field numbers, so any new field would have made every saved state unreadable. They are now CBOR, and each part begins with a version, so that parts need no order.

- **Arrays, not maps.** `minicbor` numbers fields either way, and skips those it does not know. A map would add a byte for each field of each key.
- **A record is still one string** of key and value, decoded straight into its one allocation.
- **`owners` charges each list to the budget before it allocates**, since an empty entry is one byte on disk and 32 in memory.

A join of a million keys took 2.05 s both before and after, with debug builds on three cores. The joiner's processor time over five joins was 0.95 to 1.35 s before, and 0.99 to 1.38 s after.
Later joins of the same server took up to 4.9 s in both builds with no more processor time, so that is a wait, and not the codec.

## A part that cannot be read

The cache used to skip it, halt, and join all the same. That served no buyer, but the partial state counted as a state: the operator could read it, and a joiner could be given it. Now that a stop saves, it would also
have replaced the good file after a mistaken downgrade. So the cache calls `Owners::refuse_snapshot`, as `owners` itself already did. The server then claims no state, and the file is set aside.

To try that, three caches whose version had been raised to 2 saved 20,000 sales, and the ordinary build was started on their files. It answered `LOADING`, and the log and `status` named both versions.
With the files renamed back, the first build served the sales again. With a `force` instead, the group started empty and halted.

## What is not tagged yet

A saved state is followed by messages to replay, and those are still postcard: the header of `owners`, and the cache's `Message`. Tests pin their bytes, so that a change cannot pass unnoticed.
Whoever changes them must go on reading the old form, or raise the snapshot's version so that old files are refused whole.
