# H243: a capture of over 3.5 s evicts the donor (open)

It is what [the one measure of lag](2027-01-09-h21-one-measure-of-lag.md) left. With captures of 5 s, `core/one-restart-evicts-donor-after-donor` had one restart cost a group of five three evictions. The view fell to two, which evicts nobody, and was whole after 22 s.

**Cause.** A capture that has not ended looks just like an application that has hung, and nothing becomes stable meanwhile.

**Why it stays.** Any longer allowance keeps a hung member in for over 5 s, which promise 5 forbids. To allow more only after one such eviction would end the cascade, but two hangs in a row would then break that promise. Neither was built. The allowance is six times `evict_after_ms`, between 3 and 30 s, so an application that needs more can have it.

**Test.** `known_issue_a_donor_keeps_its_place_however_long_its_capture_takes`.
