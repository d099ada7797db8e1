# A script loaded in an outage stays unknown

Found by a model tester, by reading. 0.4.0 has it too, and [the cure for new groups](2027-01-10-a-new-group-lacks-the-loaded-scripts.md) misses this case.

**How it shows.** An `EVALSHA` gets `NOSCRIPT`, or works and is followed by a flush. The script is loaded while its group is cut off. Long afterwards that server still says `NOSCRIPT` there, and the rest of a transaction runs. [The manual](../docs/cache-clients.md#scripts) says that a group that was down is given the script.

**Cause.** `Checked::scripts` lasts for an epoch, on the ground that the group "has been sent any later load". But `send_to_every_group` leaves out a group that is down, and a cut keeps the epoch.

**Fix.** What a server has found out is believed for a second. A load passes a group over only once that has been out of reach for about as long. To forget at a `NOSCRIPT` would be too late for that transaction. To forget at an outage would miss one that only the loader's server saw.

**Cost.** In a fleet of several groups, each server asks once a second for each script and group in use, where it asked once an epoch. Calls that come meanwhile wait for that round trip, and for a second one if the script was never loaded. This was not measured.

**Test.** The script of this name, also after a flush.
