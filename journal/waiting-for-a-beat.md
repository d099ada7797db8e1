# A long `evict_after` shows up every wait for a timer

**How it was found.** The rolling-restart test sets `evict_after` to two minutes, so that a busy test machine evicts
nobody. Every retry is timed in beats, a fifth of that. On its first run, a group of five stopped for 24 s after a
graceful leave, with every member reporting itself primary and waiting for nobody.

**Cause.** A member that has installed a view asks the others to confirm it before telling its application. That question
can overtake the decision, which comes from the coordinator on another connection, and was then dropped. Until the retry,
that member held back everyone's stability. With default settings this is a stall of 100 ms after some view changes: no
promise broken, but far longer than the flush itself.

**Options.** Keep early questions and answer them on installing, which is more state for a peer to fill; or **ask again
when that member is first heard from in the new view** (b371796), which needs none.

The same run showed that a rejoin took 24 s and that `status` did not name a paused member within 30 s. The beat now has
a ceiling of one second (f821dc1). That would have hidden the stall from the test that found it, so
`viewsync-proto/tests/no_timers.rs` stops the clock altogether. Without the fix it fails on its second seed.
