// Sends three appends with ioredis, over a connection that carries only the first and its reply.
// Prints what each got, then which reached the gateway, then what a repeat of the second gets.
// Usage: node cut.js PORT calls|pipeline|after|two, of which the last never makes the second.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import Redis from "ioredis";
import { v7 } from "uuid";

const [port, style] = process.argv.slice(2);
const user = style + process.pid;
const ids = [v7(), v7(), v7()];
const [a, b, c] = ids.map((id, at) =>
  style === "after"
    ? ["ID", id, "AFTER", ids[at - 1] ?? "NONE", "INBOX.APPEND", user, `of ${id}`]
    : ["INBOX.APPEND", user, "m", "ID", id],
);
let wasCut = false;
let reached = "";

const proxy = createServer((client) => {
  const gateway = connect(Number(port), "127.0.0.1");
  if (wasCut) return client.on("data", (bytes) => (reached += bytes)).pipe(gateway).pipe(client);
  client.on("data", (bytes) => {
    if (wasCut) return;
    const end = `${a.at(-1)}\r\n`;
    wasCut = bytes.includes(end);
    const passed = wasCut ? bytes.subarray(0, bytes.indexOf(end) + end.length) : bytes;
    reached += passed;
    gateway.write(passed);
  });
  gateway.on("data", (bytes) => (wasCut ? client.end(bytes) : client.write(bytes)));
}).listen(0, "127.0.0.1");
await once(proxy, "listening");

const redis = new Redis(proxy.address().port, "127.0.0.1");
await redis.ping();
const call = (command) => redis.call(...command).catch((error) => error.name);
const named = (results) => results.map(([error, reply]) => error?.name ?? reply);
const head =
  style === "pipeline" || style === "after"
    ? redis.pipeline().call(...a).call(...b).exec().then(named)
    : Promise.all((style === "two" ? [a] : [a, b]).map(call));
console.log((await Promise.all([head, call(c)])).flat().join(" "));
console.log(reached.match(/[0-9a-f-]{36}/g).map((id) => "abc"[ids.indexOf(id)]).join(" "));
console.log(await redis.call(...b).catch((error) => error.message.slice(0, 12)));
process.exit();
