# P402. `init` after the removal of a fleet's only group ended its rollback

**Found by** a model tester, by reading.

**How it showed.** An upgraded fleet named no format. Its only group was removed, and `init` started another in format 7, on whose files 0.2.0 would not start.

**Cause.** A fleet with no group was taken for a new one.

**Fix.** A data directory remembers that 0.2.0 has used it, and its server tells the command. Servers with no data directory cannot, so name the format for those.

**Cost.** Such a fleet needs `format = 7`, as any upgraded one does.

**Test.** `recovery/init-after-a-removal-ends-the-rollback`.
