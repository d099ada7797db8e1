# An old owner confirms a seat that moved and was lost

Found by a model tester of the fixes. It is [W627](2027-01-10-a-paused-server-confirms-a-seat-that-moved-and-was-lost.md) in a fleet that is rolling. Open.

**Cause.** An owner of 0.4.0 ignores `spans_a_pause`, and an upgraded router believes its reply.

**To try.** Have the router answer `INDOUBT` unless the reply shows that its owner has read that field.

**Test.** `an-old-owner-confirms-a-seat-that-moved-and-was-lost`, which is expected to fail.
