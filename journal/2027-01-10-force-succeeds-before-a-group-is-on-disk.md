# `force` succeeds before a group is on disk

Found by a model tester of the fixes. It is P603's kind, and 73ef9f96 has it too.

**How it shows.** `force` exits with 0, the power is cut, and the group needs `force` again. Nothing is lost.

**Cause.** `force` and `recover` do not call `Client::complete`, as the other commands that start a group do.

**Fix.** Both wait where `init` does, and exit with 3 if a group's disks do not get there. The first version also demanded two disks, as `init` does, and so failed when `force` had left one server. Four older tests caught that.

**Test.** `force-succeeds-before-a-group-is-on-disk`.
