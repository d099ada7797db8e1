# Python and Go read a command differently

**Found** as a limit of [W482's fix](bugs/2027-01-09-w482-a-default-replaced-a-value.md), which checked only snapshots. Go's `omitempty` left a count of 0 out of an order, and Python took its default of 1. The replicas then answered with different stock for good, and nothing said so. Python's `omit_defaults` and a field that Go spelt otherwise did the same.

**Fix.** A message now names what its sender's language may have left out, as a snapshot does. A replica that would get another value treats the command as one that it cannot read: it stops answering and says why, and takes the majority's state if there is one.

| Option | Why not |
| --- | --- |
| Go writes its zeros out | A Go `apply` that takes zero for the default agrees with Python today, and would then differ in silence |
| Refuse `omitempty` in commands at the start | It is right, and usual, in a group with only Go |

**Cost.** That Go program is now refused by Python, loudly. A Go command with fields takes 11 to 211 more bytes, and Python walks one that has defaults once more. Messages of older clients, also in logs, are read as before.

**Test.** `python-and-go-read-a-command-differently`, in four cases.
