// The three servers of the group, which are also its sentinels.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

export const servers = [7000, 7001, 7002].map((port) => ({ host: "127.0.0.1", port }));

export async function until(test) {
  const deadline = performance.now() + 20_000;
  while (!(await test())) {
    assert(performance.now() < deadline, "it did not happen in time");
    await sleep(20);
  }
}
