# W637: cluster clients heard each expiry once for every master

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** With no fault, redis-py's and Redisson's cluster listeners heard 90 expiries of 30 holds.

**Cause.** They subscribe at every master, and each server told of every group.

**Fix.** At the cluster port a server tells only of keys in the slots that it is shown as the master of. Going by the group's owner was the first idea, but the owner of another prefix's group may be the master of nothing, and nobody would subscribe there. Servers learn of a new owner one by one, so a server whose slots change closes those subscribers, as for any gap.

The first version looked for that change in the feeds' own poll, after the clients' poll had taken the flag for news. So an heir told nobody. The second test caught it.

**Cost.** A program that subscribed at only one cluster port now hears only that server's slots. The client port still tells of all.

**Tests.** `cluster-clients-hear-each-expiry-once-for-every-master`, which now also fails for too few, and `a-new-master-leaves-a-gap-in-cluster-events`.
