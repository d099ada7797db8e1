# Refusing what cannot be known to be safe

Four known issues ended in a second primary or in lost data. Each had a rule that guessed from partial evidence, and each guess had been patched several times.

## An order names every silent server

**The problem.** `force` trusted the files of the servers that answered, if those were most of the fleet. Disks and files that were restored together defeat that, as two expected failures showed.
Six mechanisms propped the guess up: other files' rosters, the cache's successors and rollbacks, a flag for unreadable lists, a rule that most files have a new group, and a rule that at most half of the fleet is absent.
`status` could not predict them, so it ran the cache's dry run twice and compared.

**Chosen.** `Plan::unheard` is every silent server, for `init` too, unless members that never stopped prove that nothing was lost. All six mechanisms and the double dry run went. The cost is a longer `--absent`, which `status` prints.
Six stories and nine tests of real processes gave a bare order beside a silent server, and now name it.

**What had to stay.** A file that is put back may lack a server altogether, so the two lists of earlier files still supply names.

| option for servers that only the cache's list has | why not |
| --- | --- |
| Name them all | The list never forgets, so every new group's `init` would name every machine ever retired. |
| Let the cache veto, and have `status` print them all | The same long command, and two rules again. |
| Send each stopped group's description to every server | With 150 groups and 600 servers, that is 90,000 descriptions for each look. |

So a server's status has a digest of those entries, and one server for each digest is sent the descriptions. The list no longer travels in every status, which also cured the server that seemed silent once it remembered 16 MiB.

**A wrong guess.** The rule that most files have a new group looked wholly needless. But it was also all that made an old file's servers hear of *new machines*.
A plainer one takes its place, for sidecars too: a new group does not start while an answering file lacks one of its servers.

## A move is written down before it is asked for

**The problem.** Notes are written behind the views. If the old roster lost power before its disks had a move, and one member had slept through it, they formed a second primary.

**The first design** held back `Node::want` until `GROUP.moving` was synced, and took the note for illegible if that file named strangers. Reading the code found three faults, so it was not built:

- What a server wants is also what it *names* in a recovery. A restored server with the new file would not have named the new roster until its disk answered, which opens a second primary that is closed today.
- A file can come to add servers without changing, when the view changes under it. A gate at the reload misses that.
- An illegible note loses the group's identity and the cache's share, and bars a saved state from resuming. And it ends in a bare `force`, which does not tell the operator where the group went.

**Chosen.** The node knows the file at once, and only the member's *wish* waits for the disk, in each view. After a restart the note stays legible and also names the newcomers (`SavedNote::Moving`).
So `status` prints `force g --gone d,e,f`, and if those answer, the old servers just find the group. Newcomers that no file names must have notes, so an emptied disk among them is as safe as one on the roster.

**A wrong guess.** It seemed enough to drop the newcomers at the next note. But the sleeper claims to be a primary for a moment as it wakes, and a learner notes its view. They now last until a barrier has passed.
The file itself needs no barrier: a wish counts only in a promise, so a member that has not wedged has none outstanding.

**Evidence.** `operate/power_loss.rs` plays it on six processes. With only the notes put back they form a second primary, and with `g.moving` too they wait. The simulator's disks take each note at once, so it does not play this.

**A test that had to be replaced.** The outside check's `full_disks` failed (seed 990167799): it demanded that a move to new servers finish while every disk is full, which is just what this rule refuses.
It now demands that no newcomer comes in while the disks are full, that the group serves meanwhile, and that the move finishes unaided once there is room.
It then plays its old demands on a move that only takes a server off, which full disks do not hold up. `power_loss_after_reload` is unchanged, but its first `reload` now fails for this rule, and not for the notes.

## A rebuilt server looks before it is ready

It waited 3 to 7 s for a member to call, and no time is enough for a paused one. It now surveys the fleet until all have answered or every group has a primary.
The members of a first start are exempt, or 600 new servers would make 360,000 requests. The origin of the view cannot tell them from a server that was rebuilt a year into that epoch, and the epoch's number would trust a clock.
So a server is exempt only if it has itself seen each of its groups wait for `init` with the whole roster blank.

Not covered: a server that keeps the note of some other group, and a silent group that its file leaves out.

## The leads

| lead | found |
| --- | --- |
| A dangling link as the data directory | Real. Refused, for any part of the path. A slash at the end makes the kernel follow the link, so that is stripped first. |
| `init` and rosters that were put back | Real, and cured by the first rule. |
| `reload` and `ca.pem`, and who answered | Both real. The reply has the server's name and a digest of the authorities as a set, so their order and line ends do not matter. |
| `SNAPSHOT ... END` | A joiner can go just after any answer, so the manual now says what `OK` means. |
| `holds_state` | The explanation now covers a server that is being stopped. |
