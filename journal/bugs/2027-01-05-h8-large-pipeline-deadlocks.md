# H8: a large pipeline from a stock client deadlocked, partly applied

**How it showed.** A client wrote 20,000 `SET`s and `GET`s of 1 kB before it read. It got no reply, and a reset after 30 s, with some of the writes applied.

**Cause.** A command kept its place until its reply was written, so a full socket stopped all reading, while the client was not reading because it was still writing.

**Fix.** Once a client has taken nothing for half a second, `viewsync-resp/src/spool.rs` keeps its replies, encoded, and its commands go on. They count, small ones too, in the books that already bounded the cache's unread values. Those have moved to `viewsync-resp`,
so the sidecar has them too, with 64 MiB. A client that keeps reading is still waited for, so that a long bulk read is pushed back on and not closed. Nothing is kept for a stranger.

**Tests.** `a_stock_client_can_write_a_large_pipeline_before_it_reads` in the cache's `overload.rs`, and `a_whole_pipeline_can_be_written_before_any_reply_is_read_up_to_a_limit` in the sidecar's `waits.rs`. Both fail without the fix.

**Cost.** Such a pipeline pauses for half a second, once or twice. A sidecar may hold 64 MiB more.

## Attempts to break it

An independent reviewer ran six TLS clients against three caches. Each wrote whole pipelines of up to 15,000 commands before it read, and paused while reading. About three million replies were compared with a model, and none was lost,
repeated or out of order.

But the fix closed slow readers that used to be served. A full socket reports room only after a megabyte or so has been read, so a client that read 400 MB of replies at 1 MB a second looked deaf, had 256 MiB kept for it, and was closed.
Now, once half of the limit is in use, a client must take nothing for 5 s before more is kept. `a_client_that_reads_in_bursts_is_pushed_back_on_and_not_closed`, in `spool.rs`, fails without that.

**The cost that remains.** A client that asks for more than the limit, and reads so slowly that its socket has no room for 5 s, is still closed: 200 kB a second was, on loopback, and was not before H8's fix. A pipeline with over half of the limit
in replies pauses for 5 s.
