# P330. The checkout example could not buy in a full cache

**How it showed.** A model tester filled a cache with holds. None of 100 held baskets could be bought, although the changelog said so.

**Cause.** `buy` adds two fields to the order.

**Fix.** `hold` writes two fields of the same size, which `buy` and `release` delete.

**Test.** `clients/checkout-cannot-buy-in-a-full-cache`, which showed it before.

**Cost.** A hold that lapses keeps those fields for its order's day.
