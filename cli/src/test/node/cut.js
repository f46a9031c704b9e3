// Sends three appends with ioredis, over a connection that carries only the first and its reply.
// Prints what each got, and then what repeats of the last two get.
// Usage: node cut.js PORT calls|pipeline|unstated, of which the last leaves AFTER out.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import Redis from "ioredis";
import { v7 } from "uuid";

const [port, style] = process.argv.slice(2);
const user = style + process.pid;
const ids = [v7(), v7(), v7()];
const after = (at) => (style === "unstated" ? [] : ["AFTER", ids[at - 1] ?? "NONE"]);
const [a, b, c] = ids.map((id, at) => ["ID", id, ...after(at), "INBOX.APPEND", user, `of ${id}`]);
let wasCut = false;

const proxy = createServer((client) => {
  const gateway = connect(Number(port), "127.0.0.1");
  if (wasCut) return client.pipe(gateway).pipe(client);
  client.on("data", (bytes) => {
    if (wasCut) return;
    const end = `${a.at(-1)}\r\n`;
    wasCut = bytes.includes(end);
    const passed = wasCut ? bytes.subarray(0, bytes.indexOf(end) + end.length) : bytes;
    gateway.write(passed);
  });
  gateway.on("data", (bytes) => (wasCut ? client.end(bytes) : client.write(bytes)));
}).listen(0, "127.0.0.1");
await once(proxy, "listening");

const redis = new Redis(proxy.address().port, "127.0.0.1");
await redis.ping();
const nameOf = (error) => (error.name === "ReplyError" ? error.message.split(" ")[0] : error.name);
const call = (command) => redis.call(...command).catch(nameOf);
const named = (results) => results.map(([error, reply]) => (error ? nameOf(error) : reply));
const head =
  style === "pipeline"
    ? redis.pipeline().call(...a).call(...b).exec().then(named)
    : Promise.all([a, b].map(call));
console.log((await Promise.all([head, call(c)])).flat().join(" "));
console.log((await Promise.all([b, c].map(call))).join(" "));
process.exit();
