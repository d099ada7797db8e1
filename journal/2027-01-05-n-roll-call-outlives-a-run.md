# Under `auto_init`, a server that slept through a move went by an old roll call

**How it showed.** An independent reviewer found it by reading, and then in two tests over sockets. A group started by itself. One member was cut off, the group moved away, and the other old servers were rebuilt.
When the sleeper was reconnected it formed the group anew, beside the primary that was running on a server of its own file. The promises say that the roll call prevents that.

**Causes.** The roll that gave the group its first start was good for a later one too, in two ways.

1. The protocol kept its leave to start for thirty seconds, although the group had run meanwhile.
2. The library kept the roll for fifteen. It did demand one that had arrived since the server last had nothing to wait for. But a server that was waiting for any other group never counted as such, and a roll that arrived late enough could have begun much earlier.

**Fix.** The leave ends when the server joins an epoch. And a server draws a new stamp when a group that has run comes to wait for the roll, so it is sent only a roll that began after that. This replaces the rule about arrival.

**Tests.** In `crates/viewsync/tests/sockets/auto_init.rs`, `a_server_that_slept_through_a_move_does_not_go_by_the_roll_that_first_started_its_group` failed without the first fix.
`nor_does_one_that_has_been_waiting_for_another_group_all_along` failed with the first and without the second.

**Cost.** A recovery under `auto_init` that needs the roll takes two of them, as one after a restart already did. No format changes. 5,000 fresh seeds from 731900000 held.
