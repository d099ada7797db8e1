# The tagged codec is minicbor

**The problem.** Everything was encoded with postcard, which has no tags, so one new field changed a format. A saved state is read by the next build, so stored types now need tagged fields, and control messages will too.

minicbor was chosen on the shape of the types, and measured afterwards. This is a model of a view of 40 members with its cut ([the program](2027-01-08-tagged-codec.rs); release build, best of five runs of 20,000, on a busy machine).

| codec | bytes | encode, µs | decode, µs | why, or why not |
| --- | --- | --- | --- | --- |
| postcard | 903 | 1.4 | 3.0 | It has no tags. |
| **minicbor** | 967 | 2.9 | 4.1 | It derives on the types that we have, enums with data included. Fields have numbers, unknown ones are skipped, and a missing `Option` is `None`. |
| prost | 1,044 | 1.5 | 5.3 | It needs protobuf's types: a nested message is an `Option`, and an enum is an integer or a `oneof`. So nearly every protocol type would need a twin and two conversions. |
| rmp-serde, with names | 1,947 | 3.1 | 6.0 | It needs no new derives. But it is twice the size, and renaming a Rust field would silently change the format. |

Speed decides nothing here: minicbor encodes at half the rate of prost, which is 1.4 µs for each view.
The price is two sets of derives on types that also appear in JSON, and a rule to keep: a field's number is never reused, and a new field is optional.

Notes and the two `known-*.json` lists stay JSON, since operators and outside checks read them. A note's checksum was compared with the note *encoded again*,
so any new field would have made every note illegible. It is now compared with the bytes that were read. A note of 0.1.0 is kept in `crates/viewsync/tests/samples`.
