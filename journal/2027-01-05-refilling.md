# Refilling a halted group

## The problem

A cache group that may have lost data halts. It could then be neither read nor written, and `RESUME` opened it to every retrying buyer before one sale could be put back. A script that followed the operations guide sold seats twice.

## Options

These were weighed, and only the last was built (6dc265e).

| option | why not, or why |
| --- | --- |
| Stop the buyers first, as the guide said | Nobody can be sure that every client has stopped, and one is enough |
| Load a file at the server | It needs a format, a way to get the file there, and a second path for writes |
| A state between halted and serving | One more command, and one more state to leave a group in by mistake |
| **A halted group serves the user `operator`** | `redis-cli --user operator --pipe` works as it is, the writes take the usual path, and the operator can also read what survived |

Three details matter. `RESUME` can name the epoch, since a second loss during the refill would otherwise open a group with half of its sales. It waits for the connection's earlier commands.
And the operator is never answered `BUSY`, since a bulk load looks just like overload.

A full group showed as `ok`. It is now `failing`, which makes `status` exit with 3 and fires an alert. Its servers stay ready, because they still serve reads and their other groups.

## Result

At ac26b0d, five servers with TLS and a million seats were killed together and restarted. Five buyers, one at each server, kept claiming seats near the end of the file.
The refill took 5.7 s on four shared cores, with no errors. The buyers were answered `HALTED` 13,366 times and then with the first buyer's name, and never won. Afterwards all million seats had their first buyer.
`tests/cache-refill.sh` does the same with 50,000 seats, using the commands that `status` prints.
