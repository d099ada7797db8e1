# A member left a minority on the strength of old answers

**How it showed.** Seed 6200066950 broke *minority-refuses*: a member that had been suspended, with its clock stopped, woke and reported a majority although the other member was paused.
It took sends until it found the other silent again. Nothing could be committed meanwhile, so those ended in doubt, and nothing was lost. [An earlier entry](2027-01-04-fresh-majority.md) already knew of this.

**The causes.** There were two.

- An answer was fresh if its question had been asked lately by the asker's own clock, and that clock had stood still.
- In the seed itself, the member was in a minority because it reached the other only through a server off the roster. When that connection *broke*, the other was no longer reached through an outsider, and its last answer was still fresh.
  So losing the only connection ended the minority. That needs no suspension.

**The fix.** A member that was suspected, or was reached through an outsider, or has yet to answer in this view, counts towards leaving a minority only once it has answered twice.
The second answer must be to a question that was asked after the first had come (`failure/contact.rs`). That question goes out at once, and the half second for which a returning majority waits for the rest begins with the first answers.

**Tests.** The stories `a_suspended_member_does_not_take_old_answers_for_a_majority` and `losing_an_outsiders_relay_ends_no_minority` fail without the fix. The seed passes.

**The cost.** A minority ends one round trip later.

**What no rule can mend.** A machine may be suspended just after its second question, and read the answer when it wakes. It sees exactly what it would if it had been suspended just after reading that answer, and so had rightly left the minority.
It is then like any member that is suspended while it has a majority: it takes sends for a moment when it wakes, and they end in doubt.

## Tests that changed

- The expected failure is now an ordinary story in `minority.rs`, with the same steps.
- The simulator's check excused any member that had just woken from a pause. It now excuses one only if its clock stood still in that pause. Its bound, two and a half times `evict_after_ms` and at most half a second with the default, cannot go back to one `evict_after_ms`:
  majorities must form over longer round trips than that, and an answer cannot be known to be any younger than its question. H12 says what the bound is on slow paths.

## Attempts to break it

An independent reviewer played 3,645 random runs in the simulator, with the mended rule for distant majorities (H12). Views of 2, 3, 4, 5, 12 and 40 were cut in half two to seven times, one way or both, for 50 ms to 1.45 s, with heals of up to 200 ms between.
Half of the runs froze one side in the last cut, and half had connections that back off. No minority ended on old answers, and in every run all members of the newest view had a majority again within 3 s of the last heal.
Relays were played only by the existing stories and the seeds. The changed check excuses fewer members than it did, and so is stricter.
