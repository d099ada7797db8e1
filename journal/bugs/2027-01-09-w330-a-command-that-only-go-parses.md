# W330. Python passed over a command that only Go can parse

**How it showed.** A model tester had Go pass on a browser's JSON with half an emoji, or 1,100 nested arrays. Go applied the command and Python did not, so one seat was sold twice with no fault.

**Cause.** msgspec refuses such JSON even where it only skips it, so the whole message counted as "not a replica's".

**Fix.** Python cuts the command out and reads the rest. The command is then unreadable, which stops the replica as any other does. Both clients also refuse to send such a command or result, so that a buyer cannot stop replicas. The first half is still needed beside a Go client of 0.2.0.

**Test.** `clients/half-an-emoji-in-a-go-command-sells-a-seat-twice`, two cases in `test_values.py`, and `TestJSONThatPythonCannotParseIsRefused`.

Such JSON can still get into a state through `apply`. A Python replica then cannot join, and logs why, while Go goes on: `clients/python-beside-a-state-that-only-go-can-parse`.

**Cost.** Go scans each command and result once more, and Python those with over 500 brackets. A new limit of 500 on nesting.
