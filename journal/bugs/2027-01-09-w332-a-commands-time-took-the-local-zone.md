# W332. A Go command's time took the machine's zone

**How it showed.** A model tester ran one replica in Berlin's zone and two in UTC. A hold of two days across the start of summer time ended an hour apart, and two buyers held the seat.

**Cause.** `json.Unmarshal` gives a time the local zone if its offset fits.

**Fix.** Every time that is decoded keeps only its offset, with one zone object for each offset, so that such times are equal as keys. A snapshot's patch then restores the zones that `apply` gave.

**Not chosen.** Stopping a replica that reads a time otherwise than its sender would stop programs that use only instants.

**Test.** `clients/go-commands-time-takes-the-machines-zone`, which showed it before.

**Cost.** A walk over each command. A program that relied on its machines' common zone must now name it, and 0.2.0's snapshots do not say which keys were local. The changelog has the step.
