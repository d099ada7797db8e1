# Testing crowds, loans and relays

A model tester read 03ef348a, f9c7d867, 74cbd510, 50d223b8 and fea35fe5, and ran their programs. It found [a crash](2027-01-10-a-removed-groups-waiting-news-crashes-its-follower.md), [an undone delete](2027-01-10-an-old-member-hides-a-delete.md) and [late messages](2027-01-10-slow-readers-hold-up-every-subscribers-messages.md).

**What held.**

- Runs of a minute on six servers, with pauses, stops, cuts, splits and merges, some with kills or beside 0.4.0. No subscriber had a gap, no near cache stayed stale for 9 s, and no job was given twice. Workers kept hanging up. Jobs were lost under owners of 0.4.0, and one in each of two runs whose queue had had an `INDOUBT`.
- Reads on full disks, with 20,000 loans and a new owner.
- 72 servers whose relays were paused, dark or cut off from the owners. No request failed. The silent rack's script passed with `CASE=unnamed`.
- A sidecar with 1,500 to 1,800 busy connections of six kinds, while a member rejoined.

**The changed tests** are as strict as before. But no `# cases:` line plays the silent rack's `three` and `unnamed`, and efcf07d6 made the arrivals of `bench/checked_sale.py` less bursty.

**Leads.** An invalidation behind one large piece of news on a thin link gets no null invalidation meanwhile. A `BZMPOP` with more members than there is room for loans is put back in part, with no line in the log. A script's garbage is collected outside its time limit.
