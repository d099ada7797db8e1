# Import left out a hash whose fields no longer expire (P617)

**Found by** a model tester, on 73ef9f96. A hold in a hash was made a sale, and `import` still refused that hash as one whose fields expire.

**Cause.** Redis keeps the encoding with deadlines after the last is removed, and the reader went by the type alone.

**Fix.** Both such encodings are read, and refused only at a field that has a deadline.

**Tests.** `import-leaves-out-a-hash-whose-fields-do-not-expire` with each encoding, which needs Redis 7.4, and `a_hash_that_once_had_deadlines_is_read_unless_a_field_still_has_one`. The older test of bad payloads used a truncated one of this type for "unsupported", and now has a field with a deadline.
