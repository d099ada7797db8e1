#!/usr/bin/env python3
"""docs/cache.md: a request that cannot be served gets its error after 10 s, and an overloaded cache says BUSY.

A fleet says BUSY only once it has been slow for two seconds. What it let in before then used to wait for longer than 10 s.
Here 200 servers share four cores, and buyers ask any of them: 200 times a second, and for five seconds 2,000."""
import collections, random, select
from caches import *

SERVERS, RATE, BURST_RATE = 200, 200, 2000
BURST_FROM, BURST_LASTS, END = 5, 5, 30
PROMISED = 10.5

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
fleet = ROOT + "/fleet"
subprocess.run([BIN + "/viewsync-onsale", "fleet", "write", fleet, "--servers", str(SERVERS)], check=True)
for n in range(SERVERS):
    subprocess.Popen([BIN + "/viewsync-cache", "serve", "--name", f"s{n}"], cwd=fleet, stderr=subprocess.DEVNULL)
ports, token = [7100 + 3 * n for n in range(SERVERS)], open(fleet + "/client.token").read().strip()
until("the servers to start", lambda: all(Client(port)("AUTH", token) == "OK" for port in ports), seconds=60)
until("init", lambda: subprocess.run([BIN + "/viewsync", "init"], cwd=fleet, capture_output=True).returncode == 0, seconds=60)
clients = [Client(port) for port in ports]
assert all(it("AUTH", token) == "OK" for it in clients)
events = range(SERVERS // 4)
until("every group to serve", lambda: all(clients[0]("EXISTS", f"e{event}:0") == 0 for event in events), seconds=60)

random.seed(1)
unanswered = {it.socket: collections.deque() for it in clients}
sockets, popularity = list(unanswered), [1 / (event + 1) for event in events]
began, sent, longest = time.monotonic(), 0, 0
while (now := time.monotonic() - began) < END:
    due = int(now * RATE + min(max(now - BURST_FROM, 0), BURST_LASTS) * (BURST_RATE - RATE))
    for event in random.choices(events, popularity, k=due - sent):
        it, sent = random.choice(sockets), sent + 1
        it.sendall((f"SET e{event}:{sent} ann NX\r\n" if sent % 2 else f"EXISTS e{event}:{sent}\r\n").encode())
        unanswered[it].append(time.monotonic())
    # Each of these replies is one line.
    for it in select.select(sockets, [], [], 0)[0]:
        for _ in range(it.recv(1 << 16).count(b"\n")):
            longest = max(longest, time.monotonic() - unanswered[it].popleft())
    time.sleep(0.01)
longest = max([longest] + [time.monotonic() - times[0] for times in unanswered.values() if times])
print(f"the longest wait was {longest:.1f} s")
sys.exit(int(longest > PROMISED))
