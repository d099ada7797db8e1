# Small faults in the operator's commands

**Found by** model testers. Each was seen once, or found by reading.

| fault and cause | fix | test |
| --- | --- | --- |
| A second SIGTERM, which some supervisors send, ended a save | Only SIGINT does | `a_second_sigterm_does_not_end_a_save` |
| `backup` replaced a link whose file did not exist, as on a volume that is not mounted | It follows the link | `a_backup_goes_where_a_link_leads_though_nothing_is_there_yet` |
| A killed `backup` left a hidden file for ever | A run locks its draft, and deletes the same file's unlocked ones | `the_draft_of_a_killed_run_is_deleted_but_not_that_of_a_running_one` |
| A restore that did not fit said only "run it again" | It names the setting to raise | `a_restore_that_does_not_fit_names_the_setting_to_raise` |
| `remove` exited with 1, as for a mistyped name, if only silent servers had the group | It exits with 3, and names them | `a_group_that_the_file_omits_keeps_running_until_it_is_removed` |
| A cache's settings at the top of the file were ignored | `check` reports them, and a reload that adds one is refused. A server still starts, as it must with any file that 0.2.0 took | `check_finds_a_caches_setting_at_the_top_of_the_file`, `a_reload_may_not_put_a_groups_setting_at_the_top_of_the_file` |
| With a token that fits no HTTP header, every server seemed unreachable | Commands name the token | `a_token_that_cannot_be_sent_is_not_blamed_on_the_servers` |
| `certs` needed `ca.key` to make a token, and said nothing of a missing key | It reads `ca.key` only to issue, and names servers with no key | `certs_makes_a_token_without_the_authoritys_key_and_names_a_server_with_no_key` |
| Beside gone servers that rightly did not resume, `status` advised making the sides meet, which stops a healthy group | It cannot tell them from a side that has served, so it still says `TWO PRIMARIES`. It now also says when they need not meet | `a_side_with_no_majority_is_shown_before_it_has_heard_of_the_other` |
| `restore` advised a `FLUSHDB` that answers `INDOUBT` beside an open group | It says so | none |
| The error for an unknown cache setting offered `share` | It does not | none |
