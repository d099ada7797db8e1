#!/usr/bin/env bash
# A real cache opens the data directories and backups of every release. Users have such files, so never make a released
# sample anew. Unpacking makes each file a copy, which those of 0.3.0 can tell: they have their states, and no votes.
# needs: iproute2 redis-tools strace util-linux
# minutes: 1.5
set -euo pipefail
[ "${1:-}" = inside ] || exec tests/lib/private-network "$0" inside
. tests/upgrade/fleet.sh target/stored-formats/0.1.0
cache=$bin/viewsync-cache

extract() { tar --extract --file "$root/tests/upgrade/samples/$1.tar.gz" "${@:2}"; }
unpack() {
  echo "$1: $2"
  new_fleet target/stored-formats/fleet
  extract "$1"
}
is_whole() {
  counts_as_unchanged
  has_keys "$@"
  stop a b c d
}
is_refused() {
  before=$(fingerprint "$2")
  refuses "$1" "$cache" serve --name "$2" --data-dir "$2"
  [ "$(fingerprint "$2")" = "$before" ]
}

extract 0.1.0
upgrade_cache_of_first_release

unpack format-6 "0.2.0's files are refused, and resume by themselves once they are migrated"
is_refused 'format = 7' a
before=$(fingerprint a b c d)
refuses '--original|--copy' "$cache" migrate --name a --data-dir a
refuses 'is that of server b' "$cache" migrate --name a --data-dir b --original
refuses 'check the path' "$bin/viewsync" migrate --name a --data-dir nowhere --original
refuses 'in use by another process' "$cache" migrate --name a --data-dir a --original 3>>a/logged.log-0
[[ $(fingerprint a b c d) == "$before" && ! -e nowhere ]]
"$bin/viewsync" migrate --name a --data-dir a --original >last.txt
[ "$(cat last.txt)" = "$(printf '%s: migrated, with its state\n' logged saved)" ]
migrate --original
before=$(fingerprint a b c d)
migrate --copy
[ "$(fingerprint a b c d)" = "$before" ]
start "$cache"
is_whole {logged,saved}:{early,late}
start "$cache"
eventually "$bin/viewsync" status
use_format 8
eventually has_format 8
stop a b c d

echo "format-6: a copy that is put back later is refused, and then has no vote"
rm -r a b c d
extract format-6 a b c d
is_refused 'viewsync migrate' b
migrate --copy
start "$cache"
accept_loss 2
is_whole {logged,saved}:{early,late}

unpack format-6 "a migration is killed at each of its renames, and repeated"
for it in a b c; do
  for ((nth = 1; nth < 20; nth++)); do
    { strace -f -o /dev/null -e inject="rename,renameat,renameat2:signal=KILL:when=$nth" \
      "$cache" migrate --name $it --data-dir $it --original && break; } >last.txt 2>&1
    is_refused 'viewsync migrate' $it
  done
  ((nth > 2 && nth < 20))
done
start "$cache"
is_whole {logged,saved}:{early,late}

unpack format-6 "another cluster's directory is refused, before its migration and after"
sed -i 's/^cluster = .*/cluster = "staging"/' fleet.toml
migrate --original c
extract format-6 fleet.toml
is_refused 'from the cluster staging' c
is_refused 'viewsync migrate' b

unpack format-6 "a survivor recovers a group that is not durable, beside the migrated notes of two that crashed"
migrate --original
start "$cache"
eventually grep 'installed a view group=saved .* size=3' a.log
crash b c
rm -r b c
extract format-6 {b,c}/{owner,saved.note}
migrate --original "b c"
start "$cache" "b c"
eventually has_primary saved
stop a b c d

unpack 0.2.0-crashed "logs resume by themselves after a crash"
migrate --original
start "$cache"
accept_loss 1
is_whole logged:{early,late}

unpack 0.2.0-crashed "a last write that is damaged on every disk is reported as a possible loss"
for it in a b c; do
  python3 -c 'import sys
log = bytearray(open(sys.argv[1], "rb").read())
log[len(log.rstrip(b"\0")) - 1] ^= 1
open(sys.argv[1], "wb").write(log)' $it/logged.log-0
done
migrate --original
[ "$(grep -c '^logged: .* no vote' migrated.txt)" = 3 ]
start "$cache"
accept_loss 2
is_whole logged:early

unpack 0.3.0-format-6 "0.3.0's files in format 6 are refused until they are migrated"
is_refused 'format = 7' a
migrate --original
start "$cache"
accept_loss 2
is_whole {logged,saved}:{early,late}

unpack format-6 "a server that left a group under 0.2.0 needs no migration, once 0.3.0 has run there"
cp a/saved.note left.note
cp left.note d/saved.note
is_refused 'viewsync migrate' d
rm -r d
extract 0.3.0-format-6 d
cp left.note d/saved.note
start "$cache" d
eventually client 7004 PING
stop d

for sample in format-7 0.3.0-stopped 0.3.0-crashed 0.4.0-crashed; do
  unpack $sample "it opens as it is"
  start "$cache"
  accept_loss 2
  [[ $sample == *-crashed ]] || has_keys saved:{early,late}
  is_whole logged:{early,late}
done

for sample in format-8-managed 0.4.0-stopped; do
  unpack $sample "its record has a group and moves that its file lacks, and each key is where it had moved to"
  start "$cache"
  eventually offers_force 3
  refuses 'Not every group is serving' "$bin/viewsync" recover --yes
  eventually halts 3
  while read -r _ group epoch; do eventually resumes "$group" "$epoch"; done <halts.txt
  eventually "$bin/viewsync" status
  [ "$("$bin/viewsync" moves | awk '/"logged:"/ { print $1, $5, $6 }' | xargs)" = "logged 4096-12287 7 moved 0-4095 2 moved 12288-16383 7" ]
  has_keys {logged,saved}:{early,late}
  has_stream logged:early
  has_stream logged:late
  stop a b c d
done

for sample in 0.2.0-crashed 0.3.0-format-6 0.3.0-stopped format-8-managed 0.4.0-stopped; do
  unpack $sample "its backup fills a new fleet"
  rm -r a b c d
  start "$cache"
  eventually all_answer
  "$cache" restore --resume sample.backup >last.txt 2>&1
  is_whole {logged,saved}:{early,late}
done
