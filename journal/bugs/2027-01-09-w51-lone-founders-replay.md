# W51. A lone founder reads replays that the next epoch lacks

**Open, and no fix was tried.** A model tester found it, and `a-lone-founders-replay-vanishes-under-nothing-lost` shows it.

**Cause,** by reading. A founder names keepers although it may replay chunks that are on fewer than two disks. If its founding is cut short, the next one still says that nothing is lost. The likely cure is to name none unless two logs hold all that it may replay.
