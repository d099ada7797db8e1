# shellcheck shell=bash
# . tests/lib/cache.sh DIR   Defines start_caches: a group `cache` on ports 7000 to 7002, which ends with the script.
# DIR is made anew, for its files and logs. Use it in a private network.
cache_dir=$1
cache_pids=()
rm -rf "$cache_dir"
mkdir -p "$cache_dir"
{
  printf 'cluster = "test"\nauto_init = true\ngroups.cache.roster = ["s0", "s1", "s2"]\n'
  for n in 0 1 2; do echo "servers.s$n = { client = '127.0.0.1:700$n', address = '127.0.0.1:710$n' }"; done
} >"$cache_dir/fleet.toml"
trap 'status=$?; kill -KILL $(jobs -p) 2>/dev/null || true; [ $status = 0 ] || tail -n 15 "$cache_dir"/*.log' EXIT

# Starts those that are not running, and waits until all three serve.
start_caches() {
  for n in 0 1 2; do
    if ! kill -0 "${cache_pids[n]:-}" 2>/dev/null; then
      "${BIN:-target/release}/viewsync-cache" serve --fleet "$cache_dir/fleet.toml" --name "s$n" 2>>"$cache_dir/s$n.log" &
      cache_pids[n]=$!
    fi
  done
  for n in 0 1 2; do
    timeout 60 sh -c "until redis-cli -p 700$n INFO 2>&1 | grep -q 'state=serving.*members=3'; do sleep 0.1; done"
  done
}
