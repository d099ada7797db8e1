# H2: a server that was stalled again and again never accused anybody

**How it showed.** One server of three was stopped for 85 ms of every 100, as a CPU quota does. When another lost power there was no view for as long as the stalls went on, and no send was answered.
When the throttled server was cut off instead, it neither refused nor answered.

**The cause.** After every stall a server timed each wait afresh, without limit: for an answer, for a pong, and for the three conditions that the detector has to see last.

**The fix.** `stall.rs` gives each wait one second that stalls can excuse. One stall uses up at most 250 ms of it, however long it is, so a machine that is suspended still accuses nobody when it wakes.
Any answer restores the second, even one that is too late to end the silence, so servers that are all starved and answer slowly do not begin to accuse each other.

A server also forgot every opinion after each stall. If answers took longer than it ran, it then never held those of a majority at once, which the simulator's new ordeals found.
An opinion is now only aged by the length of the stall, and no longer counts as keeping up.

Two simpler rules were rejected. To subtract the stalled time takes ten seconds at full patience. To stop excusing a second after the first wake accuses everyone when a long shared stall follows a short one.

**Tests.** In the stories' `lasting_faults.rs`, these fail without the fix: `a_member_that_is_stalled_again_and_again_still_finds_another_silent`, `a_member_that_is_stalled_again_and_again_refuses_sends_once_it_is_cut_off`
and `servers_that_are_stalled_again_and_again_go_around_a_dead_path`. `a_long_shared_stall_is_excused_though_short_ones_came_just_before_it` guards against haste.

**The cost.** A server that gets no answer at all through five long stalls in a row now accuses, where it used to wait. One that runs for only a moment between stalls of over 250 ms counts its time
more slowly than the clock, so it may take more than five seconds to accuse. Such a server hardly runs, and is itself dropped wherever a majority can do without it.
