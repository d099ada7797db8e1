# A reload keeps a dropped server on the roster until it has left

This guard is gone: [the roster is now agreed in the view](2027-01-04-agreed-rosters.md).

**Problem.** The protocol assumes that a server stays on everybody's roster until it has left. A file reaches 600
servers at 600 moments, and an operator facing a stuck group will be tempted to delete the silent servers from it.

**Options.**

- *Apply the file, and document the order of steps.* Tried, by switching the guard off. A member of a minority was still
  safe, because the protocol will not call a view dead while a majority of it is silent. But a restarted server has seen
  no view: given a roster of itself alone, it founded a second primary while the other two were only paused.
  `a_reload_cannot_make_a_restarted_server_into_a_second_primary` fails that way without the guard.
- *Refuse such a file, or wait and then refuse.* Not built. Two servers that each leave a different group which they share
  would each wait for the other, and SIGHUP has nobody to tell that it should try again.
- **Apply the file at once, with the dropped servers put back, and take each off when it has left or crashed.** Chosen.
  Reloads can come in any order, and `viewsync reload` says who is being kept.

**The price.** A silent server cannot be removed from a stopped group by editing the file; that takes `viewsync force`,
which says what may be lost. The guard is in `viewsync-ops`, so a program that calls `Server::reload` itself does not
have it. Nor does a server that is *started* with the shorter roster, or whose application has not joined the group:
neither knows any better.
