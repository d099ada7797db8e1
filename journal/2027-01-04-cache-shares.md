# Each cache group has a share of the keys, and opens only if no other group holds any of them

## The problem

Each server worked out the layout from its own file and compared a fingerprint with its peers. That said nothing to a new group on new
servers, whose files all agreed with each other. Adding one sold 21 of 40 seats again, and every command exited 0. Adding one on the same
servers made every `/readyz` fail, and then the next restart.

## Options

None of the rejected options was built.

| option | why not, or why |
| --- | --- |
| The whole layout in every group's configuration | A group for keys that nobody holds would change every other group's configuration. A file that leaves a group out would keep new servers from joining the rest |
| One more group that holds the layout | Every first start would need it, and a file could rename it like any other |
| A new group asks only the groups that it overlaps in its own file | A file that changes the old group's prefix hides the overlap |
| A new group waits for every server in the file | A spare server that is not running would stop the first start, which needs only a majority of each roster |
| **Each group's configuration holds its own share, which never changes. A new group opens once it has heard the share of every other group in its file, and none that any server reports overlaps its own** | Chosen |

With the last, safety does not rest on forwarding at all: an owner checks each key against the share that its group was opened with.
Refusing a reload, and ignoring part of a file at a restart, only keep a bad edit from doing lesser harm. A group for keys that nobody holds
needs no special case. It costs one small question from each server to each other one every second, and a first start that waits for all
the groups in the file.

## What cannot be done

A file that drops the old group, started on servers that can reach none of the old ones, looks exactly like a new cache with some spare servers
down. Both groups serve until they hear of each other, and then both halt.

## What went wrong on the way

- **Groups were first told apart by name.** A test of a move, with `auto_init = true`, started a second group `g` on the new servers instead.
  In 60 s the layer did not bring the two together. Rivals are now told apart by identity too.
- **A move left writes in doubt.** Only members of a batch's view could say what became of it, and in one run three views followed each other
  within 11 ms. The ledger now goes into snapshots, and outlives an epoch that lost nothing. With that taken out again,
  `moving_a_group_fails_no_request_through_any_server` fails.
- **Shrinking to one server passes through a minority**, for 13 ms in the run that showed it, and requests failed at once. They now wait.
- **A request that had been turned back for ten seconds could end as `INDOUBT`**, if an attempt was under way at its deadline. None is now sent in
  its last half second.
