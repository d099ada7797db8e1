# Cache servers no longer poll each other

## The problem

To keep two groups from holding one key, [every cache server asked every other](2027-01-04-cache-shares.md) once a second what it held. That is quadratic, and we had not
run it at full size. What the polling remembered also did harm: a dead server's last report kept a forced group from opening, or halted a healthy one, and a new group
sold nothing while an unrelated one was down.

Idle servers on one machine of 32 cores, in a quarter as many groups of 3 to 40. The machine was busy with other work during all but the first row, so the 600 polling
servers got only what was left. Alone they took 31 cores.

| commit | servers | every group sells after | idle cores | open files each |
| --- | --- | --- | --- | --- |
| 4e93936, before the polling | 600 | | 1.6 | 38 |
| 20cf238, polling | 200 | 7 s | 3.7 | 432 |
| 20cf238 | 600 | none within 60 s | 10.8 | 774 |
| 1e1ae14, no polling | 200 | 1 s | 0.8 | 34 |
| 1e1ae14 | 600 | 1 s and 3 s | 2.6 and 2.7 | 37 |
| 3adeb0c, which also looks for expired keys every 250 ms and not every 50, until it finds some | 600 | 5 s | 1.8 | 37 |

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Poll less often, or gossip | Every server would still remember every group, and the remembering was what halted healthy ones |
| Survey the fleet only when a group opens | A first start of 150 groups is still quadratic, and votes to open and their files would stay |
| Each server judges a file by its own groups alone | It cannot know the share of a group elsewhere. Once one of three groups with the same prefix had been removed, it would refuse every later file |
| **The operator's command sends the groups that it found with its dry run, and the cache judges by those** | Chosen. The command has asked every server already, and a start is the only moment at which shares can come to overlap |

The atlas, the survey, opening, votes to open, the `.open` files, rivalry between groups and `Server::amend` went. A census and a lookup came. The cache's source went from 3,634 lines
to 3,516. `viewsync-ops` gained about 150.

## The price

Nothing checks again after a start. `auto_init` knows only its own server's file and groups, and a false `force` onto other servers leaves both sides selling until `status` shows it.
A silent group is protected only while some file that answers still describes it truly. The old rule waited for every group in the file, which covered a changed prefix too,
and was also why an unrelated outage stopped a new sale.

## What we guessed wrong

- **That a server's note would be enough to keep its group's share.** Servers with no lasting disk, restarted one at a time with a changed prefix, all come to ask for the new share, and the group
  would agree to it. A newcomer is also admitted only if it asks for what the members do. So a server still corrects its fleet when it hears a group's share. It does so through
  `Operations::prepare_again`, under the lock that reloads take, which is the little that is left of `amend`. Without it two of the tests in `layout.rs` fail.
- **That only polling kept an idle server busy.** A server outside a group with no majority asked for its view every 25 ms for ever, after a single request. It now stops when its clients do.
- **That a server named as absent could be left out of the check.** `--absent` says that it does not run the group being started, and says nothing of the others.
