# H16: a reload could end a server

**How it showed.** A cache server exited with `the fleet has no group "h22"` when one reload took away a group that another had just added. And a 10 KB file whose `[app]` table was nested 5,000 deep overflowed the stack of every server that read it.

**Causes.** The cache checked that it was in a group and then joined it, and treated a failure as fatal, although a reload on the operator thread can come between the two. The TOML parser limits dotted keys and brackets separately, so their product was not limited.

**Fixes.** A join that finds no roster listing the server now waits for the next reload. A fleet file's tokens are scanned before any table is built, and one that nests more than 64 deep is refused with its line. Dry runs take the same path.

**Tests.** `a_group_that_a_reload_has_just_taken_away_does_not_end_the_server`, and `a_file_that_is_nested_too_deeply_for_the_stack_is_refused`.

**Cost.** The library names `toml_parser`, which it already had through `toml`.

## Attempts to break it

An independent reviewer reran both of the review's reproductions, which no longer show the bug, read the fix to joining, and found two ways round the bound on nesting.

1. **A bracket of the wrong kind reset the count**, while the parser went on building. Of 8,617 random malformed files, about 70 overflowed a stack of 256 KiB. The one that was tried with 2 MiB did not. Such a bracket now closes nothing, and 3,282 more files overflowed nothing.
   The test is `brackets_of_the_wrong_kind_do_not_hide_how_deeply_a_file_is_nested`.
2. **An agreed `app` table was parsed with no bound**, although a peer can supply one. A table of 4 KiB overflowed a stack of 2 MiB, which is that of the operator port's thread. The cache, the sidecar and `status` now read it through `viewsync::app_table`, which has the same bound.
   `an_agreed_table_that_is_nested_too_deeply_for_the_stack_is_refused` aborted before that.
