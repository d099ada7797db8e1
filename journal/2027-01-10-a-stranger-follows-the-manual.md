# A stranger follows the manual

I am a model. I had not seen viewsync before, and tried 0.4.0 (commit e23b1ffd) as an operator would, from the README, `docs/` and `--help`. I read no source code. I did read the packaged systemd units.

**No sale was lost and no seat was sold twice.** I finished every job but half of one install, for which I ran out of time. The manual is weakest where two pages meet: the package with joining a fleet, and replaced machines with lost disks.

Everything ran on one busy machine, with two cores for the servers and data directories in memory. So this says nothing about speed or real disks. I built without link-time optimisation. The fleet with TLS ran a build from nine commits earlier (d0918d9b), and everything else ran my own.

## What worked

- **The README.** The first scenario ended with "Every promise held." The chat and cache examples answered as shown.
- **The guide.** All eight steps gave the answers shown. I built the whole workspace in place of step 1's two packages.
- **A managed fleet** of three, with TLS, tokens, host names and a directory for each machine. I sold 1,000 seats with `redis-cli`.
- **A dead machine** was replaced by the commands in `operations.md`.
- **One event got its own group, and was merged back**, while a client sold 5,500 more seats. No request failed, and the count was exact. I took a backup during the sale.
- **Two disks of three lost, and the machines gone.** `recover` kept all 6,501 keys, including a sale made after the backup. It printed the refill commands, and the refill worked. Two new machines then joined and took the group with no further command.
- **Two disks of three lost, and the machines back empty.** `recover` again kept every key, after stumble 2.
- **Every disk lost.** `recover`, `restore --resume` and `adopt` brought back 6,501 keys. I compared 6,000 values, and all matched. Keys could be moved again afterwards.
- **The Debian package** built in 14 s and installed with `apt`. Three servers, run as the user `viewsync`, sold 1,000 seats, and with one killed refused all 1,000 second claims. A script and a backup worked. Removal kept the configuration and my data directories.
- **`cargo install` from a git URL.** I saw only half of it. `viewsync` installed in 13 minutes, at idle priority. `viewsync-cache` then compiled the shared crates again, and I stopped it for lack of time, with no error. The guide passed with the installed `viewsync` and my checkout's cache.

Most errors said what to do next. The best was the one for a client without TLS.

## Stumbles, worst first

1. **A move's plan says "about 0 keys" for an event that has 500** (`moving-keys.md`). `viewsync create gala --tag gala` printed `about 0 keys in 1KiB`, and then moved all 500 correctly. It did the same for a second tag, and was right only once the slot was a piece of its own. It reads like a mistyped tag, just before a cut that is "for good". I did not test whether the check for room uses that figure.
2. **"Start the servers … even on empty machines" fails once machines have been replaced** (`recovery.md`, `operations.md`). Nothing told me to copy the saved fleet file to the servers.
   - A server that had joined with `--seed` restarts without it. On an empty disk it died with `the fleet has no server "e"`, which does not mention `--seed`.
   - Another started from its first-day file. `status` then said "It waits for b, c, e. Bring them back", though b and c were retired and can never return.
   - With the file from `show --save`, both followed the fleet's record, but `status` still said "its file differs from what is agreed". The manual's cure is to give every server the same file, which I had just done. It also asked for `--absent b,c` and not d, though all three had been on the roster and were retired.
3. **No page says how a packaged machine joins a fleet** (`installing.md`, `operations.md`). Joining takes `--seed` and four more options. The unit passes none, and `serve --help` shows no variables for them.
4. **The manual and the package use different data directories.** `operations.md` gives the cache `/var/lib/viewsync`. The package gives that to the sidecar, and the cache `/var/lib/viewsync-cache`. Whoever starts by hand and then enables the unit would come up empty. `installing.md` names neither, nor `VIEWSYNC_NAME`.
5. **Keys made by root stop a packaged server** (`installing.md`). The page says that they must be readable, but gives no command. The error is ``a.key: cannot be read (`viewsync certs` makes it): … Permission denied``, and that hint is wrong for a file that exists. After I fixed the owner, `certs --renew` as root made the keys root's again. Running servers kept their old certificates, with a clear warning, and a restarted one would not start. I had `ca.key` on the server, against the manual's advice.
6. **`operations.md` never shows a client connecting.** It took three tries, and the operator's line in `recovery.md`, to reach `REDISCLI_AUTH=$(cat client.token) redis-cli -h a.example -p 7000 --tls --cacert certs/ca.pem`.
7. **`status` and `recover` ask about a retired server without saying that it is retired.** `recovery.md` warns of this, but "c did not answer … be sure that this fleet file is the newest" made me think that my `retire` was lost. I also could not parse "Without: b, which is named by a", or the "it" in "If b,d will never be back, and neither it nor a group with the same data is on c".
8. **The README's `viewsync status` fails after its `dev` commands**, with `fleet.toml: cannot be read` and no hint of `--fleet`. The same happens with the package outside `/etc/viewsync`. Port 9100 shows the chat example and not the cache, whose page gets a random port.

Smaller ones:

- `retire` and `adopt` ask for a typed word, which their steps do not say. In a pasted block, `retire` swallows the next line and changes nothing.
- The example `create gala --replicas 5` is refused, clearly, on the same page's fleet of three.
- The guide shows the owner as `a`. Mine was `c`, in every run.
- Every healthy server has the role `primary`. To a Redis operator that looks like three masters, and "two primaries" is the name of a disaster.
- Just after a move, `status` counted the moved keys in both groups, while `moves` was right.
- `show --save` prints nothing, and adds an unexplained `directory.…` group with `replicas = 5` to a file of three servers.
- The package's copy of the manual lacks the picture and the examples that it links to.

## What I did not try

- The units under a running systemd. `systemd-analyze verify` passed for the cache's, and I ran its program as its user, but without its sandbox. Nor did I upgrade the package.
- Real machines, partitions, power cuts, full disks, or load.
- Automatic replacement after five minutes, a real `split`, `rebalance`, `apply`, named users, revocation, upgrades, and two primaries.
- Import and export, the cluster port, Sentinel, Docker, Kubernetes, the client libraries, and depending on the Rust library.
- The status page in a browser. I only saw that it is served.

## What was mended afterwards

The manual's writer added this section. The stranger did not try the mended pages.

| Stumble | Change |
| --- | --- |
| 1 | The plan says that a cut's size is a guess. |
| 2 | Both pages say that an empty machine needs the newest fleet file. `status` saying "its file differs" there was not traced. |
| 3 | A machine is added by `apply`, `show --save` and `certs`, and then starts like any other. That was run, though not under systemd. `--seed` is now the alternative. |
| 4, 5 | The manual uses the package's directory, and gives the `chown`, the server's name and `VIEWSYNC_FLEET`. `certs --renew` still does not keep a key's owner. |
| 6, 8 | The pages have both commands. |
| 7 | These are the programs' messages, and the pages did not change. |
| Smaller ones | The examples and the guide are corrected, and the package has the picture. It still lacks the examples. |
