# W332. A Go command's time took the machine's zone

**How it showed.** A model tester ran one replica in Berlin's zone and two in UTC. A hold of two days across the start of summer time ended an hour apart, and two buyers held the seat.

**Cause.** `json.Unmarshal` gives a time the local zone if its offset fits.

**One cure was undone.** It had every decoded time keep only its offset, and the script passed. But a model tester showed that programs which were right in 0.2.0, with every machine in Berlin's zone, then sold a seat twice in silence. That is worse. `clients/go-replicas-in-one-zone-differ-beside-0.2.0` and `clients/go-initial-state-loses-its-local-showtimes` now guard against it.

**Fix.** Decoding stays as it was. A sender whose command has a time that is not in UTC asks the members for their zones, once in each view, and does not send it if the Go members differ. Otherwise the command names that zone, and the ledger keeps it. A Go replica in another zone cannot read that command, nor a later snapshot with such a time, and says why. A zone is known by its offsets in 2025, so an update of the database of zones leaves old logs readable.

Two other ideas were dropped on paper. If only receivers checked, one `time.Now()` would stop most of a group. If mixed groups kept only offsets, keys that a replica had read as local before would not be found again.

**Still open.** A model tester showed that the ledger has no zone if the time was in the initial state, or came while only Python replicas were members: `clients/go-replicas-in-two-zones-differ-after-a-python-snapshot`. A Go replica with such a state could name its zone in its next command.

Nothing compares zones that differ only in another year, times that a type keeps in private fields, or commands from a client of 0.2.0.

**Test.** `clients/go-commands-time-takes-the-machines-zone`, which now follows the refusal's advice, and `clients/go-a-replica-in-another-zone-reads-a-time-otherwise`. Both showed it before. `clients/go-snapshot-moves-a-time-to-the-readers-zone` now has a client of 0.2.0 send its time, and upgrades that one first.

**Cost.** A program in mixed zones that used only instants must also send UTC. The first such command in a view takes one more round, or 200 ms beside 0.2.0. A group whose state has such times can change its zone only after a command has moved them to UTC.

**Since then.** The rest of W332 was cured [in 0.4.0](../2027-01-09-the-clients-and-the-caches-wrong-answers.md).
