# Replicas rejoined for ever over an old rejection

**How it showed.** A model tester found it. The error's text had an object's address, and the log was replayed after a power cut.

**Cause.** Each replica that rejoined got the log, ran the command again, and had yet another error.

**Fix.** A replica stops giving its log once it finds that all failed differently, or that another has a right copy. Doing that only at a new note failed a test, since the log may have the note already. Digests also leave addresses out.

**Test.** `tests/bugs/clients/an-old-rejection-with-unlike-texts-upsets-a-recovery`, also with `WAY=go`.

**Cost.** None.
