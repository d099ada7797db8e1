# W332. A Go command's time took the machine's zone

**How it showed.** A model tester ran one replica in Berlin's zone and two in UTC. A hold of two days across the start of summer time ended an hour apart, and two buyers held the seat.

**Cause.** `json.Unmarshal` gives a time the local zone if its offset fits.

**Open. One cure was undone.** It had every decoded time keep only its offset, and the script passed. But a model tester showed that programs which were right in 0.2.0, with every machine in Berlin's zone, then sold a seat twice in silence. That is worse. `clients/go-replicas-in-one-zone-differ-beside-0.2.0` and `clients/go-initial-state-loses-its-local-showtimes` now guard against it.

**Left to try.** A command could carry a digest of its sender's zone, and a replica in another zone could stop as at any command that it cannot read. That would also stop programs that use only instants. Or it could carry the zone's name, which Go does not know unless `TZ` is set.

**Test.** `clients/go-commands-time-takes-the-machines-zone`.
