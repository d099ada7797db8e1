# IPv6, slow name servers and network shares

Three ordinary situations, each taken from reports about similar systems, failed at 0.3.0. Each has a script in `tests/bugs` that shows it there.

## Listening

The manifests listened on `0.0.0.0`, so pods with only IPv6 refused every connection. The three ports also had three loops for binding, and each took only a name's first address. So a caller with the other family was refused, and a peer takes a refusal for a crash.

Now one function binds every port, at each of a name's local addresses.

| For a wildcard | Outcome |
| --- | --- |
| Only change the manifests to `[::]` | Not enough. That failed on a kernel without IPv6, took no IPv4 under `bindv6only`, and leaves every copied manifest broken |
| Make `0.0.0.0` take both, always, as Go does | No. An `insecure` port would pass by a firewall that covers only IPv4 |
| Take both if the server's own name has an IPv6 address | No. A new pod's name may not resolve yet |
| **`[::]` always takes what there is. `0.0.0.0` does if the port has TLS and its token** | Chosen. The same condition already let 127.0.1.1 mean every interface |

A kernel without IPv6 was not tried. It takes the path of any address that cannot be bound.

## Name servers

With the first of two name servers dead, each lookup takes 5 s. Servers keep their answers, and went on. Commands gave the lookup and the answer 2 s together, and said only "no answer".

A longer timeout would make every dead server cost as much. So the lookup has its own limit of 30 s, and its own error. A command keeps each answer until that server fails to answer. It tries a name's addresses 250 ms apart, so one that swallows packets no longer takes the whole 2 s.

## Shares

`backup` locked its draft and opened it again, which SMB forbids. Reading through the same descriptor would have cured only that rule. Shares may also refuse to rename or delete an open file, and to sync a directory. So the lock is now on an empty file beside the draft, and the draft is closed before it is checked or renamed.
No real share was used: a preloaded library applies those rules.
