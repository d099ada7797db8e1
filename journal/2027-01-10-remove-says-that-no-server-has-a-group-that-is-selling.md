# Remove says that no server has a group that is selling

Found by a model tester. A group and its servers were deleted from the file in one edit. `remove` exited with 0 and said that no server had it, while those servers sold on. A new group then sold the same seats.

**Cause.** `remove` took the servers of earlier files as proof of a removal, and not as servers that it had failed to ask.

**Fix.** Unless the group is seen to run, they count as silent: `remove` names them, and exits with 3.

**Cost.** It exits with 3 too if those servers were erased long ago, since nothing shows that.

**Test.** `tests/bugs/operations/remove-says-that-no-server-has-a-group-that-is-selling`. Its `CASE=adopt` now ends at that exit, so [its second cause](2027-01-10-adopt-forgets-a-group-whose-servers-left-the-file.md) has a script of its own.
