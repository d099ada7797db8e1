// BullMQ runs every job, though the owner is killed while its workers wait and work.
// `node jobs.mjs member` connects to a server that stays, and `node jobs.mjs sentinel` to the owner.
import assert from "node:assert/strict";

import { Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";

import { servers, until } from "./servers.mjs";

const mode = process.argv[2];
const infos = await Promise.all(servers.map((server) => new Redis(server).on("error", () => {}).info()));
const ownerAt = infos.findIndex((info) => info.includes("owns=1"));
const owner = Number(/process_id:(\d+)/.exec(infos[ownerAt])[1]);
const connection = mode === "sentinel" ? { name: "cache", sentinels: servers } : servers[(ownerAt + 1) % 3];

const runs = new Map();
async function work({ data }) {
  runs.set(data, (runs.get(data) ?? 0) + 1);
  if (data === 50) process.kill(owner, "SIGKILL");
  return 2 * data;
}

const errors = [];
const noteError = (error) => errors.push(error.message);
const queue = new Queue(mode, { connection }).on("error", noteError);
const results = new Set();
const events = new QueueEvents(mode, { connection, lastEventId: "0" }).on("error", noteError);
events.on("completed", ({ returnvalue }) => results.add(returnvalue));
// A job whose reply dies with the connection comes back as stalled.
const stalling = mode === "sentinel" ? { lockDuration: 2000, stalledInterval: 1000, maxStalledCount: 10 } : {};
for (const _ of [1, 2]) new Worker(mode, work, { connection, concurrency: 4, ...stalling }).on("error", noteError);

for (let job = 0; job < 200; job++) await queue.add("double", job, { jobId: `job-${job}`, delay: job % 10 ? 0 : 50 });
await until(() => results.size === 200);
assert.deepEqual(await queue.getJobCounts("completed", "failed"), { completed: 200, failed: 0 });
if (mode === "member") assert.deepEqual([errors, [...runs.values()].filter((count) => count > 1)], [[], []]);
console.log(`BullMQ ran 200 jobs through a failover, as a client of a ${mode}`);
process.exit();
