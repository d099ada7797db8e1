# A founder gave up its epoch again and again, for what it was replayed

**How it showed.** An independent reviewer had each of eleven members send one of the largest messages, with a budget of 1 MiB, while the twelfth's application was stuck. The eleven crashed.
The survivor founded an epoch once a second, and gave it up at once, before its application was handed anything. The group never came back, and to restart that server would have lost the only state.
With 4 MiB it takes about eighteen senders. At the default budget it cannot happen in a group of 40.

**The cause.** A member gives up its place when its inbox holds more than promise 6 allows ([S7](2027-01-05-s7-peer-takes-memory.md)), which is the budget and one message for each member. A founder's view has one member, and its replay comes from a view of many.
What it gave up was set aside, and replayed in the next epoch.

**The fix.** `app/inbox.rs`. The test is not made until the stay has had a view of two. Nobody can send a lone member anything, and nobody joins it until its application has taken the replay and given a snapshot.

**The test.** `a_founder_is_replayed_one_of_the_largest_messages_from_each_member`, which fails without it.

**The cost.** None. To give up freed no memory.
