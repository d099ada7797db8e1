# Named users

**The problem.** A newcomer's trial found one password that could erase 124,924 keys in 0.1 s with no line in any log. `AUTH` took any user name, and Prometheus held the token for `force`. A second line in a token file passed `check` and `reload`, and then neither token worked.

## Where rules are checked

A router knows the user, and every key that a command names. Only the owner learns what a script calls, or what a listing finds.

| Option | Outcome |
| --- | --- |
| Check only a script's declared keys | No. Scripts here may touch undeclared keys, and may flush |
| Send the user's name, and have the owner look it up | No. Two servers' files differ during each reload, and an owner might not know the user |
| Put the rules in a batch's `Caller` | No. An owner of 0.3.0 skips a new field, and would run the script unchecked |
| **Put the rules before the request, as a new kind of request** | Chosen. An old owner stops at it, and so runs nothing. Only scripts and filtered listings carry them |

A router does not send such a request until the group is in format 8, which shows that every member understands it. Until then it answers `NOPERM` at once, and plain commands work. Servers trust each other for this, as they already do for a client's token.

## Where this is stricter than Redis

Redis applies key patterns only to keys that a command names. So `KEYS`, `SCAN`, keyspace events and `BCAST` tracking show everybody's key names, and a session's name is often its secret. Here those are filtered. `DBSIZE`, `RANDOMKEY` and a flush cannot be, so they need every key.
A user can redirect invalidations only to its own connections. Users need an operator token, since without one any client may act as the operator.

A reload changes the rules of open connections. Closing them all was simpler, but would fail requests whenever rules are widened. Only those are closed whose subscriptions, near cache or queued commands the old rules allowed: filtering would leave a near cache stale in silence.

## Two tokens in a file

A list of files was the newcomer's wish. Lines need no new key, work for the clients' and the operator's tokens too, and are what the newcomer tried first.
The danger is a line that was never meant as a token: a comment, or the few characters at the end of wrapped Base64. So two lines must each have 16 characters and no space, and three are refused. The two together still work, as in 0.3.0.

## Three mistakes that a tester found

**A user for metrics locked out every client** of a cache that needs no token. The fleet file counted only users with rights at the client port, but the port was given all users, and any user closes it to strangers. Now it is given users only if the fleet authenticates clients. Leaving out every metrics user was tried first, and failed `a-second-token-locks-everyone-out`, in which one logs in and gets `NOPERM`.

**A removed user's idle connection got its rights back** when the name was added again with a new token. A connection looks at its user only at a command or a push, and compared just the rules then and now. Now the gate notes the reload that added each user, and a connection that last looked before that belongs to a user that is gone.
Visiting every connection after a reload would also close idle sockets, but could miss the first of two quick reloads. Comparing tokens would end connections at each rotation. Neither was built.

**A reload left a redirected near cache stale.** The next invalidation ended the connection that read, but not the subscriber that its client watches. Now a redirected invalidation makes its hearer look at its user, as any push does. A reader that ends for its user always sends one, for every key, since narrower rules may hide the invalidation that ended it.

## Cost

The server's CPU for each request, in µs, in three alternating runs of `redis-benchmark -P 50` on a busy machine:

| | `default` | A user with 1 pattern | With 32, of which the last fits |
| --- | --- | --- | --- |
| `SET` | 2.8 to 3.0 | 2.8 to 3.1 | 3.0 to 3.3 |
| A script that calls `SET` | 9.2 to 10.7 | 10.5 to 11.0 | 9.8 to 12.2 |
