# Journal

One file for each key decision: the problem, the options with their numbers and commits, and what was guessed wrong.
Each speaks of the code as it was then. Lock-step trees, the grid's rounds, eviction for a broken link and the 500 ms default are gone.

- **The protocol:** [chunks and streams](chunks-and-streams.md), [links](links.md), [joining](joining.md),
  [what the models found](model-counterexamples.md), [what the simulator found](simulator-findings.md),
  [what "nothing lost" covers](nothing-lost.md)
- **Speed:** [the baseline](baseline.md), [waiting for a beat](waiting-for-a-beat.md), [spreading](spreading.md),
  [batching](batching.md), [flush latency](flush-latency.md), [the library's hot path](library-hot-path.md),
  [shortening the tail](shortening-the-tail.md), [the fleet's CPU](fleet-cpu.md), [small machines](small-machines.md),
  [the grid](grid.md), [the earlier design on many machines](machines-with-trees.md), [hubs, rows and the tick on 40 machines](2027-01-05-rows-on-small-machines.md)
- **Trade-offs:** [evicting early](evicting-early.md), [heartbeats](heartbeats.md), [safe delivery](safe-delivery.md),
  [rejoining](rejoining.md), [patience](patience.md)
- **Clients:** [the sidecar](sidecar.md), [forwarding in the cache](cache-forwarding.md), [its batches](cache-batches.md), [its shedding](cache-shedding.md),
  [checks that can fail](cache-checks-that-can-fail.md), [every on-sale run](cache-on-sale-runs.md),
  [misconfigured caches](cache-misconfigured.md), [taking a stalled owner's keys](2027-01-05-owners.md),
  [a million keys](2027-01-05-a-million-keys.md), [refilling a halted group](2027-01-05-refilling.md), [the cache on 600 servers](2027-01-05-cache-on-600-servers.md)
- **Operating and testing:** [TLS](tls.md), [fuzzing](fuzzing.md), [fleet status](fleet-status.md),
  [reloading rosters](reloading-rosters.md), [the lab's records](lab-records.md), [the outside check](outside-check.md)
- **Agreed rosters:** [the design](2027-01-04-agreed-rosters.md), [starting a group](2027-01-04-starting-a-group.md), [retired servers](2027-01-04-retired-servers.md),
  [two primaries](2027-01-04-two-primaries.md), [what the models found](2027-01-04-modelling-reconfiguration.md),
  [forming anew with one server absent](2027-01-04-forming-anew-with-one-absent.md), [the cache's shares](2027-01-04-cache-shares.md),
  [keeping them apart without polling](2027-01-05-cache-without-polling.md),
  [the operator's commands](2027-01-04-operator-commands.md), [checking the operator from outside](2027-01-04-checking-the-operator.md),
  [turning TLS on](2027-01-04-turning-tls-on.md)
- **Nobody waits for the slowest member:** [hubs and rows](2027-01-05-hubs-and-rows.md), [waves by the hubs](2027-01-05-waves.md), [naps between passes](2027-01-05-naps.md), [shares, and a learner that cannot keep up](2027-01-05-shares.md),
  [timeouts and timers](2027-01-05-timing.md)
- **Paths and silence:** [relays](2027-01-05-relays.md), [a detector with one question](2027-01-05-one-question.md), [the 200 ms default](2027-01-05-patience.md), [three faults around relays](2027-01-05-attacking-relays.md), [why the short check failed](2027-01-05-why-the-short-check-failed.md)
- **Committed sends:** [what a sender is told](2027-01-05-committed-sends.md), [keeping them when a group forms anew](2027-01-05-committed-through-forming-anew.md), [checking them, and dead paths, from outside](2027-01-05-checking-committed-and-paths.md)
- **Smaller recovery:** [the design](2027-01-05-smaller-recovery.md), [orders as plans](2027-01-05-orders-as-plans.md), [what the models found](2027-01-05-modelling-smaller-recovery.md), [checking it from outside](2027-01-05-checking-recovery.md), [what the simulator found](2027-01-05-simulating-smaller-recovery.md),
  [views that are taken late, and a state that `force` threw away](2027-01-05-views-taken-late.md)
- **Faults that reviews found:** [stale majorities](2027-01-04-fresh-majority.md), [stalled members](2027-01-04-stalled-members.md),
  [stuck applications](2027-01-04-stuck-applications.md), [hung applications and bad donors](2027-01-04-hung-applications.md), [namesakes](2027-01-04-namesakes.md),
  [spilling](2027-01-04-spilling-off-the-lock.md), [the client port](2027-01-04-client-port.md), [halted groups](2027-01-04-application-state.md), [a refusal that overtook a view](2027-01-05-the-last-view.md)
- **Sharper tests:** [the simulator](2027-01-04-sharper-simulator.md), [early "stable" in the lab](2027-01-04-early-stable-in-the-lab.md),
  [minorities in the lab](2027-01-04-minorities-and-blocking-in-the-lab.md), [the certificate test](2027-01-04-certificate-test.md), [mutants of the flush](2027-01-05-mutants-of-the-flush.md), [the new spreading](2027-01-05-testing-the-spreading.md), [seeds of the new design](2027-01-05-seeds-of-the-new-design.md),
  [a review of the tests that were replaced](2027-01-05-replaced-tests.md)
