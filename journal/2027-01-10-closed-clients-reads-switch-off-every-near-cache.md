# Closed clients' reads switch off every near cache

Found by a model tester of 0.4.0 at its limits (P609).

**How it shows.** After 300 tracking clients have each read 1,000 keys and closed, every read of a live client is invalidated at once.

**Cause.** Reads were filed only by key, so a closed client's stayed while any other client tracked. Room was made at the key that sorts first.

**Fix.** Reads are also filed by client and by age. Those of a client that has gone are forgotten in [slices](2027-01-10-work-for-a-crowd.md), or at once if room is needed. The oldest go next. The reads of `BCAST` clients follow the same rule.

**Cost.** Two more entries in maps for each read. A key's readers are now a short list and not a map, which pays for that memory.

**Tests.** `closed-clients-reads-switch-off-every-near-cache`, and `the_oldest_read_makes_room_and_those_of_closed_clients_take_none`.
