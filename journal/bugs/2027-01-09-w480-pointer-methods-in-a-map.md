# W480. A Go snapshot dropped a map's values whose JSON methods need a pointer

**How it showed.** A model tester kept a type with private fields in a map, with `MarshalJSON` on its pointer. After one clean restart, that replica sold a sold seat.

**Cause.** `encoding/json` cannot take the address of a map's value, so it wrote `{}`. The check of types looked at the pointer's methods, and the check of snapshots trusts private fields.

**Fix.** In such a place a type must be one that JSON carries without those methods, or `Join` refuses it.

**Test.** `clients/go-map-of-a-type-with-pointer-json-methods-sells-a-seat-twice`, which showed it before, and a case in `TestTypesThatASnapshotWouldChangeAreRefused`.

**Cost.** Such a program must keep pointers in that map.
