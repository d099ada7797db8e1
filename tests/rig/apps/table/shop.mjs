import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createSentinel } from "redis";

const [name, ...hosts] = process.argv.slice(2), servers = hosts.map((host) => ({ host, port: 7000 }));
const NOTE = "redis.call('RPUSH', KEYS[1], ARGV[1]) return ARGV[1]", ignore = () => {};
let number = 0;

function ioredis() {
  const redis = new Redis({ name: "seats", sentinels: servers, ADVISED }).on("error", ignore);
  const own = (settings, made) => () => (made && made.status != "end" ? made : (made = redis.duplicate(settings).on("error", ignore)));
  const watching = own({ WATCHING }), blocking = own({ BLOCKING });
  redis.defineCommand("note", { numberOfKeys: 1, lua: NOTE });
  return {
    async watch() {
      const client = watching();
      await client.watch("count");
      const count = Number(await client.get("count")) + 1;
      await sleep(10);
      return (await client.multi().set("count", count).exec())?.[0][1] && count;
    },
    script: () => redis.note("notes", `${name}-${number++}`),
    pop: async () => (await blocking().blpop(`jobs:${name}`, 5))?.[1],
  };
}

async function nodeRedis() {
  const quiet = { socket: { socketTimeout: 2000 }, pingInterval: 500 };
  const advised = { maxCommandRediscovers: 0, nodeClientOptions: quiet, sentinelClientOptions: quiet };
  const connect = (more) => createSentinel({ name: "seats", sentinelRootNodes: servers, ...advised, ...more }).on("error", ignore).connect();
  const [redis, watching, blocking, near] = await Promise.all([{}, {}, {}, { RESP: 3, clientSideCache: {} }].map(connect));
  const digest = await redis.scriptLoad(NOTE);
  return {
    watch: () =>
      watching.use(async (client) => {
        await client.watch("count");
        const count = Number(await client.get("count")) + 1;
        await sleep(10);
        await client.multi().set("count", count).exec();
        return count;
      }),
    script: () => redis.evalSha(digest, { keys: ["notes"], arguments: [`${name}-${number++}`] }),
    pop: async () => (await blocking.blPop(`jobs:${name}`, 5))?.element,
    near: () => near.get("near"),
  };
}

Object.entries(name == "ioredis" ? ioredis() : await nodeRedis()).forEach(async ([kind, job]) => {
  for (; ; await sleep(100)) await job().then((got) => got && console.log(kind, got), (error) => console.error(kind, String(error)));
});
