// Appends with ioredis at its defaults, and checks that each append applied once. For each line on
// standard input it waits until every writer has been answered again. Usage: node resend.js PORT
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";
import { v7 } from "uuid";

const redis = new Redis(Number(process.argv[2])).on("error", () => {});
await assert.rejects(redis.call("INBOX.APPEND", "ioredis0", "m"), /UUIDv7/);

let running = true;
const counts = Array(8).fill(0);
const writers = counts.map(async (_, user) => {
  while (running) {
    const id = await redis.call("INBOX.APPEND", `ioredis${user}`, "m", "ID", v7(), "AFTER", "NONE");
    assert.equal(id, ++counts[user]);
  }
});
for await (const line of createInterface({ input: process.stdin })) {
  const before = [...counts];
  while (counts.some((count, user) => count < before[user] + 2)) await setTimeout(10);
  console.log(line);
}
running = false;
await Promise.all(writers);
await redis.quit();
