# Simulating stops, saves and old files

## The problem

"A stop saves what the server holds" replaced the leaver's waits. Its rules had been searched in a model, which has no files, no application and no
clock, and tried in a sketch with a value in memory for a file. Nothing had run the real code under random faults.

## What runs

| choice | the other option, and why not |
| --- | --- |
| The real `viewsync-store`, on its disk in memory | A vector of records would have been shorter, and would have tested no rename, sync or checksum. |
| A request is carried out after one delay, and answered after another | With one delay, nothing could fall between a rename and its answer. The first bug below lives around there. |
| A crash runs the request in hand for a random number of steps | Crashes between requests alone never leave a rename unsynced. |
| A hunt stops a server while the others' clocks stand still | In real time they evict it first, so it never saves a place in the middle of a flush. |
| Each run draws how often a stopped server's disk is spoilt: one time in 2, 6 or 1,000 | The odds for crashes spoil half of all disks, so five servers would all keep their files in 3% of restarts. |

The oracle gained three checks (`stops-save`, `stops-lose-nothing` and `restarts`), and three old ones had to learn of resumed members.
A view's majority may carry over to a new name, but only from a member that was seen to resume. An epoch may begin beside resumed members that are too few for a flush.
And promise 5 is demanded of the larger quorum, or of the whole fleet if every member has resumed.

## What it found

| fault | found by |
| --- | --- |
| A stop that came while the file was being spent took the file to be still good, and saved nothing. Two clean stops then needed `force`. | 3 of the first 1,500 seeds |
| A learner answered for a saved file that it would not load while its donor said nothing, and so kept the group from forming anew until the snapshot timed out. | 2 of 20,000 seeds |
| A server that rejoined as a learner kept its file unspent until the new view had settled. If that file was an old copy, a crash just then left it a vote after the assumption had lapsed. A second old disk then gave a view two successors, and a `force` falsely said that nothing was lost. A learner now spends its file first. To lengthen the assumption instead would have left it no end that an operator can see, since a delete can fail. | 2 of 32,000 seeds |
| `status` called a server silent although it answered, if its note kept a member from resuming. It said the same of members that had not been asked. | reading the traces of other seeds |
| A stop with no data directory did not log that it was a crash. | a new story |
| A forced founder still waited 3 s to serve the cut of its old epoch, and a server that a donor kept declining named nobody. | the old stories |

Only the third could lose data or make a second primary.

## Where the simulator was wrong

- It restored an old file in a roster of one, and got two successors of one view in 5 of the first 400 seeds. Nothing can detect that, so it is now part of the assumption.
- It healed a majority of resumed members and demanded a view, though they rightly wait for the whole fleet. That was most of the first failures.
- It held an epoch to a file from several epochs before, whose loss had long been declared. It also demanded the sends of a stopped server that a `force` had left out.
- It let a server that `force` had called absent come back with its saved file, after every note of the forced epoch had been wiped. The old epoch resumed. Nothing could tell, so the files of an absent server are erased too, by assumption.
- It demanded a restart with no operator beside a retired server whose note was illegible, or of an epoch that nobody remembered. That could be the note of a later epoch, so `force` is right, and loses nothing.
- With a budget of a few KiB, the views of a dozen leaves made the last member give up its place before it was stopped. That is excused, and only when the mark was reached.

## What the waits did better

In a view of two, one member is stopped and the other crashes, while an evicted third is still running. The leaver used to wait up to 20 s, and if the crashed server came back in that time the group said that nothing was lost.
Now the leaver has gone. One file is no proof, since it may be an old copy, so when everyone is back the group keeps every send and says that data may have been lost. A `force` that names the crashed server says that nothing was.

## Planted mistakes

There are 24, each caught by a story. To find out which needed one, all were compiled into one scratch build behind an environment variable, which made a trial take 3 s.
The first stories caught 16 of 25. Two of the rest were dropped: one could not differ from the real quorum, and for the other (confirming a founder while a place is being saved) no story was found.
Of three that were also tried on 1,500 seeds, two were caught once each. So seeds alone are weak on old files, and the stories carry those rules.

Stops take a share of each run, so the older mistakes are caught later. Of the eight that were hardest to catch, the first failing seeds now range from 46 to 13,182, where they ranged from 238 to 1,671.

## Fresh seeds

After the learner's fix, 1 of 64,000 failed, and none of a further 100,000 on a slightly later build. A core runs about 20 a second on a busy machine.
The failure is a delay that loses nothing. A server with an old file looks for a cut that the others have freed. If it is stopped just then, its leave waits 3 s and its next life begins the search again, so a view of two takes over 5 s to come back.
It has an expected failure, `known_issue_a_restart_does_not_prolong_an_old_files_search_for_its_cut`.
