# Made-up names in a peer's answers took memory without limit

**How it showed.** By reading the cache's lookups, and then in the tests below. Any admitted server that is asked where a key is can name thousands of servers, with addresses of any length, and a group that nobody has heard of.

**Cause.** Three tables kept whatever they were told: the introduced addresses (until a reload), the reason for each failed dial, and the cache's directory of groups, each with its tasks and settings. A lookup can be made every second.

**Fix.** A server keeps at most 4,096 introduced addresses of at most 300 bytes, and as many problems. A cache takes at most 512 groups beyond the number in its file from lookups.

**Tests.** `made_up_addresses_take_bounded_memory_and_displace_no_earlier_one`, `made_up_names_take_bounded_memory_and_hide_no_real_problem` and `made_up_groups_take_bounded_memory`. Each fails without its limit.

**Cost.** Once a peer that lies has filled a table, that server finds no further server or group that its file lacks, until its file has them.

## Attempts to break it

An independent reviewer only read this. A correct fleet reaches neither limit. The addresses are only those that a server's file lacks, and each reload forgets them. Groups that a process has had in earlier files do count towards the 512,
but only until it restarts, and the limit never applies to a group that is in its file or that it is a member of. One answer from a peer that lies can fill the addresses until the next reload, which is the cost above. It displaces no address from a file.

**A second reviewer broke it with real processes.** One answer that named 36,000 servers took only 10 MiB. But the lookup searched its whole queue again for each name, so the server stayed busy for the 8 s of the test, and answered `PING` up to 0.28 s late.
A lookup now takes 256 names from an answer, which is the most that a correct server gives, so it costs nothing. `a_lookup_follows_no_more_referrals_than_a_correct_server_could_give` and `tests/security/made-up-servers.py` show it.
The server is now busy for 1.2 s of the 8, against 7.7 s before, and 0.2 s with no made-up names. The script as first written failed with the fix too, and was changed: it sent its large answer to every question, which measured only decoding,
and it allowed a tenth of the time, a limit that had been set on a starved machine. It was made to answer only lookups so, and to allow a quarter.

**A third reviewer rejected that change.** The script as first written kept the server busy for 3.5 s of the 8, and still did when the decoder was made to stop after 256 names. A profile showed the real cause: each made-up server fails at once, so a lookup called all 256 in a moment,
and every turn of the links then walked over all that had lately been called. A lookup now leaves 25 ms between calls to servers that its file lacks. The script is back as first written, with its limit of a tenth, and the server is busy for 0.5 s.
The Rust test now holds the pause too, and fails without it. The cost is that a lookup takes up to 25 ms longer for each dead server that it is referred to and that its file lacks.
