# W606: `show --save` let `recover` start a second primary

Found by a model tester of the operator's tools, on 73ef9f96.

**How it showed.** In an outage, `show --save` replaced a file of version 30 with a returned copy of version 4, which lacked three servers. A true `recover --gone` was then not refused, and 100 seats were sold on both sides.

**Cause.** It saved whichever copy answered, and never compared it with the file.

**Fix.** A record that is behind the file replaces nothing. Short of a quorum, nor does one that lacks an edit made by hand: an item that differs, and that the record has not changed since the file's version. With no version, any difference counts. [The design](2027-01-10-one-way-to-learn-the-record.md) has the options.

**Cost.** In an outage, a file with no version often cannot be saved over. `show` still prints the copy.

**Tests.** `show-save-lets-recover-start-a-second-primary`, and the three cases of `a-stale-copy-overrules-a-file-edited-by-hand`.
