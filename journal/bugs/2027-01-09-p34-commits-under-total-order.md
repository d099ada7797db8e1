# P34: under total order, commits stopped at 428 KiB and not 512

A model tester found it, with a paused sequencer and sends of 1,000 bytes.

**Cause.** A sender's lead counted 192 bytes more for each chunk, as the window does to bound memory.

**Fix.** Under total order the lead counts only a chunk's own bytes, which are its messages and four more for each. The window still bounds memory.

**Tests.** `a_sender_commits_512_kib_while_the_sequencer_is_stalled`, and the script.

**The four bytes** no longer count either. The story now sends 1,024 bytes, where it sent 1,020 to fit.
