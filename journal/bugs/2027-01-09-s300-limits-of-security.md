# S300 to S302. Three limits of security that had no test (open)

**Found by** reading. Each now has an expected failure. These are arguments, and no cure was built. [S302 has since been cured](../2027-01-10-revoking-a-key.md).

| bug | why it stays | test |
| --- | --- | --- |
| S300. A stranger makes `init` and `force` need one more name | It sends the same bytes as a real server with another authority or version. To ignore those [made a second primary](2027-01-05-w10-false-orders.md) | `a_stranger_holds_up_no_order` |
| S301. A flood of handshakes slows the groups | A peer's handshake cannot be told from a stranger's until it is paid for. A smaller share of the thread would let a smaller flood keep peers out. A thread of their own would cure it, where there is a spare core | `a_flood_of_handshakes_leaves_the_groups_most_of_their_thread` |
| S302. A server that missed a key's removal still trusts it | Its own file lists the key. To take a peer's word instead would let one stolen key shut out every other. It needs revocations that the authority signs | `a_server_that_missed_a_keys_removal_shuts_it_out` |

[Warrants](2027-01-09-n4-a-false-order.md) do not cure [N6](2027-01-05-s4-outsider-stops-a-group.md). A newcomer that demanded one could not join servers of 0.2.0, or a fleet with no operator token, and a stolen server has the token. Nor do they cure [a forged sender](2027-01-05-p15-forged-sender.md), since every member can make any other's.

## A second look, for small rules

Each rule was judged by reading, and none was built. Most of these tests send bytes that an honest server also sends, so a rule that refuses them refuses that server too.

| bug | the smallest rule | why not |
| --- | --- | --- |
| S281 | Take the operator's requests only from the group's members | An operator may refill and resume through any server, and 0.2.0's do. A lying member could still claim it |
| A forged sender | Take a message only from its own sender | A flush must fetch a dead sender's messages from others, for promise 2 |
| A forged view raises `max_memory_mib` | Keep to the lower of the view's limit and the file's | A server that missed a rise would refuse writes that fit, and as a follower it must apply them anyway |
| A snapshot beyond `max_memory_mib` | Refuse it | An honest state is that large once the limit has been lowered, and then no server could rejoin |
| S302 | Shut out a server that the primary's roster has dropped | A server on no roster is a proper member of the fleet. Only the file says that a key is revoked |
| S300 | Count only callers from addresses in the file | The server that matters is one that the operator's file lacks |
| S301 | Give handshakes turns of under 1 ms, in place of 10 | Peers wait in the same line, so a busy server would connect ten times more slowly after a restart of the fleet. A thread for handshakes remains the cure to try |
