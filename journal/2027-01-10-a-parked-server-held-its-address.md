# A parked server held on to its address (P618)

**How it showed.** A model tester returned a parked server at the address that another parked one had had, as a cloud might. It exited with 1.

**Cause.** The record must be a valid fleet file, in which no two servers have one `address`.

**Fix.** The entry that lets a server join also gives a parked and silent holder of its address one under `.invalid`. Nobody dials a parked server, and its operator port checks the name. The limit of one changed address in an edit no longer counts such servers.

**Rejected.** Allowing two equal addresses would make a record that 0.4.0 cannot run. Deleting the holder would drop it from the roll.

**Cost.** The one that loses its address needs `--address` to return. `apply` still refuses such an address until its holder is retired.

**Test.** `tests/bugs/managed/a-parked-server-cannot-return-at-a-free-address`.
