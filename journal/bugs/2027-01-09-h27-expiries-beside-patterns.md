# H27: many expiries beside pattern subscribers evicted each owner

**Found by** a model tester, on 0.2.0.

**How it showed.** 1,000 clients each had one keyspace pattern, and 100,000 other keys expired. The view changed 6 to 8 times, and nobody could buy for up to 13 s.

**Cause.** Every change was matched against every pattern in one go, at the owner and again at the subscribers' server.

**Fix.** Each side has one ration of time for the whole server. An owner that has used its own sends changes on unmatched. The subscribers' server passes news on in slices, and asks for no more meanwhile, so subscribers that want too much fall behind and are closed by the existing rule. That alone would have closed these 1,000, so patterns that begin with other plain text are now passed over in their sorted map.

**Test.** The script in `tests/bugs/stress`, which failed before the fix. `no_pattern_that_fits_is_passed_over`, `few_of_the_patterns_for_other_keys_are_looked_at` and `news_that_takes_many_turns_to_match_arrives_whole_and_in_order` cover the parts.

**Cost.** A server passes on at most about three million messages a second. Costly patterns can delay its other subscribers and its invalidations by up to 3 s, after which all of them are told of a loss.
