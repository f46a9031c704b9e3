// Appends through a gateway with the Node.js Redis client until standard input closes, and checks
// that every append applied once and in order. Usage: node failover.js PORT RESP_VERSION
import assert from "node:assert/strict";
import { createClient } from "redis";
import { v7 } from "uuid";

const [port, RESP] = process.argv.slice(2).map(Number);
const client = await createClient({ socket: { host: "127.0.0.1", port }, RESP }).connect();
const call = (...words) => client.sendCommand(words);
const users = Array.from({ length: 40 }, (_, i) => `node-${RESP}-${i}`);

await assert.rejects(call("INBOX.APPEND", users[0], "m"), /UUIDv7/);

const id = await call("NEWID");
const appendOnce = () => call("INBOX.APPEND", `once-${RESP}`, "héllo 😀", "ID", id, "AFTER", "NONE");
assert.equal(await appendOnce(), 1);

let running = true;
process.stdin.on("end", () => (running = false)).resume();
console.log("started");

let appended = 0;
while (running) {
  const wanted = [++appended, ++appended, ++appended];
  await Promise.all(
    users.map(async (user) => {
      const append = (n) => call("INBOX.APPEND", user, `m${n}`, "ID", v7(), "AFTER", "NONE");
      const ids = await Promise.all(wanted.map(append));
      assert.deepEqual(ids, wanted);
    }),
  );
}

assert.equal(await appendOnce(), 1);
const [message, ...others] = await call("INBOX.LIST", `once-${RESP}`, "5");
assert.deepEqual(others, []);
assert.deepEqual(
  RESP === 3 ? Object.entries(message).flat() : message,
  ["id", 1, "body", "héllo 😀", "read", 0],
);
await client.close();
console.log(`checked ${appended * users.length} appends`);
