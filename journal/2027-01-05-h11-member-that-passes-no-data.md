# H11: a member that answered questions but got no data was never evicted

**How it showed.** The network of one member of twelve dropped large packets. No send was answered, and the view stayed as it was.

**The cause.** Data goes only to a member's neighbours in the grid, who are no majority of a large view. Everyone else's small questions were answered at once, and a member that gets nothing has no lag.

**The fix.** A sender knows who has acknowledged none of its chunks for a second. If a majority has, it blames the rest, and otherwise it blames itself, which covers a member whose own large sends do not get out.
It tells everyone each beat and raises the alarm (`failure/blockage.rs`). A member that is blamed for two seconds counts as silent, as far as the view can spare it.
The acknowledgement in question is of holding a chunk, so no application's pace bears on it. Nothing counts while a majority lags, and a stall of 300 ms begins the count again. The three seconds in all are longer than any patience, so a pause is still judged by that.

To have answers say how much their author holds was rejected, since it misses a member that receives everything and whose acknowledgements are stuck.

**Tests.** The simulator has a new kind of path, `Path::Narrow`. `a_member_that_answers_questions_but_passes_no_data_is_evicted` plays it in each direction in views of 3, 12 and 20, and fails without the fix.
`one_path_that_loses_large_packets_costs_nobody_a_place` guards against haste. Both are in the stories' `lasting_faults.rs`.

**The cost.** There is a new message, `Blocked`. An older build closes the connection on which it gets one, and reconnects. A sender whose links are so thin that one chunk takes over three seconds to reach a majority is evicted.
