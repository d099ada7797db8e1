# The refill that `status` printed erased the sales of a healthy group

**How it showed.** An independent tester of the operator's tools ran step 2 as it was printed, in a fleet with no tokens where two groups shared a prefix. The open group carried out the file's `DEL`s, and all 22 of its newer sales were sold again, in four runs of four.

**Cause.** With no password `redis-cli` ignores `--user`, so the file went in as an ordinary client's.

**Fix.** A connection that sends [`REFILL`](2027-01-06-o-refill-names-its-halt.md) as anybody but the operator gets `NOPERM` for every later command on a key. The error says that `redis-cli` needs a password. A first version also printed `-a TOKEN` in the steps, which overrode `REDISCLI_AUTH` and broke two tests, as another tester found. That part was undone.

**Test.** `a_file_that_is_not_sent_as_the_operator_overwrites_no_sale_of_an_open_group` failed before the fix. The tester's script now keeps all 22 sales.

**Cost.** None is known. A file with no `REFILL` that is sent as an ordinary client is still that client's writes, and no server can tell otherwise.
