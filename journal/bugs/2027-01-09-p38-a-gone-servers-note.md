# P38. A gone server's note stopped the group that took over its keys

**Found by** a model tester.

**Cause.** Any note of a rival stopped a restart. [An earlier cure](2027-01-09-w100-more-ways-round-a-fence.md) ignored the notes of absent servers, and so hid a later rival.

**Fix.** The server that has the note looks at the successor. An epoch that it sees running passes, for as long as the note's epoch and the saved state's view stay the same. The rival cannot run there again without changing one. See [the rule](../2027-01-09-one-rule-for-consent.md).

**Tests.** `a-gone-servers-note-stops-its-successor`, and the guard `an-old-absence-hides-a-later-rival` in both cases.

**Cost.** None. A server that returns only during the outage still holds the successor up, until its files of the rival are deleted. That is the expected failure `a-gone-server-that-returns-in-an-outage-stops-its-successor`.
