# The release, tried as a new user would

| tried | at | result |
| --- | --- | --- |
| The README's commands, on a fresh clone | 885cc526 | They worked |
| Every command of the guide, with `tests/guide/run` | 885cc526 | Only Cargo's own lines differed, so the script now leaves those out |
| The Debian package, installed with `apt` | 885cc526 | The cache sold a seat |
| A program that depends on the library by a local git URL | 885cc526 | It ran |
| `cargo install` from a local git URL, and the guide with those programs | ff111ccd | They worked |
| `.ci/run` on a fresh machine of 32 cores, with nothing installed or built | 570ea18c | 79 lanes passed in 9 min 22 s |
| `./test` on two cores, already built, with no `../shared` | 570ea18c | 74 lanes passed in 56 min |

Nobody had listed the repository's root since 48e1b4a0, which committed 192 tiny files by mistake. No test noticed them. They are gone.
