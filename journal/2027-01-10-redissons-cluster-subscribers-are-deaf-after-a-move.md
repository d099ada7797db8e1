# Redisson's cluster subscribers were deaf after a move (P616)

**Found by** a model tester, on 73ef9f96. After four moves, four sharded listeners of 24 always heard nothing, and sometimes plain ones too. A trace of Redisson 4.8.0's commands showed two causes, both in its `reattachPubSub(slot)`.

**Sharded topics.** It sends `SUNSUBSCRIBE`, and then subscribes again with the codec of the *plain* channel of that name, which is null. So no `SSUBSCRIBE` follows. [The same story](patches/redisson-on-redis-cluster.txt) on Redis Cluster 8.8.0 lost the same four listeners in 3 runs of 3. Two more runs were lost, since Java did not start. A server could only hide the move from Redisson for good, and cannot tell Redisson surely from other clients. So the manual now says to listen to sharded topics at the client port, where all 24 hear.

**Plain topics.** A move disconnects subscribers, which Redis does not. If Redisson sees the new map in the 100 ms before it is back, it drops those listeners. So in a fleet whose keys have moved, a client with no library name now gets `CLUSTER NODES` only once the owners have been the same for a second, or after a second's wait.

| With the map fetched every 30 ms, and eight moves | Runs in which 8 of 12 went deaf |
| --- | --- |
| Before | 4 of 4 |
| After | 0 of 4 |

Every 200 ms, with four moves, it showed in none of four runs before the fix either.

**Cost.** Such a client learns of a move or a new owner up to a second later.

**Tests.** `redissons-cluster-subscribers-are-deaf-after-a-move` now follows the manual. Its `CASE=cluster` is the old script, which still shows the first cause, and `CASE=plain` has the second. CI has the router's `redisson_is_shown_a_move_only_once…` for that.
