# H276: Lettuce cannot connect while its first sentinel is cut off (open)

**Found by** a model tester. The six other libraries find the healthy owner.

**Cause.** A server that knows of no owner answers `SENTINEL` with an error. Lettuce asks only the first sentinel that it can connect to.

**Why it is open.** The server could name the last owner that it knew. The other libraries would then stop at that answer too, and stay at an owner that is dead or on the same side of the cut, where today they ask the next sentinel. Nor would it help if the first sentinel is that owner. It was not built.

**Test.** `clients/lettuce-cannot-connect-while-its-first-sentinel-is-cut-off` is expected to fail.
