# What the models found in the design for agreed rosters

**The problem.** The roster was to move out of each server's file and into the decided view. Each server keeps a note of the newest
roster that it knows, on a disk that may be wiped or stale, and files may say anything. The design claimed every promise under one remaining
assumption. It was attacked before it was built: by hand, and then with [spec/reconfiguration.pml](../spec/reconfiguration.pml) and the `init` case of
[spec/forming.pml](../spec/forming.pml). [spec/README.md](../spec/README.md) has the sizes. The stories are the shortest that we know, not Spin's own.

## What holds

With three to five servers there is one live epoch, "nothing lost" and "first start" are true, and an edit with no crash loses no state, under any one of these:

- Disks keep what was written, and files are arbitrary. A note that is still being written in the background counts as lost.
- Disks may be wiped or miss their latest writes, there is one edit, and no file goes back. This needed new rules; see below.
- Disks are arbitrary, edits only add servers, and no file goes back.
- Disks and files are both arbitrary, but a group never forms anew under one roster while a server of a later roster is absent (`REMEMBERED=1`).

The last is the assumption that the promises need. The others are ways to know that it is met.

## What did not

**"Any disks, so long as no file goes back" is false.** We had expected it to hold. It fails in three ways, and each leaves two primaries.

- *Two edits.* The group moves from {a} to {b}. A file that wants {c} reaches a and c, and a's disk goes back. No file names b any more.
- *A forgotten shrink, restored.* {a,b,c} becomes {a,b}, and the note is lost. All three form anew under the old roster, and c founds the epoch.
  Then a is restored from a snapshot that has the note, and forms anew with b. Files cannot forbid this, since none names a server outside the roster.
- *A forgotten shrink, kept by a server that had left*, which was absent in between. This needs only lost writes, and took three epochs with three servers.

The first two are left to the assumption. The third is closed, at the fourth attempt:

1. Ignore the notes of servers that are off their own roster when choosing the roster. This passed with two epochs. With three, it chose a roster older than a participant's note,
   and that participant's disk later went back to a note in between.
2. Keep the newest note, but also require the roster of the newest note whose holder is on it. This failed when nobody held such a note, and a leaver's memory let a blank server found an epoch.
3. Also count only the memory of servers on the roster (`memory_on_roster`). This failed when a disk went back to a learner's note, which does not list its holder (`any_note_vouches`).
4. *Chosen:* require the roster of the newest note held by any server on the newest roster, whatever that note says (`roster_vouches`). It holds, with 5,809,461 and 6,371,337 states in the two searches that broke the others.

All four also stop a server from taking a smaller roster that lists it from a leaver (`gossip_only_removes`). The other option was to add nothing, since a restored snapshot needs the assumption anyway. But lost writes need no operator, and snapshots do.

**With no assumption, the second primary does not always warn** (`ONLY=warning`). {a,b} grows to {a,b,c}, and the view becomes {a,c}. a loses its note and its file goes back.
a and b form anew, and b runs alone, saying "may have lost". Then c, a witness of {a,c}, reaches a, which never heard of b's epoch. By the half rule it founds another, and says "nothing lost".

**A truthful `force` made a second primary** (`force_asks_everyone`). The group moves on to new servers while c is cut off, and a and b are scrapped. The operator tells c that a and b are gone,
which is true. Letting any one participant's file forbid is not enough, since c's file is old. Every server that may be on the newest roster must answer or be named.

**One approver was enough too often** (`only_force_waives_two`). Two members must want a change, so that two files record it. The design waived that for an epoch founded by one participant.
But a founder that is still alone in its first view can form anew by the half rule, with nobody else. It then admitted a server on its own word, and a stale disk lost the group's state.
The waiver belongs to a roster of one, and to an epoch that was forced with one survivor.

**`init` by a majority raced itself** (`confirmers_block_init`; found by hand). Of five servers, a, b and c confirm a first view. a and b install it and run. c never hears of it, so it is still blank,
and makes a blank majority with d and e. *Fix:* an order goes to one server and is spent when that founds an epoch, and `init` needs the whole roster if any participant has confirmed a founder.
The model added two conditions: having founded counts as having confirmed (`founder_blocks_init`), and a server whose application took a view between the two rounds does not confirm (`confirm_same_note`).
Two orders with a restart in between still give a false "first start".

**A first view listed a server that was off the roster** (`first_view_on_roster`; found by hand). When nobody has state, the first view was everybody who confirmed, including servers that answered only because a file named them.

**An epoch can be numbered below a forgotten one**, when disks are lost. A surviving note of the forgotten epoch then outranks the live state, and the founder may not be the most advanced server.
The model found no second primary and no false "nothing lost" from this, and `founder_keeps_state` excuses it.

## Rules that no property needs

Thirteen rules can be removed, one at a time, with no violation among three servers; the model lists them. Some are about who may change a group and whether it stays available, which the model does not judge: that a majority approves,
and that the roster grows before it shrinks. Others only narrow the ways to break the assumption: that a blank server's one file forbids, and that a newer note forbids the half rule.

## What we guessed wrong about modelling

- Files that may say anything at any moment need no state at all: the model picks what a file says when it is read. So the more hostile case is the cheaper one.
- Choosing an attempt's servers before their restarts was meant to save time. It took 3,034,515 states and 31 s where the plain model took 852,741 and 21 s, on a busy machine. Dropping the choice of acceptors, and what cannot matter to the last attempt, won that back.
- Five servers with two view changes and lost writes was stopped unfinished at 40 million states, with no violation.
- Two epochs are too few. A wrong repair passed every search that finished, until there were three.
