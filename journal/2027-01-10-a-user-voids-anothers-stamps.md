# A user voids another's stamps

A model tester read this in the code, and a script then showed it.

**How it showed.** A user with `write` on `cart:*` sent `VOIDSTAMPS`, alone, in a transaction or in a script. Every stamp was void, so anybody's `import` had to send its writes again, and could be kept from ending. Every loan ended too, so another user's pop was not put back.

**Cause.** The command was excused from the rule that one for every group needs every key, since a restricted user's `import` begins with it.

**Fix.** It carries the user's rules to the owner, like a listing. It ends only the loans of that user's keys, and voids only the stamps of keys that begin as one of its patterns does. To refuse it would have been simpler, but that user's own `import` would then not shut out an earlier one.

The other commands for servers and tools were tried by the same user: `KEYSTAMP`, `WATCHFROM`, `DUMPPAGE`, `XLOAD` and `XUNREAD` on another's key, and `PUTBACK`, `REFILL`, `RESUME` and `HALT`. All were refused already.

**Cost.** A user whose pattern begins with `*` still voids every stamp, and so does any user through a server of 0.4.0. A restricted user's `import` now needs format 8.

**Tests.** The script of this name, and `a_named_users_import_ends_only_the_loans_of_its_own_keys`.
