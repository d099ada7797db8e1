# W105. Under `auto_init`, the gone started again beside a first server of 0.2.0

**Found by** a model tester. In about one run of three, 100 of 100 seats were sold twice.

**Cause.** The file's first server calls the roll for all. Release 0.2.0 drops the fences from the answers, and a roll with none looked the same.

**Fix.** A roll of this release always has a list of fences, if only an empty one. A server whose roll has none asks its group's first fifteen servers itself, and starts nothing until all have answered. To ask the whole fleet would take a connection between every two servers.

**Test.** `auto-init-ignores-a-fence-beside-0.2.0`, which passed six runs of six.

**Cost.** Up to fifteen more connections for each start, while the first server runs 0.2.0.
