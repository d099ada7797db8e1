# A server started with a cache's settings at the top of its file, and ignored them

**Found by** a model tester. `app.max_memory_mib` there left every group at the default.

**Cause.** The first cure refused only a reload that added such a setting, so that any file which 0.2.0 took would still start.

**Fix.** The file is refused wherever it is read. Taking the values as defaults was dropped: an upgrade would then turn on a forgotten `on_loss = "carry_on"`.

**Test.** `a_groups_setting_at_the_top_of_the_file_is_refused_at_a_start_and_at_a_reload`. It replaces one that let such a file stand.

**Cost.** Such a file must be mended before an upgrade. `viewsync check` finds it.
