# Zones, lost packets and cloud disks on one machine

## The problem

Every figure so far was for loopback and memory, where the main job's p99.9 is 5 ms. Two prototypes in C, a network emulator and a
preloaded disk, showed 860 ms as a fleet is deployed. A wrapper script joined them to the lab, and the conditions were comments in the
scenario. So the project could not measure its own main number, the servers did not know their zones, and "one member loses
packets" needed a second, harmless fault that happened to pick the same server.

## Zones

The wrapper puts server N in zone N mod 3, and its scenarios do not say so. The lab could have looked for the wrapper, but then a
scenario would mean two things. So `fleet.zones` is 3 by default, in every scenario. The cost is that runs on perfect links now
have racks too. `--set fleet.zones=1` gives the earlier layout.

## The network

| option | why not, or why |
| --- | --- |
| netem | Not tried. It needs a kernel module, and a class for each pair of servers |
| a proxy above TCP | It cannot lose a packet, and what TCP does after a loss is the question |
| a TUN device, with offloads | Chosen, as in the prototype. One read or write moves up to 64 KiB, and only a loss cuts it up |

The emulator must know whose packet it has. The lab gives each server its own fleet file, so the address dialled can name the dialler.
The on-sale has one fleet file for all, as users do. A namespace for each of 600 servers is heavy, and a setting for the source address
would be in the product only for tests. So the preloaded library binds each outgoing connection to the server's own address.

The prototype let all but the first fragment of a large datagram pass unharmed, since only the first has ports. That would flatter
datagrams larger than a packet. Here each fragment meets its own fate.

## The disk

| option | why not, or why |
| --- | --- |
| a delay in `viewsync-store` | It would be in users' programs, and would time the calls that we remembered to wrap |
| FUSE, or dm-delay | Not tried. The first copies every byte through another process, and the second needs root and has no budgets |
| `LD_PRELOAD` | Chosen. The programs are the released ones |

Its weakness is that it sees only the C library's calls. If the store moved to raw system calls or io_uring, every sync would
silently be free. `tests/deployed.sh` guards against that: it fails if a write is confirmed sooner than the disk allows.

## Beside the prototypes

`deployed-churn` was cut down to five members, 2,000 messages a second, 1 MiB and 6 s with no faults. The two rigs took turns, with one
forwarding thread that sleeps, on two cores of an overloaded machine. Both were 5 to 7 ms late at p99, so this compares medians and traffic, and not tails.

| rig | p50 to stable, ms | p99 | packets a second | MB/s across zones |
| --- | --- | --- | --- | --- |
| the prototypes | 29.4, 31.5, 30.5 | 63, 77, 74 | 4,479, 4,006, 4,122 | 1.6 |
| this one | 31.2, 32.3, 33.3 | 65, 69, 88 | 4,519, 4,238, 4,138 | 1.7 |

The prototype's counts are medians over the whole run, and ours over the measured time.

## The floor

`viewsync-lab floor` sends a batch each millisecond through one relay in each zone, and every member syncs it. It uses TCP, so with loss it
shows what bare TCP allows. With `--set network.links.1.loss_percent=0` it shows what parity could reach at best. Seven members at
10,000 messages a second, on those two cores, had a median of 5.3 ms, and 1.9 copies crossed between zones.

## The simulator

`Path::Lossy` decides each segment's fate when it is due to arrive, and not when it is written. Deciding at the write is simpler, but a
full buffer would then carry seconds of timeouts past the moment at which the path healed. A lossless path draws no dice, so
recorded seeds keep their meaning.

Datagrams can be lost by the fragment, overtaken and repeated (`World::datagram_arrivals`). The protocol sends none yet, so only unit tests use that.
