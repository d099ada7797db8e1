# A server started with a cache's settings at the top of its file, and said nothing

**Found by** a model tester. `app.max_memory_mib` there left every group at the default.

**Cause.** The first cure refused only a reload that added such a setting, so that any file which 0.2.0 took would still start.

**Fix.** The server's groups are `degraded`, with the reason, until the file is mended. The setting still has no effect, as the manual says.

**What failed.** Refusing the file at a start stopped an upgrade from 0.2.0, as a model tester showed. Taking the values as defaults was dropped: an upgrade would then turn on a forgotten `on_loss = "carry_on"`.

**Test.** `a_group_is_degraded_while_a_setting_is_at_the_top_of_the_file`.
