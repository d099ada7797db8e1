# W10: a mistaken order was not caught once the two sides could talk

**How it showed.** After `force --gone a,b`, with a and b only cut off:

1. If b then crashed, a met the forced side, and its 40 confirmed sales were overwritten with no halt.
2. If the operator replaced a and b, they called every second and were turned away. Both sides sold, and `status` said ok.

And (3) `init` started a second primary although the first one's servers kept calling, with another authority's certificates.

**Cause.** A split was proved only by two epochs that both passed a barrier, and nothing remembered whom an order had called gone. Only callers that the file lacked were recorded.

**Fix.**

1. A view carries each order that called somebody gone, and those names until they are admitted (`forced.rs`). Later epochs inherit that from their participants. A server with a state from the other side of such an order is treated as one with the state of another identity:
   it never learns from the primary, it stops the group if it is on the roster, and the rules say "two histories". This holds in both directions, so a survivor of the forced side is safe too. Sides are told apart by which orders they carry, and not by the clock.
2. `status` calls the group `contested`, and exits with 3, while a server that was called gone is being turned away. Nothing that such a server says is acted on.
3. A caller that says that it is a viewsync server, and fails TLS or has another version, is recorded. In TLS 1.3 it gives up before it shows a certificate, so it says so with an ALPN name.
   All such callers share the name `unverified-caller`, which holds up only orders, and which `--absent` and `--gone` accept. Recording names or addresses would have let a stranger block `force` for good by changing them.

**Tests.** The stories in `false_orders.rs`; `a_caller_that_force_called_gone_is_trouble_although_no_file_has_it`; `a_server_with_another_authority_holds_up_an_order_until_it_is_excused` and `a_server_of_another_version_holds_up_an_order`.

[`spec/orders.pml`](../../spec/orders.pml) models the first fix, with several epochs running at once. After one false order, neither a server that it called gone nor the forced side overwrites the other, and true orders stop nothing.

**Cost.**

- Format: a view's `sole_survivor` flag became an optional record. A view with no `force` behind it is encoded as before, and one with a `force` behind it is not. Notes are unchanged. `/status` has `turned_away`.
- Availability: a server that was called gone while it was only paused or cut off now stops the group when it returns, even if it had confirmed nothing meanwhile. One server with a bad certificate, or a stranger who poses as one, makes orders need one more name.

**What is left.** The names are only in memory, for the last eight orders, and at most 128 for each. If every server of the forced side restarts they are forgotten, and that side then has no state of its own to lose.
The record knows a side only by the servers that were called gone. A server that no order named, and that then learns from the old side, is not protected once it is that side's last holder. The model also shows two false orders, each against the other's side, defeating the record.
Both lie outside the promises, which assume true orders, and in both the side that goes on has already said that data may have been lost.

## Tests that changed

`a_founder_that_slept_between_its_rounds_founds_nothing` calls a sleeper gone that has the only state. It expected the sleeper to be overwritten, which is this bug. It still demands that no epoch is founded, and now that all three servers stop.

## Attempts to break it

An independent reviewer reran the review's three reproductions, which no longer show the bug, and did not break the fix.

- **False splits.** Three new stories in `false_orders.rs` all held. They give twelve truthful orders in a row; crash the founder at 40 moments while the servers that were gone learn from it, with and without a sleeper; and discard each side in turn, and then recover again.
  By reading, a sleeper off the roster that outlasts a restart of the whole forced side is taken for another history, and holds up the next recovery until it is restarted. It stops no running group.
- **A stranger** posed as a server to three real servers, fifty times a second. `status` stayed well, and the group recovered from a crashed majority by itself. `status` then printed no `force` command, but said what to name, and `force --gone b,c,unverified-caller` worked.
  So a stranger can make an operator type the command, and cannot block it. That was left, since the caller may be a real server that is running the group. `force` no longer advises taking that name off the roster.
- **The changed test** still demands that the sleeper founds no epoch, and what it gave up is the overwriting that was the bug. It is as strict.
