# Values just over 80 KiB

**The problem.** Strings of 82,000 bytes took 128 KiB each, and appended ones of 73,000 held 880 MiB at a limit of 512. The manual promises 1.5 times the limit.

**The cause.** Above 80 KiB mimalloc gives an allocation whole slices of 64 KiB. Fresh ones cost only the pages that are touched. But it waits some seconds before it returns freed slices to the kernel, so under a pipeline each value reuses the slices of a request's buffers, all resident. `/proc/PID/pagemap` showed 11,081 such slices full, for 6,300 values.

**The rule.** While the process holds more than its keys count by over 64 MiB and an eighth of its limits, freed memory of two slices or more goes back at once. New values then get fresh slices, so the excess stops growing.

One server with a limit of 512 MiB, filled by a pipeline. Each is its memory in MiB and its CPU in seconds, from a single run on two cores of a busy machine.

| Values | Before | Always at once | **Only with an excess** |
| --- | --- | --- | --- |
| 73,000 bytes, appended to | 882, 4.3 | 612, 10.2 | 690, 7.9 |
| 82,000 | 789, 3.8 | 548, 10.1 | 642, 6.2 |
| 82,000, in a hash | 792, 4.4 | 548, 9.6 | 645, 8.2 |
| 117,000, appended to | 732, 5.2 | 549, 11.4 | 643, 8.4 |
| 132,000 | 670, 3.6 | 539, 10.5 | 631, 5.1 |
| 1,000,000 | 532, 2.9 | 526, 7.9 | 532, 2.8 |

So the bound costs these sizes up to twice the CPU once the excess is reached. Any other cause of such an excess, such as clients' buffers or a snapshot, makes large buffers dearer in the same way while it lasts. That was not measured.

## Other options

| Option | Outcome |
| --- | --- |
| An allocator that returns the rest of each large allocation's last slice, by `mi_expand` | Built, and it failed: 804 MiB. The values' slices were trimmed, but some 4,200 other slices stayed partly resident, and why was not found. It also needs unsafe code |
| mimalloc's large pages, which have a size for every quarter | Not built. They are chosen by the build's environment, which `cargo install --git` does not take from the repository |
| Count the rounding against the limit | Not built. A new member would count more than an owner of 0.3.0 had allowed, and halt |
| Move such values in a sweep | Not built. The copies would land in the slices that the last ones had freed |

**What is left.** Slices that are already resident stay so until their values go. A group with that whole excess, and with the rest of its keys at the worst of rounding and sparse pages too, could by arithmetic reach 1.55 times its limit. No test makes that mixture.
