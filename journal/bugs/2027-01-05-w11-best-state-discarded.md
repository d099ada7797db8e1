# W11: recovery discarded the best state while its holder was up

## How it showed

- A retired server with an old file held the only copy of 40 sales. The `force` that `status` printed started the group empty.
- A sleeper held a stale state from an epoch that a wrong clock had numbered a year ahead. It became the founder, with no order, and overwrote 40 confirmed sales at a server that was still up.

## Cause

`force` kept a state off the roster only if every file listed its server. And states were compared by their epochs' numbers alone, which order two epochs only if the later one's founders knew of the earlier.

## Fix

- `force` adds the holder of the best state to the roster, and it founds the epoch (`take_back_holder` in `rules.rs`). An ordinary move takes it off again. If it cannot be added, because it is leaving or the roster is full, `force` is refused.
  No order gives such a state up, so no new flag was needed: to discard it, the operator restarts its holder. A server that holds an order does not leave for being unlisted.
- A state now comes with up to 16 epochs that are known to precede its own (`recovery/lineage.rs`). They are all that the answers mentioned when its server entered that epoch, or began to learn from its live primary.
  If some state's epoch is not among those of the highest, the rules say `TwoHistories`, and no order overrides that.

## Tests

- `leftovers::force_keeps_the_state_of_a_retired_server_and_a_move_then_retires_it_again` and `a_sleepers_state_from_a_wrong_clock_does_not_overwrite_a_later_one` fail without the fix.
- In `recovery/tests.rs`: `force_puts_the_holder_of_the_best_state_back_on_the_roster_or_is_refused` and `no_order_chooses_between_states_that_only_the_clocks_have_put_in_order`.
- The oracle no longer excuses an older state after a wrong clock.
- `spec/reconfiguration.pml` has both rules, as `force_keeps_state` and `order_is_known`, and `founder_keeps_state` fails without either. It no longer excuses a participant's state. The two probes that showed these losses are gone.
  Some older rules now only keep a group available, so the searches without `above_all_known` and `rehouse_needs_no_founder` are expected to hold.

## Cost

- Format: a standing that has a state also lists those epochs. One with none is encoded as before.
- A sleeper that missed a recovery in which everybody had forgotten its epoch holds up the next one, even with right clocks, until an operator restarts it. The simulator's operator never had to in 8,000 seeds.
- After such a `force` the group runs on a retired server's state, however old, where it used to start empty. The plan names the state's view, and applications are told that data may have been lost.

## Tests that changed

Each asserted that `force` gives the state up, which is this bug, and now asserts that it keeps it:

- the story `a_better_state_off_the_roster_is_given_up_only_by_force`, now `a_better_state_off_the_roster_waits_for_force_which_keeps_it`;
- `a_better_state_off_the_roster_takes_a_force`, and one case of `force_keeps_a_better_state_off_the_roster_if_every_file_lists_its_server`, in `recovery/tests.rs`;
- `status_and_force_say_that_a_state_off_the_roster_is_given_up`, now `..._is_kept`, in `viewsync-server`.

The simulator's operator also discards the states of older epochs when a server asks for a choice between states of one identity.

## A test that this fix made unsteady

`force_goes_by_the_files_if_the_whole_roster_of_the_newest_note_is_lost` failed 15 runs of 36 on busy cores. It killed the roster as soon as `reload` returned, when the retired server might still hold its state, which `force` now rightly keeps.
The test is about a retired server that has only its note, so an independent reviewer made it wait until the state is dropped. Its assertions are unchanged, and it passed 36 runs of 36 with six copies on three cores. `status_and_force_say_that_a_state_off_the_roster_is_kept` has the other case.

## Attempts to break it

An independent reviewer reran both of the review's reproductions, which pass, and forced a group onto a holder whose own file had retired it, after it had slept through the move. That held, and is now the story
`force_keeps_the_state_of_a_holder_whose_own_file_has_retired_it`. The Spin searches that were rerun are in [spec/README.md](../../spec/README.md).
The limit of 16 epochs was only read: an epoch that falls off the list makes recovery wait for an operator, and cannot make it choose a state.

The tests that changed are as strict as before. One case of `force_keeps_a_better_state_off_the_roster_if_every_file_lists_its_server` was deleted and not reversed, but `force_puts_the_holder_of_the_best_state_back_on_the_roster_or_is_refused` covers it.

`force_goes_by_the_files_if_the_whole_roster_of_the_newest_note_is_lost` failed now and then after this fix, and now waits for its retired server to drop its state. A second reviewer read that change, and agrees that the test was wrong:
a race decided whether a state was left, and `force` rightly keeps one. Its assertions are unchanged, and `status_and_force_say_that_a_state_off_the_roster_is_kept` has the case in which one is left.
