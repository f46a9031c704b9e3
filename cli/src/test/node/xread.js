// Follows a key with ioredis until it has so many events, which must be numbered from 1.
// Usage: node xread.js PORT KEY COUNT
import assert from "node:assert/strict";
import Redis from "ioredis";

const [port, key, count] = process.argv.slice(2);
const redis = new Redis(Number(port), "127.0.0.1", { maxRetriesPerRequest: null });
redis.on("error", () => {});

assert.equal(await redis.xread("BLOCK", 50, "STREAMS", "nobody", "$"), null);
console.log("following");
for (let cursor = "0", seen = 0; seen < Number(count); ) {
  const [[name, entries]] = await redis.xread("COUNT", 7, "BLOCK", 0, "STREAMS", key, cursor);
  assert.equal(name, key);
  assert.ok(entries.length <= 7);
  for (const [id, fields] of entries) {
    assert.deepEqual(fields.slice(0, 2), ["number", String(++seen)]);
    cursor = id;
  }
}
redis.disconnect();
