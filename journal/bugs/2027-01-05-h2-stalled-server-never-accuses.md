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

## Attempts to break it

An independent reviewer played 31 handicaps (stalls of 85 to 600 ms at one or all survivors, busy applications, slow paths) against a crash, a loss of power, a hung application and lost large packets, in simulated views of 3, 5 and 12.
Every crash and loss of power was got over within five seconds. Shared stalls alone evicted nobody, and a server that was stalled by itself went only at 280 ms or more. The three stories fail once stalls are excused without limit. The review's reproduction no longer shows the bug.

**It was incomplete.** An installer and a learner still excused every stall, and any new connection renewed an installer's hope. So throttled installers whose cut nobody held kept their group from forming anew for good,
as did one connection that came and went, and a throttled learner never gave up a donor that had left. Both now have the same second of excuses. A connection renews hope only if it is to a server of either view, and only once between two chunks.
`installers_that_are_stalled_again_and_again_give_up_a_cut_that_nobody_holds`, `installers_whose_connections_come_and_go_give_up_a_cut_that_nobody_holds` and `a_learner_that_is_stalled_again_and_again_gives_up_a_donor_that_has_left` failed before.
The installer's unit test now expects that narrower rule. The cost is that a holder which reconnects for the second time is waited for only once its first chunk has come.

**What the ordeals leave out.** Longer stalls and shorter runs hid two known issues, which now have stories (see H3 and H11). The slow paths that they leave out are got over in time at 170 and 230 ms each way, and are H12's known issue beyond.
A slow path beside lost large packets is H11's. Two of three that are cut apart are no majority once the third has gone. Applications at 120 ms an event were in time, and at 200 ms one case of four took 5.2 s, counted in steps of a quarter of a second.

**A second reviewer** read the limits for installers and learners, found no way to break them, and ran 8,000 fresh seeds from 613004000, of which none failed.
The installer's changed unit test is right, and stricter about connections: it still demands that a holder's connection renews hope, and now also that a stranger's, or a second one, does not.
But the call that it lost had also stood for a stall. `one_stall_does_not_end_hope_however_long_it_is` restores that half.
