# A learner took a snapshot of another epoch, and the group later saw two histories

## How it showed

In storm 302661 of `learner_storms.rs`, a group that had lost its majority never formed anew. It said that there were two histories, which no order overrides. Nothing was lost.

## Cause

A learner's request was held up while its donor founded another epoch, and the donor then fed it from that one. The learner had recorded only which epochs came before the one that it had asked in.
So its new state was not known to follow the older states of two other survivors.

## Fix

A learner abandons its attempt if the feed starts in another epoch, and then asks again.

## Test

`a_request_to_learn_that_outlasts_its_epoch_does_not_make_two_histories` and that storm are played in CI, and both fail without the fix.

## Cost

One more attempt to learn, in that case alone.

## Attempts to break it

An independent reviewer wrote the story, and saw it and the storm fail with the fix undone. The rest was only read, and no fault was found. The learner is stranded before any `Reset` is queued, so it keeps its state.
A feed cannot change its epoch later, since a donor's feeds end with its stay, and a learner follows only a decision that ends its own view.
