# What the first cures since 0.4.0 cost

73ef9f96 and 84a66cc7 ran in turn on an otherwise idle virtual machine of 32 cores, three times each. Each run was the hot event and then the main job.

```sh
taskset -c 20-31 target/release/viewsync-load steady --tls --spread --threads 12 --warm-up 4 --seconds 3 \
    --members 3 --cores 0-4/5-9/10-14 --connections 3072
target/release/viewsync-lab run scenarios/deployed-churn.toml
```

| | 73ef9f96 | 84a66cc7 |
| --- | --- | --- |
| Main job, p99.9 to stable, ms | 729, 35.3, 30.5 | 33.8, 32.3, 31.5 |
| Its median | 12.4, 11.1, 10.9 | 11.3, 11.0, 10.9 |
| Its p99 | 63.5, 19.7, 17.9 | 19.5, 18.9, 18.7 |
| Its slowest rejoin | 3,607, 3,082, 2,962 | 3,030, 3,006, 2,860 |
| Hot event, thousands of answers a second | 215, 254, 257 | 225, 247, 249 |
| Its p99.9 | 25.7, 23.0, 21.6 | 25.3, 23.3, 22.8 |
| Seconds that the host withheld from the cores | 78.6, 3.4, 3.4 | 16.8, 3.1, 2.7 |

Every promise held in all six, and no healthy member was evicted. The first pair was disturbed by the host. In the two calm pairs the main job is unchanged, and the hot event is 3% slower, which was not traced.

The main job ran under the lab's own emulator and disks. The manual's 20 ms was measured under the C prototypes, so the two figures cannot be compared. Named users, scripts and imports have their costs in their own entries.
