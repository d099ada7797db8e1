# W2: the cache confirmed a sale that a surviving member lacked

**How it showed.** One member of three lagged by 100 ms, and the other two crashed together. With the default settings, 123 to 162 confirmed sales were missing at the survivor. With
`answer_at = "stable"` none was. The manual said that the two settings survive the same failures.

**Cause.** The default was `committed`, which answers when a majority holds a write. No recovery can bring back what only the crashed members had.

**Fix.** The default is `stable`. A file can still choose `committed`, and the manual says what that gives up.

A view's members must agree on `answer_at`, or they would disagree on who owns a key. The agreed table used to leave defaults out, so changing the default alone would have had two builds read one view differently.
Now `Plan::fleet` always writes `answer_at` into the table that a server asks for, and an agreed table without it means `committed`, as it does to the builds that wrote it.

**Tests.** `by_default_no_sale_is_confirmed_until_every_member_has_it` fails without the fix. `an_agreed_table_from_an_earlier_build_means_what_it_means_to_that_build` fails if only the default is changed.

**Cost.**

- By default, every write waits for a member that stalls, until it wakes or is evicted (`evict_after_ms`, which is 200 by default), and keys no longer move inside a view.
  Reads that come to an owner behind a waiting write wait too: at `stable`, none of the 39 reads in the second test below was quick.
- The agreed table has one more line. No earlier build can share a group with this one (see below), but if one could, then to a running group the upgrade looks like an edit: `status` shows files that differ until its members are upgraded, and the group then changes to `stable`.
  Spell `answer_at` out before upgrading to avoid that. A group that is formed anew before it has changed halts even under `carry_on`, as after any edit.

## Tests that changed

No step, limit or assertion changed.

- `a_stalled_owner_loses_its_keys_but_not_its_place`, `writes_that_wait_for_a_paused_member_do_not_hold_up_other_clients_reads`, the planted mistakes in `sabotage/`, and the runs in `tests/cache-onsale.sh` that used the default now say `committed`. That script also has an on-sale at `stable`.
- These run at both settings: all of `links.rs`; the four tests in `failures.rs` of a lost owner, a restart, a minority and a brief minority; and `moving_a_group_fails_no_request_through_any_server`.
- The cache's other tests, and `tests/cache-fleet.sh`, follow the default.

## Attempts to break it

An independent reviewer reran the review's script, which passed, and tried rolling upgrades and a downgrade of three caches under load, between 20d61ca and this build, in five orders.
**The two builds cannot share a group.** A restarted server of the other build stayed `loading`, and logged nothing. The members that were left went on serving if they were a majority, and no counter repeated a value.
By reading, the cause is the new fields of `Standing` (W11), under the same protocol version. So an upgrade from 20d61ca is a full stop and a refill, the mixed view that this fix guards against could not be played, and the manual no longer describes one.

The changed tests are as strict as they were, and those of W1, of W14 and of takeovers say `committed`. The new default had left no test of real processes with `OOM` at `committed`, so `a_full_group_refuses_only_writes_that_would_grow_it` now runs at both settings.
