# W9: `init` and `force` could give two cache groups the same keys

**How it showed.** In each of the review's three reproductions, 40 of 40 seats were sold in both groups, and `status` could say that all was well.

**Causes and fixes.**

1. `force` had the file's share judged, but started the group with the share in a retired server's note. The census now carries each plan's configuration, and that is what is judged.
2. Two `init`s with different files looked only at groups that had started. A server now also refuses a new share that overlaps an unstarted group of its own file. Each command asks the other's servers, so at least one is refused.
   A server that stops answering between the survey and that question counts as silent, and the rest judge again.
3. `init` went on although servers were silent, and they were running a group that the files had dropped. The cache now refuses `init` unless every server in any answering file answers, or is named by `--absent`.

`status` and the page now ask one server whether running groups overlap (`POST /conflicts`, `Application::conflicts`). Such groups are `contested`, and `status` exits with 3.

**Tests.** `crates/viewsync-cache/tests/cache/overlaps.rs` has one for each cause, and one for `status`.

**Cost.** A cache's `init` needs `--absent` for every server that is down, and a stale file that gives the keys to another unstarted group blocks it until it is corrected. A survey makes one more request.
`status --json` has a new state, the census has three new fields, and `start_vetoes` takes the order.

**What is left.** The third rule is not applied to `force`, which says that the group has run before, and must not wait on unrelated servers. It is still refused if any file describes a silent group with a related prefix.
So a `force` of a group that nobody remembers can overlap a silent group that no file describes, and `known_issue_force_of_a_group_that_nobody_remembers_overlooks_a_silent_group_in_no_file` shows it. To close it, `status` would have to print every silent server of a cache under `--gone`. That was not tried.

## Tests that changed

- The cache tests' `start_veto` names the servers that the test has stopped as absent. No expectation changed.
- The outside check starts a cache with one server late. Its last `init` must now be refused without `--absent`, and succeed with it.
- The review's reproduction of the first cause runs `init` while a retired server is switched off, which the third rule now refuses. With `--absent` added to that one step it shows the bug before this fix, and not after.
  `force_is_judged_by_the_share_that_its_plan_takes_from_a_retired_servers_note` plays the same case.
