# Five planted mistakes that were no longer caught

On 200f0c4c the mistakes 16, 133, 137, 139 and 155 were missed. No rule had gone. Each test had stopped reaching its rule, and still passed.

| mistake | why it was missed | now |
| --- | --- | --- |
| 16, no loss claimed by a founder that is behind | A founder that is one view behind is now replayed that view, so it takes two to lose anything. The first seed to do that is 7846, and 6,000 ran | a new story, with an application two views behind |
| 133, choosing a learner by how much it was fed | The new pacing made fewer chunks of the story's chatter. The learners tied at 6, and the tie went the right way | the story sends one more chunk |
| 137, not feeding chunks that became stable | The mistake acts at a donor's review, and a quiet donor no longer has one within the story's 10 ms | it waits 110 ms. With 50, only one donor had looked |
| 139, proposing on a bare majority of resumed members | No ballot begins until a quorum is in reach, which hid the later check | a new story silences the third member once the ballot has begun |
| 155, a promise left out of the file | not traced | the log shares that code, and durable seed 17 catches it |

A story that relies on how many chunks a sender makes can pass for the wrong reason. Only running its mistake shows that.

## `resumed`, in the outside check

Item 6 of [the review](2027-01-08-review-of-changed-tests-2.md): in a group in memory, a member that was killed no longer counts as resumed, unless the driver put an old disk back.
Its doctored case is restored. A stop with no `left` is failed by the judge `protocol`.
