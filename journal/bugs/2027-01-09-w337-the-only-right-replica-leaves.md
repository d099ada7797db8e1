# W337. The only right replica leaves with a confirmed command (open)

**How it showed.** A model tester mixed local errors in `apply` with kills, closes and pauses. In 45 of 53 halts a confirmed sale was missing, also where the right replica had only closed or paused. No loss was silent.

**Cause.** A replica acknowledges a command at which it failed, so the command is stable with one right copy. When that member comes back it takes the view's state.

**Left to try.** `close` could wait until no member is in doubt, which covers only clean stops. In a durable group the others could replay their logs by themselves, as the manual asks the operator to have them do, and give no snapshot meanwhile.

**Test.** `clients/the-only-right-replica-leaves-with-a-sale`.
