# Checking from outside that a stop loses nothing

**The problem.** The outside check stopped only minorities, and its judges of messages go by a view's survivors. When every member stops, a view has none, so a group could have resumed without its last sends and passed.

**What was added.** Fourteen bouts in two fleets of their own, so that no older fleet's deck, load or seed changed. Three judges, with 14 doctored records that they must fail. `check/README.md` has both.
From outside nobody can tell which view a group stopped in, since leaves shrink it. So some bouts first cut the members apart, which fixes the last view, and can then demand the most.

**Two judges were wrong for the new protocol.** `one-primary` and the audit's `majority` counted a majority by member name, and a member that resumes has a new one: "keeps 0 of the 3 members".
Counting by server would have let a crashed and restarted server pass for its old self, which is the very fault that they look for. So a new name counts only if the old member was stopped and read `left`. Three doctored records hold that.

**What the first run found** (seed 313693073). One bout put an old saved file back after the whole roster had crashed, and then gave the `force` that `status` printed. The old file was half of a view of two, so the plan said "Nothing is lost", the cache did not halt, and seats were sold twice.
The promises exclude that, since `force` is the operator's word that no disk is old, and for a while the bout deleted the file first. But neither `status` nor the plan told the operator of that word.
Members now write their note in the view after a restart, which exposes such a file, and the bout again gives the order as it is printed.

**What twelve minutes found** (seed 2818933016, 533 stops). Nothing was lost in silence, or where nothing may be. But `one-story` failed nine times: a member that resumed had a new name and its old rank, so one that had never stopped saw a newcomer ahead of it, though members are promised oldest first. Resumed members now rank after the others.
