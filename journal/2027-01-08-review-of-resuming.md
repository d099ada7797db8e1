# A review of saving and resuming

A model that had not written the code read the protocol's part, and the library's file handling, against the design and [the model of restarts](2027-01-08-modelling-restarts.md). It looked for a second primary or a silent loss.
Within one group, and within the assumptions, it found neither. Four stories that were aimed at the model's counterexamples passed, and were not kept: a restored founder, a restarted founder, an old file beside a crash, and gone servers that return.

**It missed one**, which [the simulator](2027-01-08-simulating-stops.md) then found: a learner kept its file unspent until its new view had settled. I saw that, and judged it harmless because the file's view was over.
But if the file is an old copy, a crash brings it back after the assumption about old disks has lapsed. The model spends every file as its server restarts, so I should have reported the difference, and not argued it away.

## A stopped group came back with keys that had been given away

**The problem.** Cache group g is stopped. `init h --absent`, which is true, gives its keys to h. Then g's servers start with their old fleet file. Before saved files, g waited for a `force`, and that refused the overlap.
Now the whole fleet answered that it knew of no later epoch *of g*, so g resumed, and real caches sold one seat twice. The model has one group, and could not have shown it.

| option | verdict |
| --- | --- |
| Assume that absent servers are erased too | Written first, and withdrawn. The order was true by the released manual, so this was a new bug and no limit |
| Wait for a roll call, as `auto_init` does | It has the right test, but only servers that set `auto_init` answer it |
| Each server of the fleet says whether it has a *note* of a rival | Misses a rival on new servers, which the old file lacks |
| The same, or a rival in its *file* | One wrong file would keep a healthy group from resuming |
| **A note, or a file that puts the rival on servers which the asker cannot ask** | Built. `init` needs the new group in most of the fleet's files, so those cover the new servers |

The three tests `a_stopped_group_*` in the cache's `overlaps.rs` hold the last three rows apart. The simulator has no rivals, so there is no story.
The cost is one more small question and answer for each server of the fleet, and one call of the application's test there for each group. That has not been measured with 600 servers.
A server whose old file lists nobody that has heard of h still resumes. It is then as a server that was called gone, and must be erased.

## The smaller finds

| find | how it was known | outcome |
| --- | --- | --- |
| In a view of two, one read-only disk kept the group down with no server named, and `force` was taken and did nothing | a story | To wait is right, since a restart would bring the place back. `status` now shows `broken_disk` |
| A file that could not be loaded stopped being a vote as soon as the node had *asked* for it to be set aside, although that could fail too | reading | It is a vote until the request has succeeded |
| A server that had not loaded its file spent it for any caller that posed as a founder | reading | It now does so only for a founder that it names |
| The view is ab, and c is evicted. a stops and b crashes. With c down, `force` says that nothing is lost. With c up the group forms anew by itself, and a cache halts with nothing missing | a story | Left. To wait would need an operator where the released version needed none. The promises list it as a cost |
