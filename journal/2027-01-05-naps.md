# Naps between passes

**The problem.** A relay in a view of 40 gets about a dozen frames for each pass that it writes. The prototype sleeps between passes, and takes twice the CPU if it does not. The library has a task for each socket on the application's runtime, so each frame woke the thread.

| option | commit | result, for rows at `hot-churn`'s load |
| --- | --- | --- |
| No naps | 6ee2246 | 24.1 cores against 16.3, on a slow host. On 40 one-core machines, a p99 to committed of 37 ms against 20 |
| Block the thread until the next pass | 4fdc98a | 12.6 cores, and a p99 of 5.4 ms |
| **Take busy sockets off the runtime, and read them when the nap ends** | 4fdc98a | 14.9 cores, and a p99 of 5.8 ms |
| A private epoll for all connections | not built | Votes and pings would wait for the nap too, or need a second one |

Blocking is the cheapest, but the thread is the application's. It would also delay every other group, and every vote. So only a socket that has brought data during a nap is taken off the runtime, and it goes back after four naps with nothing.

The runtime's timer counts whole milliseconds, and a tick on loopback is about half of one. So a nap ends by a timerfd. Where there is none, the server stays awake.

The protocol only says when it next has a use for data (`Node::next_read`). The simulator's drivers nap in some seeds and not in others, so no promise can come to rest on it.

**What went wrong.** A nap's alarm could ring between the reading of the clock and the registering of the waker, which stranded the sockets until the next input. A review found that by reading. It is mended, but the race is too narrow for a test to provoke.
