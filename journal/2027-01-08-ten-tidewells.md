# Does a server cost the same in a fleet of 6,000?

## The question, written before any machine was borrowed

`tenfold` is 6,000 servers in 1,500 groups, at 800,000 messages a second. A tenth of it already takes 26 of one machine's 32 cores, so one machine cannot run it.

1. Are CPU and memory for each server within 1.25 times those of one fleet?
2. After 5% of the machines lose power at once, does every group that keeps a majority have a view within 5 s?

The density asked for is six servers to a machine of one core, so it takes 1,000 machines. This design has never run at that density. So one copy runs first on 100 machines, where a failure is cheap.
Sets of machines differ, so the one fleet that the ten are compared with runs again on 100 of the 1,000.

## Second question: does a beat that follows lateness keep one copy alive?

The first copy collapsed, since packets are dear on these machines. They are not on loopback, so only 100 such machines can compare the cures.
