# H9: after `remove`, a server never found the next group for those keys

**How it showed.** With every file right and `status` ok, a server that had known the removed group answered `LOADING` for the new group's keys until it was restarted. If the name was used again for other keys, it said that no group had them.

**Cause.** A share that was once seen came before the file's for ever. A lookup asked only that group's old servers and eight neighbours, and never the roster that the file gives for the key.

**Fix.** A lookup asks that roster first. A seen share is certain only if the file has the group with the same prefix and gives none of its keys to another, and keys of an uncertain one are looked up unless this server is a member.
When a lookup finds a group running, any uncertain share that overlaps it is forgotten. Nothing is forgotten just because the file drops it, since such a group may still be running.

**Test.** `a_server_that_knew_a_removed_group_finds_the_one_that_follows_it`, with a new name for the same keys and the same name for new keys.

**Cost.** A server outside a group, whose file gives some of that group's keys to another, makes one lookup a second while it has requests for them.

**An attempt that failed.** Pacing lookups by the file's group made a key of a group that the file leaves out wait behind the lookup for its sibling. `a_group_that_the_file_leaves_out_keeps_its_keys_through_reloads_and_restarts` caught that, and the pacing is as it was.

## Attempts to break it

An independent reviewer reran both of the review's reproductions, which no longer show the bug. Lying answers to a lookup were only traced by reading. One can make a server forget a share that its file does not bear out, which the next lookup may find again, and an owner still refuses any key outside its own share.
One could also carry an `app` table that was nested too deeply to parse, which the entry for H16's reloads describes.

Another independent reviewer attacked it with 16 real servers, half of them under steady writes. Fourteen times, all the groups for one range of keys were removed and others started, with reused names, other rosters, wider and narrower prefixes, and one to three groups for a prefix.
In some rounds an outsider slept through the `init`, or a server was restarted. Every server then raced for twelve seats. Each served them all within a second, and all agreed on one winner for each. Servers with stale files were not tried.
