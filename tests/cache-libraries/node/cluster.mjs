// ioredis or node-redis in cluster mode, for tests/cache-cluster/follow.py.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";

import Redis from "ioredis";
import { createCluster } from "redis";

const isIoredis = process.argv[2] === "ioredis";
const ignore = () => {};
const client = isIoredis
  ? new Redis.Cluster([{ host: "127.0.0.1", port: 7400 }]).on("error", ignore)
  : await createCluster({ rootNodes: [{ url: "redis://127.0.0.1:7400" }] }).on("error", ignore).connect();

const seats = Array.from({ length: 100 }, (_, n) => `seat:${n}`);
for await (const line of createInterface(process.stdin)) {
  try {
    await Promise.all(seats.map((seat) => client.set(seat, line)));
    for (const seat of seats) assert.equal(await client.get(seat), line);
    console.log("ok");
  } catch (error) {
    if (error instanceof assert.AssertionError) throw error;
    console.log(error.message);
  }
}
