# A shorter manual, divided by how often a page is needed

## The problem

`docs/` had grown from 32,490 words in 0.3.0 to 42,470 (`wc -w`), because each feature and each cure added its sentence to a page. The operator's page had 6,045 words. It began with a fleet that copies files, and replacing a dead machine took three pages.

## Options

| Option | Verdict |
| --- | --- |
| Move pages out of `docs/`, into the crates | No. It meets the count, and helps no reader. Only the keys of the lab's report moved, to the page that already had the rest of them. |
| Shorten every page by a quarter | No. The promises and the known issues are what a user relies on, and nearly every clause there is a limit. They keep their length. |
| Divide by occasion, and leave constants to the code | Chosen. The operator's pages went from 7,025 words to about 5,250, with everyday work in 474. The protocol went from 5,768 to about 3,400. Its thresholds for loss, datagrams and batching were already beside their rules. |

Tables whose cells were paragraphs became lists. Since `wc` counts each `|`, that is a small part of the fall.

## What running the pages found

The steps were typed on a managed fleet of three with TLS and tokens: replacing a machine, losing two of three, a false `--gone`, and losing every disk.

- **No page could recover a managed fleet that had lost every disk.** `show --save` puts the directory's own group in the fleet file. With that, `status` advises `adopt`, and `adopt` refuses until the group is out of every file. The manual now says to take it out first. It would be better if the commands ignored it.
- `recover` drains the servers that it takes for gone. After a false `--gone`, the group stayed on one server beside two healthy ones, and the page did not say to `undrain` them.
- A retired server must still be named with `--absent`, if the group was ever on it.
- Three comments cited figures that the page on performance no longer has.

## Repeated code

A search for runs of six alike lines found 261 pairs in 1,434 files, of which 43 are the same to the letter. The largest are mostly tests. None of these was changed:

- The three models in `spec/restarts/src/{directory,lives,moves}/mod.rs` each repeat the function that runs a search.
- `configuration.rs` and `view.rs` repeat long lists of derives, which is harmless.
- `viewsync-owners/src/ownership.rs` repeats the variants of the library's `Event`, since it cannot import them.
- `tls/short_chains.rs` forwards the same methods for its two verifiers.

Imports run one way, but for the engine's circle of commands and scripts.

## What is left

The scripts that use an independent auditor look for it at a fixed path outside the repository, and skip it if it is absent.
