// once.mjs LIBRARY STOP|KILL: set up as docs/cache.md says, it answers and counts once when the owner fails.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import { createSentinel } from "redis";

import { servers, until } from "./servers.mjs";

const [name, signal] = process.argv.slice(2);
const ignore = () => {};

async function ioredis() {
  const { default: Redis } = await import(name);
  const advised = { autoResendUnfulfilledCommands: false, commandTimeout: 2000, failoverDetector: true, sentinelCommandTimeout: 2000 };
  return new Redis({ name: "cache", sentinels: servers, ...advised }).on("error", ignore);
}

function nodeRedis() {
  const quiet = { socket: { socketTimeout: 2000 }, pingInterval: 500 };
  const advised = { maxCommandRediscovers: 0, nodeClientOptions: quiet, sentinelClientOptions: quiet };
  return createSentinel({ name: "cache", sentinelRootNodes: servers, ...advised }).on("error", ignore).connect();
}

const client = await (name === "node-redis" ? nodeRedis() : ioredis());
await client.set("once", "0");
execFileSync("tests/cache-libraries/fail-owner", [signal]);
const answer = await client.incr("once").catch(String);
let count;
await until(async () => (count = await client.get("once").catch(ignore)));
assert(count === "1" || (count === "0" && answer !== 1), count);
console.log(`${name} counted ${count} after ${signal}, and said ${answer}`);
process.exit();
