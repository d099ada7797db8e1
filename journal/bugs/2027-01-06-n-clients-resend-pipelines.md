# An error for one key made stock clients repeat a pipeline's writes

**How it showed.** An independent tester of stock clients restarted a server that was in two groups, and sent it one pipeline with redis-py's default options while it was still loading one of them.
A `DECR` in the other group was applied six times, and a buyer was told that she had lost a seat that was hers. go-redis did the same, four times, at a server that was cut off from one group.

**Cause.** In Redis, `LOADING` and `CLUSTERDOWN` mean that the server is carrying nothing out. redis-py resends a pipeline with `LOADING` anywhere in it, and go-redis one whose first reply starts with either word and a space. The cache gives them for one key.

**Fix.** `neighbours.rs` words each such error as it leaves. `LOADING` is kept only if no write on the connection can have happened, and no later command has started. Otherwise it becomes `CLUSTERDOWN`, which redis-py does not resend.
The first reply of a pipeline is `CLUSTERDOWN` with no message, which go-redis 9.24.1 does not resend. The manual now says what each client resends, and to turn that off.

New codes were not used, since applications already act on the documented ones. `BUSY` and `INDOUBT` each promise something else.

**Tests.** `an_error_for_one_group_does_not_invite_a_client_to_repeat_its_writes_to_another` and `nor_does_the_error_for_a_group_that_is_out_of_reach`. The tester's two scripts, with the real clients, now count once.
Two tests expected `LOADING` for every command of a pipeline of forty, in `moving.rs` and `overload.rs`. They now demand `LOADING` of the last and `CLUSTERDOWN` of the others, and are otherwise as they were.

**Cost.** A connection that has written never sees the code `LOADING`, and `errors_total` counts those as `CLUSTERDOWN`. A pipeline's first error does not say why. The cure for go-redis depends on how that client matches errors.

**Still open.** Nothing on the wire marks the end of a pipeline. If its rest arrives after the error has left, the server sees a client that has read the error and gone on.
To close the connection after each such error would end that, but would leave every other command on it in doubt. It was [mended later for libraries that give their names](2027-01-06-o-late-end-of-a-pipeline.md).
A resend after a timeout or a broken connection is a new command to any server, so only the client's options can prevent it.

**Attempts to break it.** An independent tester ran 32 cases with ioredis, Jedis, Lettuce and redis-py, and found the manual's table right. With go-redis, what is still open needs no delay: a second command of 120 KB was half read when the error left in 8 of 2,100 pipelines. It never showed at 10 KB or less.
