# P31: an idle server answered `BUSY`

**Found by** a model tester, on 0.2.0.

**How it showed.** Under a deadline, a lone command got `BUSY` at once if the connection's last command was exactly 64 KiB.

**Cause.** A read that filled the buffer was taken to mean that more was waiting. When the next read found nothing, nobody was told, so the next command was dated from the full read.

**Fix.** The empty read is passed on.

**Test.** `a_conversation_is_told_if_nothing_follows_a_full_read`, which failed before the fix, and the script in `tests/bugs/cache`.

**Cost.** None.
