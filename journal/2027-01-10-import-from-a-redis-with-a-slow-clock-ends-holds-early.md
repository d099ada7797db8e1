# An import from a Redis with a slow clock ended holds early

Found by a model tester of the fixes. 73ef9f96 has it too.

**How it showed.** Redis's clock was 295 s slow. Holds of five minutes were copied and verified, and ended five seconds later.

**Cause.** Deadlines are copied as times of day, and nothing compared the two clocks.

**Fix.** Of the keys that both stores have with one deadline, the longest lived is asked for its `PTTL` at each. If it ends over two seconds sooner at the destination, the command fails. It does so in the first pass too, or a repeat would find every key there and succeed. Copying lifetimes instead would make a repeat see other deadlines, and lengthen each hold by the copy's own delay.

**Cost.** The first run fails only after it has written.

**Test.** `import-from-a-redis-with-a-slow-clock-ends-holds-early`, in both directions.
