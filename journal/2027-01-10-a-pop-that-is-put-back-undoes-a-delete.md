# A pop that is put back undoes a delete

Found by a model tester of the fixes. 0.4.0 puts nothing back, and does not have it. Open.

**How it shows.** A buyer hangs up while its `BLPOP` waits at a paused owner. The shop makes the list of free seats afresh, with `DEL` and `RPUSH`. It then has `A1 A1 A2 A3`, so one seat is sold twice. After `FLUSHALL`, the list is back with `A1`. The manual says that others see a pop and a push, but also that such a client takes nothing.

Likewise, entries that `XREADGROUP NOACK` took are delivered once more if `XGROUP SETID` has had them read again meanwhile.

**Cause.** `put_back` never asks what became of the key after the receipt's version.

**To try.** Drop the elements if the group's horizon has passed that version, or if the key has since been deleted other than by a pop. The second needs a record that the engine does not keep, and a `DEL` after the last element was popped finds nothing.

**Test.** The script of this name, which is expected to fail.
