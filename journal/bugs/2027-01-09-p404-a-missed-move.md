# P404. A member that missed a move waits for the new fleet file (open)

**Found by** reading. It stays out only if no server that it knew is running, and `status` says which file it needs.

**Cause.** It follows only servers that its note or file leads to. Any other caller may be an outsider that poses as a primary, to take or overwrite its state.

**Why it is open.** A cure needs proof of each move that a stranger could not forge. Nothing was built.

**Test.** `known_issue_a_member_that_slept_through_a_move_rejoins_with_its_old_file`.
