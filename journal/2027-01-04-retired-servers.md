# A retired server still answers, and an old note blocks nothing

All of these were found by [the outside check's operator](2027-01-04-checking-the-operator.md), and none by the simulator, whose operator was too helpful: it lent files and wiped disks until the group came back.

## Waiting for a server that is running

**The problem.** A group moved off s02, and then every server crashed. Two came back with notes of the old roster, so the group waited for s02. It was running, but took no part, since neither its file
nor its note listed it. `status` advised naming it as gone, which was false.

- *Do not wait for servers that the files have dropped.* Not built. s02's note may be the only record of the move.
- *Have every application join the groups that it has left.* Not built. A sidecar's client would have to know of them.
- **Let the node answer for such a group by itself.** Chosen (5fd062d). A bystander gives its note and confirms a founder, and never founds, joins or dials.

## Notes of an earlier identity

**The problem.** A group that is forced back from nothing has a new identity. Later, two of its three servers restarted on disks from before that. We treated two identities as two primaries (ab31869), so the group
stopped and asked an operator to choose, though only one state existed.

- *Let each server go by its own note.* This was the first version. Servers then choose different founders, and each waits for the other.
- **Choose by what everybody can see: state first, then the number of notes.** Chosen (5fd062d). The rosters of all the identities must answer, and an operator is asked only when two states exist.

A retired server with such a note cannot be brought up to date, since the group does not know it. It says that it needs admission, and counts as ready (b62cf9e).

## Who may connect

A group that is moving calls servers that have never heard of it, so at first any server with a certificate of the cluster could connect. That meant that deleting a server no longer revoked its key.
A caller must now be named under `[servers]` in the file, or be on a roster that this server knows of (5fd062d).
