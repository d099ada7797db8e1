# H24. A hung client was chosen as founder over a healthy one

**Found by** a model tester, on 0.2.0.

**How it showed.** Of four members, one client hung and two servers restarted. The hung one founded the epoch, and nobody could evict it.

**Cause.** Equal states were ranked by name.

**Fix.** A standing says whether the application has yet to acknowledge its events, which include the news of the minority. Among equal states, one that has caught up comes first. No timer is involved. A founder that a witness has already confirmed still comes before both, since a change would lose that witness's proof.

**Tests.** `a-hung-client-is-chosen-as-founder`, and `a_hung_application_does_not_found_beside_a_healthy_one_with_the_same_state`.

**Cost.** Servers can disagree about the founder for a moment, and try again. A client that hangs later, or has the only best state, still holds the group up.
