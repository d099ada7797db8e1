# P24: a client in a crash loop changed the view 16 times a second

A model tester found it.

**Cause.** A member whose application has gone leaves by an ordinary view change, and a leave lengthened no probation.

**Fix.** Such a member tells the others in its health report, and they count its leave as they do a crash. To count every leave was rejected, since rolling restarts would slow down.

**Tests.** `an_application_that_keeps_crashing_is_readmitted_ever_later`, and the script.

**Cost.** A client that closes without `LEAVE` waits twice as long to rejoin each time, up to 12.8 s, and each time is forgiven after 10 s. A donor that runs 0.2.0 does not count it.

`core/a-donor-of-0.2.0-damps-no-crashing-client` shows that.
