# S5: `reload` exited with 0 while a client port stayed open

**How it showed.** A token for clients was added, one server missed the file, and `reload` said "3 of 3 servers reloaded". And a file that dropped `insecure` with no token for clients was taken, although the client port then kept all its old settings, a replaced operator token among them.

**Cause.** The fingerprint that `reload` compares had only addresses, groups and `[app]`. The client port judged a file only after the reload was over.

**Fix.** The fingerprint now has `insecure`, `auto_init`, `allow_plaintext`, `[settings]`, and whether TLS and each token are set. Paths are not compared, since they differ between machines.
Both programs tell their `Operations` where they serve clients, and a reload or dry run that would leave that port unprotected is refused whole.

**Tests.** `reload_fails_if_a_server_has_missed_a_change_to_who_may_use_its_ports`, and `a_reload_that_would_leave_the_client_port_open_is_refused_whole`.

**Cost.** The operator's file must name the same tokens as the servers', though it need not be able to read the clients'. The fingerprint differs from that of earlier builds.

**What was left.** The contents of token files were at first not compared. The reviewer below closed that.

## Attempts to break it

An independent reviewer read the fix, and reran both of the review's reproductions, which no longer show the bug.

**A server that had missed a new token file kept the old token, and `reload` exited with 0.** A reload's answer now has 16 bits of the SHA-256 of each token. `reload` compares them with the operator's own tokens or, if it cannot read the clients', with those of the other servers.
Only somebody who may reload sees them, and they are too few to find a long random token by guessing offline. `reload_fails_if_a_server_has_missed_a_new_token` fails without the comparison.

**Cost.** A fleet that gives each server its own token for clients now fails `reload`. If the operator cannot read the clients' token and every server has missed the new one, nothing can tell. The library names `ring`, which it already had through `rustls`.

A second reviewer read that change and the port's routes. The checksums are only in the answer to `POST /reload`, which needs the operator token, and are in no status, metric or log.
Without an operator token, whoever reaches the port sees 16 bits of the hash of the clients' token. That would pick a weak token from a list, but such a caller can already remove every group. The comment that claimed more was corrected.

**Sixteen bits missed one replaced token in 65,536.** The checksum is now the whole HMAC-SHA256 of the cluster's name under the token. It opens no port, and no table made for another cluster helps to invert it. It would confirm a guess at a weak token,
but so did sixteen bits and a few tries at the port. `reload_tells_apart_two_tokens_whose_hashes_begin_alike` fails without the change. The answer to `POST /reload` has `token_checksums` in place of `tokens`, so this `reload` reports another token at a server of the build before.

A third reviewer read that change, and reran both reproductions, which did not show. The hash cannot be replayed, since every port compares the token itself. It lets whoever may reload test guesses at a weak token offline, and a token that `viewsync certs` makes is not weak.
