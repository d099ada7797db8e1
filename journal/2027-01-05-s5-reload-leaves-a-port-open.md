# S5: `reload` exited with 0 while a client port stayed open

**How it showed.** A token for clients was added, one server missed the file, and `reload` said "3 of 3 servers reloaded". And a file that dropped `insecure` with no token for clients was taken, although the client port then kept all its old settings, a replaced operator token among them.

**Cause.** The fingerprint that `reload` compares had only addresses, groups and `[app]`. The client port judged a file only after the reload was over.

**Fix.** The fingerprint now has `insecure`, `auto_init`, `allow_plaintext`, `[settings]`, and whether TLS and each token are set. Paths are not compared, since they differ between machines.
Both programs tell their `Operations` where they serve clients, and a reload or dry run that would leave that port unprotected is refused whole.

**Tests.** `reload_fails_if_a_server_has_missed_a_change_to_who_may_use_its_ports`, and `a_reload_that_would_leave_the_client_port_open_is_refused_whole`.

**Cost.** The operator's file must name the same tokens as the servers', though it need not be able to read the clients'. The fingerprint differs from that of earlier builds.

**What is left.** The contents of token files are not compared, since an operator need not have the clients' token. A server that has missed a new token file keeps the old token.
