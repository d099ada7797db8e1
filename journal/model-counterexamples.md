# What the models found wrong with the protocol

**The problem.** The first design had been model-checked for one view change and one way of forming anew. Chains of
views, the gate, retention, joiners, the half rule and roster edits had only been reasoned about. The protocol's
description (33f43d1) was attacked without reading the code: first by hand, then with the Spin models in
[spec/](../spec/README.md). Most of the fixes are in the description from 5a7b2d1.

Where an entry names a switch, `TRACE=1 spec/check ...` with that line of `spec/checks.txt` prints a counterexample of
the same kind. The stories here are the shortest that we know, not Spin's own.

## Found by the model

**News of N+2 destroyed an acceptor of N+1** (`exclusion_waits_for_all`). The review by hand had passed this rule as sound.
N+1 is {a,b,c,d}, and a is slow, still in N. The other three decide N+2 = {b,c,d}. Only d learns it and installs. From d,
a hears of N+2 and is excluded. Then d crashes. Now b and c cannot decide again without a, which will never vote in
N+1, and nobody can tell them the decision. They count as answering, so the group is not formed anew either. One
crash stops it for good. Two fixes were modelled, and both hold. In the first (615bb43), news of a view is its decision, which the excluded
member keeps and passes on; that needed a second rule, for a member that is leaving, before it held. *Chosen:* a member
is told of N+2 only once all of N+2 have installed it, or N+3 exists. That needs no new message.

## Found by hand, confirmed by a model

**A joiner counted in a majority that it could not help** (`joiner_keeps_unstable`). In {a,b,c}, c leaves and j joins.
Message m reached j in its feed but never reached b. With a and c accepting, a and j install, c exits and a crashes. b and j
are a majority, but nobody can give b the message. *Fix:* the decision names a base, and a joiner keeps all from there to the cut.

**A stable message was lost while a member that had it lived** (`chunk_one_after_gate`). Chunk 1 counted as delivered
before the gate. {a,b,c} becomes {a,b} with m in the cut, which c lacks. a and b drain the view, m is reported stable,
and b crashes before any gate opens. No application heard of the new view, so a and c look equally advanced, and c may
found the next epoch without m. *Fix:* chunk 1 is delivered when the application acknowledges the view. The other
option, making only the sender wait for its gate, saves a round trip but needs a second rule for ranking founders.
It was not modelled.

**A learner wiped the best state** (`donor_is_newer`). A former member picked a stale member as its donor and reset its
application. *Fix:* the donor's view must be newer than the learner's last.

**A dropped member never found out** (`decision_outlives_chunks`). N's decision was discarded once all of N+1 had
installed, and exclusion needed N+2. *Fix:* keep the decision. The obvious alternative, excluding on news of N+1, is
wrong (`exclusion_needs_decision`): the rest of N may still need that member's vote. For the same reason a ready
learner keeps its name until it has the decision (`ready_keeps_name`).

**Leavers took the cut with them** (`leaver_waits`). The acceptors may be mostly leavers. If they exit on the decision,
one crash strands the rest. *Fix:* a leaver waits until a majority of N+1 has installed.

**A witness accepted between the rounds** (`place_includes_accepted`). N+1 was then decided behind a founder that
claimed that nothing was lost. *Fix:* accepting changes a server's place, so it does not confirm.

**A first view could be installed twice** (`first_view_once`), by a member that had been excluded in between and had
forgotten its votes. *Fix:* not after having been a member or a learner.

**Joiners could outnumber the members** (`few_joiners`). {a,b} admits j and k, which are cut off just after declaring
themselves ready, and the group stops with all its old members healthy. *Fix:* fewer joiners than kept members.

## Found by hand, not modelled

- **The half rule did not compare rosters.** a, of {a,b}, is cut off and taken off the roster. b founds an epoch that
  grows to {c,d,e}, and restarts. Then a and the new b found another. This breaks a stated assumption, but is one
  careless reload away, so rosters must now match in all three cases, and a chain is not dead while its silent members
  are a majority. Neither makes careless edits safe (`removed_have_left`).
- **That guard, as first worded, blocked forcing**, whose whole purpose is a silent majority. Servers named as gone must
  not count as silent.
- **"Exactly half" could stall**: after an aborted attempt more than half may be witnesses, and the most advanced
  server may not be one of them. It is "at least half", and the most advanced witness founds.
- **"Dead" was misjudged** when ready learners, members one view behind, or decisions known only to dropped members were
  ignored. And a member that could never fetch kept a chain neither live nor dead.
- **Epochs need not rise** when all who knew one restart without disks, so a stale server from a "later" epoch could
  have excluded a healthy group. Another epoch is now heeded only by a member in a minority.

## What we guessed wrong about modelling

- Crashes as steps of their own made `handover.pml` 2,485,569 states for one view change. A crashed server is one that takes no
  steps, so the model now picks the crashed set only when it asks who is stuck: 79,424 states at the time, with no limit on crashes.
- A switch can be too kind. Without `confirm_same_process`, the first version still let a restarted server remember why it
  should refuse, and the search found nothing. The rule looked unnecessary until the switch forgot too.
