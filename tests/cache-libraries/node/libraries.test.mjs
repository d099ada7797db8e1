// node-redlock, rate-limiter-flexible, and node-redis's near cache.
import assert from "node:assert/strict";
import { after, test } from "node:test";

import Redis from "ioredis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";
import { BasicClientSideCache, createClient } from "redis";
import Redlock from "redlock";

import { servers, until } from "./servers.mjs";

const clients = servers.map((server) => new Redis(server));
after(() => clients.forEach((client) => client.disconnect()));

test("a lock on two seats keeps others out", async () => {
  const count = async (client) => {
    // The group is one Redis, so Redlock is given one client.
    const redlock = new Redlock([client], { retryCount: -1, retryDelay: 5, retryJitter: 5 });
    for (let n = 0; n < 20; n++) {
      const lock = await redlock.lock(["lock:A1", "lock:A2"], 60_000);
      const before = Number(await client.get("count"));
      await lock.extend(60_000);
      await client.set("count", before + 1);
      await lock.unlock();
    }
  };
  await Promise.all(clients.map(count));
  assert.deepEqual(await clients[0].mget("count", "lock:A1", "lock:A2"), ["60", null, null]);
});

test("a rate limiter admits its limit and no more", async () => {
  const tries = clients.flatMap((storeClient) => {
    const limiter = new RateLimiterRedis({ storeClient, points: 25, duration: 600 });
    return Array.from({ length: 20 }, () => limiter.consume("ann"));
  });
  const results = await Promise.allSettled(tries);
  assert.equal(results.filter((it) => it.status === "fulfilled").length, 25);
  assert.equal(results.filter((it) => it.reason instanceof RateLimiterRes).length, 35);
});

test("a transaction goes on after a command in it fails", async () => {
  const [set, [error], get] = await clients[1].multi().set("name", "ann").incr("name").get("name").exec();
  assert.deepEqual([set[1], get[1]], ["OK", "ann"]);
  assert.match(error.message, /not an integer/);
});

for (const socket of servers) {
  test(`a near cache on port ${socket.port} is told of a write, an expiry and a flush`, async (context) => {
    const cache = new BasicClientSideCache();
    const near = await createClient({ socket, RESP: 3, clientSideCache: cache }).connect();
    context.after(() => near.destroy());
    const [writer] = clients;
    const changes = [
      [() => writer.set("price", "60"), "60"],
      [() => writer.set("price", "70", "PX", 300), null],
      [() => writer.flushdb(), null],
    ];
    for (const [change, price] of changes) {
      await writer.set("price", "50");
      await until(async () => {
        const hits = cache.stats().hitCount;
        return (await near.get("price")) === "50" && cache.stats().hitCount > hits;
      });
      await change();
      await until(async () => (await near.get("price")) === price);
    }
  });
}
