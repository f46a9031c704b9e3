// Sends three appends with ioredis, over a connection that carries only the first and its reply.
// Prints what each got. Usage: node cut.js PORT calls|pipeline|after
import { once } from "node:events";
import { connect, createServer } from "node:net";
import Redis from "ioredis";
import { v7 } from "uuid";

const [port, style] = process.argv.slice(2);
const ids = [v7(), v7(), v7()];
const [a, b, c] = ids.map((id, at) =>
  style === "after"
    ? ["ID", id, "AFTER", ids[at - 1] ?? "NONE", "INBOX.APPEND", style, `of ${id}`]
    : ["INBOX.APPEND", style, "m", "ID", id],
);
let wasCut = false;

const proxy = createServer((client) => {
  const gateway = connect(Number(port), "127.0.0.1");
  if (wasCut) return client.pipe(gateway).pipe(client);
  client.on("data", (bytes) => {
    if (wasCut) return;
    const end = `${a.at(-1)}\r\n`;
    wasCut = bytes.includes(end);
    gateway.write(wasCut ? bytes.subarray(0, bytes.indexOf(end) + end.length) : bytes);
  });
  gateway.on("data", (bytes) => (wasCut ? client.end(bytes) : client.write(bytes)));
}).listen(0, "127.0.0.1");
await once(proxy, "listening");

const redis = new Redis(proxy.address().port, "127.0.0.1");
await redis.ping();
const call = (command) => redis.call(...command).catch((error) => error.name);
const named = (results) => results.map(([error, reply]) => error?.name ?? reply);
const head =
  style !== "calls"
    ? redis.pipeline().call(...a).call(...b).exec().then(named)
    : Promise.all([call(a), call(b)]);
console.log((await Promise.all([head, call(c)])).flat().join(" "));
process.exit();
