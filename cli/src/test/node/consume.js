// Reads a new group with ioredis until it has so many entries, and prints them.
// Usage: node consume.js PORT COUNT
import assert from "node:assert/strict";
import Redis from "ioredis";

const [port, count] = process.argv.slice(2);
const redis = new Redis(Number(port), "127.0.0.1");
await redis.xgroup("CREATE", "feed", "node", "0", "MKSTREAM");
for (let seen = 0; seen < Number(count); ) {
  const [[name, entries]] = await redis.xreadgroup("GROUP", "node", "one", "COUNT", 7, "BLOCK", 0, "STREAMS", "feed", ">");
  assert.ok(name === "feed" && entries.length <= 7);
  entries.forEach(([id, fields]) => console.log(id, fields[1], fields[3]));
  assert.equal(await redis.xack("feed", "node", ...entries.map(([id]) => id)), entries.length);
  seen += entries.length;
}
assert.equal(await redis.xreadgroup("GROUP", "node", "one", "STREAMS", "feed", ">"), null);
redis.disconnect();
