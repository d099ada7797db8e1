# A script stopped half way, at a table keyed by time

**Found by** a model tester of the core, who compared scripts with Redis 8.8.

**How it showed.** `cjson.encode({[1800000000123] = 'sold'})` raised "excessively sparse array", after the script had taken a seat. Redis writes an object.

**Cause.** Any positive whole number counted as an index.

**Fix.** An index is below 2^31. Redis 8.8 was seen to refuse 2,147,483,647 as sparse, and to write 2,147,483,648 as an object's key. `cmsgpack` shares the code, and already wrote such a table as a map.

**Cost.** None.

**Test.** `tests/bugs/answers/a-script-stops-half-way-at-a-table-keyed-by-time`.
