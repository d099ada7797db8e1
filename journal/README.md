# Journal

One file for each key decision: the problem, the options with their numbers and commits, and what was guessed wrong.

- **The protocol:** [chunks and streams](chunks-and-streams.md), [links](links.md), [joining](joining.md),
  [what the models found](model-counterexamples.md), [what the simulator found](simulator-findings.md),
  [what "nothing lost" covers](nothing-lost.md)
- **Speed:** [the baseline](baseline.md), [waiting for a beat](waiting-for-a-beat.md), [spreading](spreading.md),
  [batching](batching.md), [flush latency](flush-latency.md), [the library's hot path](library-hot-path.md),
  [shortening the tail](shortening-the-tail.md), [the fleet's CPU](fleet-cpu.md), [small machines](small-machines.md),
  [the grid](grid.md)
- **Trade-offs:** [evicting early](evicting-early.md), [heartbeats](heartbeats.md), [safe delivery](safe-delivery.md),
  [rejoining](rejoining.md), [patience](patience.md)
- **Clients:** [the sidecar](sidecar.md), [forwarding in the cache](cache-forwarding.md), [its batches](cache-batches.md), [its shedding](cache-shedding.md),
  [checks that can fail](cache-checks-that-can-fail.md), [every on-sale run](cache-on-sale-runs.md),
  [misconfigured caches](cache-misconfigured.md)
- **Operating and testing:** [TLS](tls.md), [fuzzing](fuzzing.md), [fleet status](fleet-status.md),
  [reloading rosters](reloading-rosters.md), [the lab's records](lab-records.md), [the outside check](outside-check.md)
