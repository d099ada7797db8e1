# A server that rejoined a halted group was ready for a moment

**How it showed.** An independent tester of the clients polled `/readyz` 8,000 times a second while a member of a halted group was restarted ten times, and got 200 six to eight times. No request was served wrongly.

**Cause.** A server counts as in the primary once the library has installed the view, and the cache reported the halt only when it had handled that view.

**Fix.** A joiner reports the halt as soon as its snapshot tells of it (`stay.rs`). `viewsync status` judges a group by the members of its view alone, so that changes no verdict.

**Test.** `a_joiner_reports_a_halt_before_it_is_in_a_view` fails without the fix.

**Cost.** None.

**Who tried to break it.** An independent tester polled 278,000 times, and found nothing new.

**What stays.** A founder learns of the loss from the view itself, so it keeps that moment. This is the known issue `a_founder_reports_a_halt_before_it_is_in_a_view`.
To close it, readiness would have to wait for the application's word on each new epoch, which the library has no way to ask for.
