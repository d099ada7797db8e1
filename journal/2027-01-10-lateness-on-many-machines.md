# Lateness on many machines

## The questions, written before any machine was borrowed

The cures for lateness were made on one machine, which can freeze a process but cannot slow its kernel, make packets dear, or stall forty hosts apart.

1. **On 40 machines of four cores, does `deployed-churn` evict nobody, and stay within twice that sitting's limit?** 0.4.0 evicted healthy members there in eight runs of nine. A member to a machine needs 40.
2. **On 100, is the cache's tail within twice the bare servers', with default settings?** 0.4.0's was 3.7 times. Groups of 40 at six servers to a machine need 100, and the buyers need eight more.

In both, 0.4.0 runs in turn with the new build on the same machines, and every machine times a bare echo and a sync throughout.

The first sitting left two trades that one machine cannot price, so a second asks: **should a chronically late server go back from datagrams to TCP, and should a late root's waves be closer?**
