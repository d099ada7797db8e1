# The main job on 40 machines

## The question, written before any machine was borrowed

Every figure for the main job comes from one machine, with an emulated network and disks in memory. **What does it take with a member to a machine, in three sites, and where does that time go?**
It is `deployed-churn`: a durable group of 40 with TLS and 128 MiB of state, at 80,000 messages a second. Then the load is raised until it fails, and a whole site loses power. A member to a machine needs 40.
