# A group starts only when it is told to, and one order is good for one start

**The problem.** A roster of blank servers founded a group by itself. So a group that had lost every disk said "first start", and the cache sold its seats again. A roster of the wrong
servers did the same beside the real group. A first start also needed every server to be up.

**The options.**

- *A flag in the file, like etcd's `initial-cluster-state`.* Not built. It stays in the file after the first start, which is just when it is dangerous.
- *An order that is passed to the whole roster.* This was the first design, and a review broke it before it was built. With five servers, a, b and c found the group, c never hears
  that it has, and c, d and e found it again on the same order.
- **An order to one server, which is spent when that server founds an epoch.** Chosen (fed3b62). It needs a majority of the roster. If any participant has confirmed a founder before, it needs the whole roster.

Fleets on the loopback address give themselves the order. They wait for the whole roster, since nobody has vouched that the group is new.

**What the simulator found.** All three faults were orders that outlived their purpose.

| seed | what happened | the fix |
| --- | --- | --- |
| 3471, at fed3b62 | A `force` was passed on and used. One server missed the first view, was given a file that listed only itself, and used the same order again. | A `force` holds only for the roster that it was given for (7e7bbcc). |
| 23033, at 7e7bbcc | An `init` lingered at a server after the group had started. | It is withdrawn when the server joins a chain of views, or its file changes (0193d56). |
| 43559, never committed | To spare an operator one step, we let `force` start afresh when no server of the last roster could be a member. Two servers then each founded the group. | The shortcut was taken out. The operator gives such a server a file that lists it. |

The last is the lesson: each exception that makes an order more convenient has made a second primary.
