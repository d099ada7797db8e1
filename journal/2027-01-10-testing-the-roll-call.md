# Testing the roll call

A model tester found these in [the roll call](2027-01-10-the-roll-call.md). All are open, and each script is expected to fail.
