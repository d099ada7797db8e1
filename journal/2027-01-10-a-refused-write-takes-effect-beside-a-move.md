# A refused write takes effect beside a move (open)

**Found by** [fresh seeds](2027-01-10-long-checks-after-the-third-cures.md): `viewsync-sim --moves --from 951140004830`. It has not been shown on real programs.

**How it shows.** Buyer 14 sends r361 and r364 to g at 0.47 s, while g1 is copying a piece, which it gives away at 0.53 s. Nothing more is answered on that connection. A partition begins at 1.03 s. At 2.066 s g logs "a batch was not answered" with `may_have_happened=false`, finds itself in a minority, and answers all of the connection's requests with `CLUSTERDOWN`. A later read sees r364.

**Cause.** Not known. `fail_first` says `INDOUBT` only of a request that is still in a run. So my guess is that a run which had been executed was taken apart as unsent.

The seed passes at 4ce23894, 50d223b8 and fe8d3bce, and fails from ef732610 on. That need not make it a regression, since its course differs.

**Test.** `known_issue_a_write_that_gets_clusterdown_beside_a_move_has_no_effect`, which is expected to fail.
