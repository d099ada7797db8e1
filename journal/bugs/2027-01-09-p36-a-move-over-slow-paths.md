# P36: a move failed requests if round trips took 250 ms or more

The promise check found it. The requests failed at servers that the move took out of the group.

**Cause.** Such a server has no owner until it has asked the others, and held requests only for the 3 s that are meant for a group which is not running. Over slow paths a move's view changes take longer.

**Fix.** For 10 s after a server last knew an owner, it holds requests as long as it would for a silent owner. Word of a minority or a cut ends that at once, as before.

**Tests.** `a_server_that_a_move_takes_out_holds_requests_while_it_finds_the_owner`, and both scripts.

**Cost.** If a running group comes to have neither a view nor a minority, its first requests fail after 10 s and not 3.

## A second cause

The script then failed in CI, and in 8 of 16 copies on two cores. These requests failed at servers outside the group.

**Cause.** Such a server took itself for cut off two seconds after its search for the owner began, whether or not it had asked anybody. Under load a search pauses for up to two seconds between questions, and a question that needs a dial takes 1.4 s. All that time the owner was answering its batches with "not the owner in that term".

**Fix.** The two seconds run from the first question that has had no answer, and any reply from the owner starts them again.

**Tests.** `a_group_is_not_taken_for_cut_off_while_nobody_is_asking_it` and `a_group_is_not_taken_for_cut_off_while_its_last_owner_answers` both fail without it. The script passed in 16 copies of 16.

**Cost.** A loaded server that really is cut off says so later, by one such pause.
