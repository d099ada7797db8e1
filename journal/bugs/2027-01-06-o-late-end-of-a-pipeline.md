# A pipeline whose end arrived after its first error was resent

**How it showed.** An independent tester, who was trying to break [the first fix](2027-01-06-n-clients-resend-pipelines.md), sent go-redis pipelines with a large second command to a server that was cut off from one group.
The first error left while that command was still being read. It therefore kept its message, and go-redis repeated a `DECR`. A delay does the same to redis-py after `LOADING`.

**Cause.** The error was worded by what had arrived so far, and nothing on the wire marks the end of a pipeline.

**Fix.** With their default options, both libraries give their names as they connect, with `CLIENT SETINFO LIB-NAME`. Such a connection never gets the words that its library resends on, whatever has arrived (`neighbours.rs`).

**Tests.** `a_pipeline_whose_end_arrives_after_its_first_error_is_not_resent` now greets the server as each library does, and fails without the fix.
The old expected failure, whose client gives neither name, stays with the same steps as `known_issue_a_late_pipeline_of_a_library_that_hides_its_name_is_not_resent`.
With the real redis-py, and the end of a pipeline held back for 4 s, a `DECR` counted twice before the fix and once after it. The tester's go-redis script miscounted 2 of 5,000 pipelines before, and none after.

**Cost.** redis-py never sees `LOADING`, and go-redis sees a bare `CLUSTERDOWN` for a single command, so it is not told why. Neither retries such a command by itself any more. The cure depends on how those libraries name themselves and match errors.

**Who tried to break it.** An independent tester sent 66 pipelines, and found nothing.

**What stays, and why.** Take a client that gives no name, sends `GET` for a loading group, and sends `DECR` for a healthy one a little after the error has left. It is either a pipeline that will be resent, or a client that has read the error and gone on, and the bytes and times are the same.
The server can do four things, and the promises to the second client forbid three of them:

- It can withhold the error until it knows, but `LOADING` is promised after 3 s, and a lone command is followed by nothing.
- It can refuse the `DECR`, or close the connection, but then one group's trouble fails requests for a healthy group, which are promised an answer.
- It can give every client other words, but the documented codes, on which applications act, would then never be sent.
- It can carry out the `DECR`, as it does. The copy comes as a new command, with nothing to tie it to the first.

So it is with a resend after a timeout or a broken connection. Only the client's options can prevent those.
