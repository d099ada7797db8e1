# P223: a rejoining server takes more than its budget

**Found by** a model, by reading. The memory is open.

**Memory.** A server keeps its old state until it has the whole snapshot, [or a crash of the donor could lose both](2027-01-05-w3-survivor-wipes-its-state.md). With no disk for that, it uses up to 256 MiB. Staying out instead [was rejected](../2027-01-08-a-learner-keeps-its-state.md), since no program without a `data_dir` could then rejoin with a large state. `known_issue_a_rejoining_server_with_no_disk_stays_within_its_budget` shows it.

**Disk.** `deploy/` advised three times the data. A log takes up to 2.6 times, and a snapshot takes once more, or needs twice that free above 1 GiB. The advice now says so, by that arithmetic. The manifest's own 4 GiB was enough.
