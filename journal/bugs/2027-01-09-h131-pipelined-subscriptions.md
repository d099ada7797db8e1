# H131: pipelined subscriptions froze the owner

**Found by** a model tester. 10,000 `SUBSCRIBE`s of one channel each took 35 s, and the view changed four times.

**Cause.** Each made the server work out all its interests afresh. An owner answers itself, so it never yielded between them.

**Fix.** That work has a share of the server's time. And the subscriptions that have arrived behind a waiting one are added with it, so they share its round trip. The 10,000 take 0.1 s.

**Test.** `cache/pipelined-subscribes-freeze-the-owner` failed before.

**Cost.** At a server that is full of subscriptions, a new one can wait about 0.3 s.
