# Two misconfigured caches that sold a seat twice

A review of the request path found no schedule of faults that gives a wrong answer. It did find two mistakes of setup that
did, with no error to any client. Both were reproduced on three processes. The fault tests could not have seen them, since
they always start from one correct fleet file.

**Different prefixes at a first start.** The layout was compared only in a snapshot's header and in forwarded requests.
Servers that start a group together get no snapshot, and an owner does not forward its own keys. With one server's prefixes
swapped, 5 of 12 seats were sold twice. Now each view's marker carries the layout, and a member stops at one that differs.
No answer is given before the marker is stable, so none is given while they differ. This can stop every server, not just the odd one.
Letting the oldest member's layout win would not be kinder in general, since each group has its own oldest. A running group is not at
risk: a joiner stops at the snapshot, before it can send a marker.

**A data directory that cannot be written.** The library only warns, so a restart of every server passed for a first start, and
the seat was sold again. The default directory is beside the fleet file, which is often read-only, so this was easy to do.
Now the cache does not start. Stopping when a later write fails was rejected: one bad disk loses nothing while another server
has the note. If every disk fails after its server has started and before the group's first view, the loss is still quiet.

**Later: a different `on_loss`.** Each member decides by itself whether to halt, so one set to carry on would serve its share of the keys
after a loss. The setting is now part of the layout that servers compare (5c65659). The price is that changing it takes a restart of every
server at once. `max_memory_mib` is still left out: a difference there misleads nobody.
