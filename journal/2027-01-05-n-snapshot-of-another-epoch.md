# A learner took a snapshot of another epoch, and the group later saw two histories

## How it showed

In storm 302661 of `learner_storms.rs`, a group that had lost its majority never formed anew. It said that there were two histories, which no order overrides. Nothing was lost.

## Cause

A learner's request was held up while its donor founded another epoch, and the donor then fed it from that one. The learner had recorded only which epochs came before the one that it had asked in.
So its new state was not known to follow the older states of two other survivors.

## Fix

A learner abandons its attempt if the feed starts in another epoch, and then asks again.

## Test

That storm is played in CI, and fails without the fix. There is no scripted story, so a change of timing could blunt it.

## Cost

One more attempt to learn, in that case alone.
