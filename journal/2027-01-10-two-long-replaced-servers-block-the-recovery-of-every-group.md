# H612: two servers that were replaced long ago blocked the recovery of every group

Found by a model tester of large fleets, on 73ef9f96.

**How it showed.** After the loss of every disk, `recover --gone` forced no group, however often it was run.

**Cause.** The saved file lists parked servers, so `replicas` put groups on them again. With no record, two such groups each vetoed the other, since it might have started on a silent server with any share.

**Fix.** The record is rebuilt first, so each group's share is known, and nothing is vetoed. See [the design](2027-01-10-a-saved-file-stands-in-for-the-record.md). The veto itself is right for a file that says nothing of shares, and stays.

**Cost.** None.

**Tests.** `two-long-replaced-servers-block-the-recovery-of-every-group`.
