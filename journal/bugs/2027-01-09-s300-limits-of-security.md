# S300 to S302. Three limits of security that had no test (open)

**Found by** reading. Each now has an expected failure. These are arguments, and no cure was built.

| bug | why it stays | test |
| --- | --- | --- |
| S300. A stranger makes `init` and `force` need one more name | It sends the same bytes as a real server with another authority or version. To ignore those [made a second primary](2027-01-05-w10-false-orders.md) | `a_stranger_holds_up_no_order` |
| S301. A flood of handshakes slows the groups | A peer's handshake cannot be told from a stranger's until it is paid for. A smaller share of the thread would let a smaller flood keep peers out. A thread of their own would cure it, where there is a spare core | `a_flood_of_handshakes_leaves_the_groups_most_of_their_thread` |
| S302. A server that missed a key's removal still trusts it | Its own file lists the key. To take a peer's word instead would let one stolen key shut out every other. It needs revocations that the authority signs | `a_server_that_missed_a_keys_removal_shuts_it_out` |

[Warrants](2027-01-09-n4-a-false-order.md) do not cure [N6](2027-01-05-s4-outsider-stops-a-group.md). A newcomer that demanded one could not join servers of 0.2.0, or a fleet with no operator token, and a stolen server has the token. Nor do they cure [a forged sender](2027-01-05-p15-forged-sender.md), since every member can make any other's.
