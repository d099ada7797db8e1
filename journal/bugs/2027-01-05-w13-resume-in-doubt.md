# W13: `RESUME` answered with an error, and had opened the group

**How it showed.** A server that could be heard but could not hear answered `TRYAGAIN` to `RESUME`, and a buyer was then served. An operator who took that for "still halted" might send the refill again over live sales.

**Cause.** `Shard::resume` said `TRYAGAIN` for every failure, including a broadcast that was in doubt and a question whose answer was lost.

**Fix.** It says `TRYAGAIN` only if the question was refused or never delivered, and otherwise `INDOUBT`, with the advice to repeat the `RESUME` and not the refill. A refusal for the wrong epoch now also has a server
outside the group refresh its route, which may be what is out of date. It costs nothing.

**Test.** `a_resume_that_may_yet_take_effect_is_answered_in_doubt` gets `TRYAGAIN` without the fix.

## Attempts to break it

An independent reviewer reran the review's script, which passed, and read `Shard::resume` and the owner's side of it. `TRYAGAIN` comes only of a question that was not delivered or a broadcast that was refused. No fault was found.
