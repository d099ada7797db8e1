# redis-py ran a transaction twice with its retries off

**How it showed.** A model tester found it. The owner hung during `EXEC`, and one `transaction()` charged twice.

**Cause.** redis-py calls a timeout a `WatchError`, and loops on that.

**Fix.** The server cannot cure it: the second run is a new transaction on a new connection, with values that it has read afresh. It sends the same bytes as a second, intended charge, and the first cannot be undone, since a new owner cannot know whether the old one answered it. The manual now gives a recipe with a receipt key, and tested settings for each library. The first run of go-redis failed: with the old advice it never left a hung owner, since it waits `ReadTimeout` for the hung sentinel within `DialTimeout`. The advice now sets both.

**Test.** `tests/cache-libraries.sh` runs every row against a hung and a killed owner. The bug's script passed on a sentence in the manual, and now runs the manual's recipe. Without the receipt, `once.py` counts twice.

**Cost.** A key for each transaction. A program that keeps the old pattern can still charge twice, as on Redis.

## No server can cure it

`tests/bugs/clients/a-repeated-transaction-looks-like-a-second-one` runs two programs against a healthy server. One charges once, and its connection breaks after the server has sent the answer. The other charges twice, on two connections. The server gets the same bytes on the same connections from both, so whatever stops the first also refuses a right program.

| Idea, tried on paper | Why not |
| --- | --- |
| A new owner refuses one `WATCH` of keys that its predecessor may not have confirmed. | Another buyer's `WATCH` uses that refusal up. |
| It refuses all of them for a time. | The client chooses its timeout, so no time is enough. Neither idea helps where no owner fails, as above. |
| Refuse `WATCH` to a client that calls itself redis-py. | That ends every right program too, the recipe included. |
