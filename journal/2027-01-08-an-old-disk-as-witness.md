# An old disk founded an epoch, and lost stable sends

Durable seed 46023062, with total order, failed `origin`. The order had no part in it, and by reading 200f0c4c has the bug too.

In a durable group of three, one member gives up its place because its disk fails. A second restarts from an old copy of its disk, made in the same view. The third keeps its place.
The last two are witnesses, which proves that the view had no successor. They tied as founders, so the name decided, or the fact that only the old disk had not heard of the flush.
The old disk could not fetch what the others had let go of. It skipped that, said that nothing was lost, and overwrote them.

The proof by two disks had always checked that its founder can fetch everything. The proof by witnesses is older than logs. A file that is saved at a stop cannot be behind within its view, so it needed no such check.

- The check is now in the one measure of how advanced a state is, so every way of choosing a founder has it, and `force` too.
- A founder that claims no loss does not finish while it lacks a chunk that another has let go of. That silent skip is what turned a poor choice into a loss.

The story is `an_old_disk_never_founds_as_a_witness`, and the mistake is 250. My first story failed both other disks, and passed without the cure: a member that gives up its place is no witness.
At least 25,000 durable seeds had missed this.

## An old disk of an earlier identity

Durable seed 42003035. A group of two lost both disks, and was forced back from nothing as a group in memory. Both then crashed, and one came back with a log from before all that.
The proof by two disks counted the other as the one empty disk that it allows for, although its note named another identity, and said that nothing was lost.
It already refused a note of anything later. A note of another identity may be later, so it now refuses that too. The story is `an_old_disk_of_an_earlier_identity_proves_nothing`, and the mistake is 251.

## An old disk that takes 3 s to leave

Durable seed 40002815 recovered too slowly, as about one in some thousands did. A server with an old disk searched for a cut that nobody had, and its leave waited 3 s for that. Its next life then searched for 2 s more.
A fetch that has got nowhere for a second already counts as a minority, and a leave no longer waits for it. That cured a known issue too.
