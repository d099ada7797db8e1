# The leads from the cache's testers

| Lead | What came of it |
| --- | --- |
| At `"committed"`, a successor confirms an inherited sale that no disk has | It did not show, on 0.2.0 or now: a member syncs an entry before it delivers it, and so before it confirms it. In a group of three, with the log's writes hung at all members or at any two, nobody took over from a paused owner and nobody was answered. With no disk hung, the successor answered and the sale survived. `recovery/a-takeover-confirms-a-sale-that-no-disk-has` keeps the first case. Larger groups and a lost disk were not tried. |
| A server whose file lacks a group | [W59](bugs/2027-01-09-w59-missed-reload.md) |
| `WAIT` speaks of the last group | [W61](bugs/2027-01-09-w61-wait.md) |
| A server restarts after `INDOUBT` | [W25](bugs/2027-01-09-w25-late-write-in-doubt.md) |
| A late `INDOUBT` write in a large durable group's restart | Not tried. |
