# H16: a reload could end a server

**How it showed.** A cache server exited with `the fleet has no group "h22"` when one reload took away a group that another had just added. And a 10 KB file whose `[app]` table was nested 5,000 deep overflowed the stack of every server that read it.

**Causes.** The cache checked that it was in a group and then joined it, and treated a failure as fatal, although a reload on the operator thread can come between the two. The TOML parser limits dotted keys and brackets separately, so their product was not limited.

**Fixes.** A join that finds no roster listing the server now waits for the next reload. A fleet file's tokens are scanned before any table is built, and one that nests more than 64 deep is refused with its line. Dry runs take the same path.

**Tests.** `a_group_that_a_reload_has_just_taken_away_does_not_end_the_server`, and `a_file_that_is_nested_too_deeply_for_the_stack_is_refused`.

**Cost.** The library names `toml_parser`, which it already had through `toml`.
