# What the operator's commands believe

**The problem.** The commands took a group's roster from the operator's file. Once a group agrees on its own roster, the file is only a wish:
a group can run on servers that the file does not put on its roster, or without being in the file at all. And `check` and `reload` exited 0 for edits that lost data.

## Whom to ask

- *The file's roster*, as before. It misses exactly the case that matters to `init`: a roster of strangers for a group that runs elsewhere.
- **Every server in the file.** Chosen, for every command and the page. `status GROUP` now costs as many requests as `status`.

A sidecar joins a group only when its client does, so the status of joined groups could not show what an idle server remembers. A server's status now
has its notes too. They are read from disk once, at start, so that a hung disk cannot hang the operator port and fail the liveness probe.

A file that deletes every member from `[servers]` leaves nobody to ask. No command can tell that from a new group, so they warn. With half of the members
deleted or more, and one still answering, the move could never be approved, and they refuse.

## `init`

- *Order every server of the roster*, as `force` does. Not built: one order must give one founder.
- *Try another server if the first fails.* Not built: the first order may still be in force.
- **Order one server, the first by name, once.** Chosen. Before it settles for a majority, the command waits up to three seconds for the rest, since one that is
  starting may remember the group.

In Kubernetes, an init container or a release hook would run `init` again after every volume was lost, which is the quiet first start that it exists to prevent.
A plain Job that is kept runs once. That has been checked against the schemas only.

## The application's say

- *The command reads the application's settings itself.* Not built: `viewsync` would have to know every application.
- **The command sends the file to the running servers, for a dry run.** Chosen. They answer with what they would ask of each group, so the comparison includes
  whatever the application adds. An application's refusal stops `reload` before any server is told. A server's own refusal does not, because a changed address
  is meant to be taken by every server but the one that has to restart.

## When `reload` stops waiting

A single timeout is either too short for a large state transfer, or a long hang for a server that nobody has started. So it waits for two minutes while everyone that a
move waits for has joined with the same file and at least one of them has reached the group, and for three seconds otherwise.

## Two primaries

One member's word that it is primary in another epoch is not enough, since it may just have woken from a pause, and the advice that follows discards data.
`status` needs a majority of each view to say so, or a server that has stopped for that reason. So it misses a second primary of which it can reach only a minority.

## What I guessed wrong

I expected a founder with a hung application to show as a primary of one. It shows as a learner, because it has not taken its first view. In the first run of the test,
`status` advised mending the links. It is now recognised by being the only member of its own view.

I also assumed that a group which somebody remembers is remembered by a server that takes part. The outside check wiped a whole roster while a retired server kept its note,
and `status` printed no command. It now advises `force`.

The test that replaces every server under load failed once in three runs on two cores: a new member's first send was refused as `not-member`. The library refused every send while
a view waited for its note to be written, which happens at each change of roster or settings. It now refuses only before a member's first view.
