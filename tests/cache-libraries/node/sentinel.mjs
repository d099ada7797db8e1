// ioredis or node-redis finds the owner, and its successor once it has been killed.
import assert from "node:assert/strict";

import Redis from "ioredis";
import { createSentinel } from "redis";

import { servers, until } from "./servers.mjs";

const name = process.argv[2];
const ignore = () => {};
const client =
  name === "ioredis"
    ? new Redis({ name: "cache", sentinels: servers }).on("error", ignore)
    : await createSentinel({ name: "cache", sentinelRootNodes: servers }).on("error", ignore).connect();

// The process that the client is connected to, if that is the owner.
async function owner() {
  const info = await client.info().catch(() => "");
  return info.includes("owns=1") ? Number(/process_id:(\d+)/.exec(info)[1]) : null;
}

const first = await owner();
assert(first && (await client.set("sentinel", "ann")));
process.kill(first, "SIGKILL");
await until(async () => ![null, first].includes(await owner()));
assert.equal(await client.append("sentinel", "+bob"), "ann+bob".length);
console.log(`${name} followed the owner`);
process.exit();
