# P105. A fleet that gained a server beside a dead one needed `force` after a power cut

**Found by** a model tester.

**Cause.** A gap closed only with four fifths of the fleet that had none. Until then the new server counted for nothing, and called the fleet once a minute for ever.

**Fix.** It counts for each epoch that it has seen running. It stops calling once it has seen every group, or after two minutes. Only one that reaches no running group and no majority of the fleet goes on, since nothing else would tell it that it has been let in. See [the rule](../2027-01-09-one-rule-for-consent.md).

**Tests.** `a-grown-fleet-does-not-restart-beside-one-dead-server` in its three cases, and `a-new-server-calls-the-fleet-for-ever`.

**Cost.** A server whose gap is still open calls the fleet again at each start.
