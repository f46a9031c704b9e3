// Text from the cluster reaches the page only as text nodes, never as markup.

import { plot, SPAN_MS } from "./plot.js";

const REFRESH_MS = 2000;
const PLOTTED_METHODS = 4;
const byId = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en-US");
const megabytes = (bytes) => `${decimal(bytes < 1e7 ? bytes / 1e6 : Math.round(bytes / 1e6))} MB`;
const size = (bytes) => (bytes < 1e10 ? megabytes(bytes) : `${count(Math.round(bytes / 1e9))} GB`);
const decimal = (number) => number?.toLocaleString("en-US", { maximumFractionDigits: 1 }) ?? "unknown";
const timeLeft = (seconds) => (seconds < 0 ? "unknown" : `${count(seconds)} s`);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

// A node's id holds its machine in the low 24 bits and its loop above them.
function nodeName(id) {
  if (id < 0) return "none";
  return `node:${id & 0xffffff}${id >> 24 ? `.${id >> 24}` : ""}`;
}

function showTable(id, title, columns, rows, total = rows.length) {
  const section = byId(id);
  if (!section.firstChild) section.append(element("h2", ""), element("div", "rows"));
  const [heading, body] = section.children;
  const sample = total > rows.length ? ` ${count(rows.length)} of ${count(total)}` : "";
  heading.replaceChildren(title, element("small", "", sample));
  const line = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  const lines = rows.map((row) => line("td", Object.values(columns).map((cell) => cell(row))));
  body.replaceChildren(
    rows.length ? element("table", "", line("th", Object.keys(columns)), ...lines) : "None.",
  );
  section.hidden = false;
}

const PARTITION = {
  Partition: (each) => each.partition,
  Primary: (each) => nodeName(each.primary),
  Backups: (each) => each.backups.map(nodeName).join(", "),
  "Catching up": (each) => each.learners.map(nodeName).join(", "),
  Note: (each) => each.note,
};

const NODE = {
  Node: (each) => nodeName(each.node),
  State: (each) => each.state,
  Zone: (each) => each.zone,
  Rack: (each) => each.rack,
  Address: (each) => each.address,
  Replicas: (each) => count(each.replicas),
  Primaries: (each) => count(each.primaries),
  "Requests/s": (each) => count(each.requests_per_second),
  Used: (each) => (each.disk ? size(each.disk.used_bytes) : ""),
  Free: (each) => (each.disk ? size(each.disk.free_bytes) : ""),
  Sync: (each) => `${(each.sync_micros / 1000).toFixed(1)} ms`,
};

const COPY = {
  Partition: (each) => each.partition,
  To: (each) => nodeName(each.to),
  Progress: (each) =>
    Object.assign(element("progress", ""), { max: each.total_bytes || 1, value: each.received_bytes }),
  Size: (each) => megabytes(each.total_bytes),
  "Time left": (each) => timeLeft(each.seconds_left),
};

const MANAGER = (leader) => ({
  Manager: (each) => `manager:${each.id}`,
  Address: (each) => each.address,
  Role: (each) => (each.id === leader ? "leader" : each.voter ? "voter" : "catching up"),
  Reachable: (each) => (each.reachable ? "yes" : "no"),
});

const HOT = {
  Partition: (each) => each.partition,
  "Requests/s": (each) => count(each.requests_per_second),
};

const HOT_KEY = { Key: (each) => JSON.stringify(each.key), ...HOT };

const CONSUMERS = {
  Group: (each) => each.group,
  "Behind by (ms)": (each) => count(each.lag_millis),
  "Set aside": (each) => count(each.failed),
  "Expired unread": (each) => count(each.dropped),
};

const METHOD = {
  Method: (each) => each.method,
  Calls: (each) => count(each.calls),
  "p99 of the last minute (ms)": (each) => (each.recent_p99 === null ? "" : decimal(each.recent_p99)),
  "p99 of the hour (ms)": (each) => decimal(each.p99),
};

const LOAD = {
  Node: (each) => nodeName(each.node),
  Busy: (each) => `${each.busy_percent}%`,
  "Requests/s": (each) => count(each.requests_per_second),
  Primaries: (each) => count(each.primaries),
  "Longest commit (ms)": (each) => (each.waits.commits ? decimal(each.waits.longest_micros / 1000) : ""),
};

const LARGEST = { "Partition or stream": (each) => each.name, "One replica": (each) => size(each.bytes) };

function ageOf(millis) {
  const minutes = Math.max(0, Math.floor((Date.now() - millis) / 60_000));
  return minutes < 120 ? `${minutes} min ago` : `${count(Math.floor(minutes / 60))} h ago`;
}

const isMove = (event) => event.kind === "RECONFIGURED" && event.subject >= 0;

function subjectOf(event) {
  if (event.subject < 0) return "";
  if (event.kind === "MANAGER_ELECTED") return `manager:${event.subject}`;
  return event.kind === "PARTITION_FORCED" ? `partition ${event.subject}` : nodeName(event.subject);
}

const EVENT = {
  Time: (each) => new Date(each.wall_millis).toLocaleString(),
  Decision: (each) => each.kind.toLowerCase().replaceAll("_", " "),
  About: subjectOf,
  Reason: (each) => each.reason,
};

const stepOf = (failover, name) => failover.steps.find((each) => each.step === name);
const during = (name) => (failover) => {
  const span = stepOf(failover, name);
  return span ? [...new Set([span.first_millis, span.last_millis])].map(count).join(" to ") : "";
};

const FAILOVER = {
  Began: (each) => new Date(each.start_millis).toLocaleString(),
  Detected: during("DETECTED"),
  Verdict: during("VERDICT"),
  Decided: during("DECIDED"),
  Applied: during("APPLIED"),
  "First commits": during("FIRST_COMMIT"),
  "Backlog gone": (each) => (stepOf(each, "LATE_COMMIT") ? count(stepOf(each, "LATE_COMMIT").last_millis) : ""),
  Partitions: (each) => count(stepOf(each, "DECIDED")?.count ?? 0),
};

function showFigures(status, activity) {
  const figure = (name, value, className = "") =>
    element("div", className, element("dt", "", name), element("dd", "", value));
  const share = (name, part, whole, ifShort) =>
    figure(name, `${count(part)} / ${count(whole)}`, whole > 0 && part === whole ? "good" : ifShort);
  byId("figures").replaceChildren(
    share("Partitions serving", status.serving, status.partitions, "bad"),
    figure("Unavailable", count(status.unavailable), status.unavailable ? "bad" : "good"),
    figure("Under-replicated", count(status.under_replicated), status.under_replicated ? "warn" : "good"),
    share("Nodes up", status.nodes_up, status.nodes, "warn"),
    figure("Free on disks", size(status.disk.free_bytes), status.nearly_full ? "bad" : ""),
    figure("Requests/s", count(status.requests_per_second)),
    figure("Copies running, waiting", `${count(status.copies_running)}, ${count(status.copies_waiting)}`),
    figure("Repair time left", status.copies_running + status.copies_waiting ? timeLeft(status.repair_seconds) : "none"),
    figure("Last backup", !activity ? "unknown" : activity.backup_millis ? ageOf(activity.backup_millis) : "none"),
  );
}

const samples = [];

function showPlot(id, title, names, valueOf = (sample, name) => sample[name]) {
  const lines = names.map((name) => (sample) => valueOf(sample, name) ?? null);
  const legend = names.map((name, number) =>
    element("small", `series-${number}`, ` ${name} ${decimal(lines[number](samples.at(-1)))}`),
  );
  byId(id).replaceChildren(element("h2", "", title, ...legend), plot(title, samples, lines));
}

/** The dashboard's own process has these, also while no manager answers. */
async function showLastHour() {
  const fresh = await ask("samples", { after: samples.at(-1)?.millis ?? 0 });
  // Two refreshes may have asked at once.
  samples.push(...fresh.filter((sample) => sample.millis > (samples.at(-1)?.millis ?? 0)));
  const methods = await ask("methods");
  showTable("methods", "Calls in the last hour", METHOD, methods);
  if (!samples.length) return;
  while (samples[0].millis < samples.at(-1).millis - SPAN_MS) samples.shift();
  showPlot("rate", "Requests a second", ["rate"]);
  showPlot("latency", "Time to commit, in ms", ["mean", "longest"]);
  const mostCalled = methods.slice(0, PLOTTED_METHODS).map((each) => each.method);
  showPlot("p99", "p99 by method, in ms", mostCalled, (sample, name) =>
    Object.hasOwn(sample.p99, name) ? sample.p99[name] : null,
  );
  showPlot("busy", "Nodes' load, in %", ["median", "busiest"]);
}

// The links are changed in place, so that a refresh takes neither a click nor the focus away.
function showRacks(racks, chosen) {
  const zoned = racks.some((rack) => rack.zone !== 0);
  const links = byId("racks");
  while (links.children.length > racks.length) links.lastChild.remove();
  racks.forEach((rack, at) => {
    const link = links.children[at] ?? links.appendChild(element("a", "", element("b", ""), element("span", "")));
    link.href = rack.zone === 0 ? `#rack=${rack.rack}` : `#zone=${rack.zone}&rack=${rack.rack}`;
    link.className = rack.nodes_up === rack.nodes ? "good" : rack.nodes_up ? "warn" : "bad";
    link.ariaCurrent = String(rack.rack) === chosen.rack && String(rack.zone) === chosen.zone ? "true" : null;
    link.firstChild.textContent = (zoned ? `zone ${rack.zone}, ` : "") + `rack ${rack.rack}`;
    link.lastChild.textContent = `${rack.nodes_up}/${rack.nodes}`;
  });
}

function showStatus(status, activity, place) {
  byId("identity").textContent = `${status.replicas} replicas, led by manager:${status.leader}`;
  byId("warnings").replaceChildren(...status.warnings.map((text) => element("p", "banner warn", text)));
  showFigures(status, activity);
  showTable("loads", "Busiest nodes", LOAD, activity?.busiest_nodes ?? [], status.nodes_up);
  showTable("largest", "Largest partitions and streams", LARGEST, activity?.largest ?? []);
  showRacks(status.racks, place);
  showTable("unavailable", "Unavailable partitions", PARTITION, status.unavailable_partitions, status.unavailable);
  showTable("under-replicated", "Under-replicated partitions", PARTITION, status.under_replicated_partitions, status.under_replicated);
  showTable("troubled", "Nodes in trouble", NODE, status.troubled_nodes, status.nodes - status.nodes_up);
  showTable("copies", "Copies in progress", COPY, status.copies, status.copies_running);
  showTable("consumers", "Consumer groups", CONSUMERS, status.later_calls.groups);
  showTable("hot-keys", "Hot keys", HOT_KEY, status.hot_partitions.flatMap((each) => each.hot_keys));
  showTable("hot", "Hot partitions", HOT, status.hot_partitions);
  showTable("managers", "Managers", MANAGER(status.leader), status.managers);
}

async function ask(name, parameters = {}) {
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`);
  if (response.ok) return response.json();
  throw new Error(response.status === 503 ? (await response.json()).reason : await response.text());
}

async function refresh() {
  const chosen = new URLSearchParams(location.hash.slice(1));
  const [rack, key] = [chosen.get("rack"), chosen.get("key")];
  const place = { zone: chosen.get("zone") ?? "0", rack };
  let trouble = "";
  try {
    await showLastHour();
    showStatus(await ask("status"), await ask("activity"), place);
    showTable("failovers", "Recent failovers, in ms since a node was last heard", FAILOVER, await ask("failovers"));
    const { events } = await ask("history");
    showTable("moves", "Why primaries moved", { Time: EVENT.Time, Reason: EVENT.Reason }, events.filter(isMove));
    showTable("history", "Recent decisions", EVENT, events.filter((event) => !isMove(event)));
    if (rack === null) byId("nodes").hidden = true;
    else showTable("nodes", `Nodes of rack ${rack}`, NODE, (await ask("nodes", place)).nodes);
    if (key === null) byId("key").hidden = true;
    else showTable("key", `Key ${key}`, PARTITION, [await ask("key", { key })]);
  } catch (failure) {
    trouble = `Not up to date: ${failure.message}`;
  }
  Object.assign(byId("stale"), { textContent: trouble, hidden: !trouble });
  document.querySelector("main").className = trouble ? "stale" : "";
}

async function keepRefreshing() {
  if (!document.hidden || !byId("figures").firstChild) await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const chosen = new URLSearchParams(location.hash.slice(1));
  chosen.set("key", event.target.elements.key.value);
  location.hash = chosen;
});
addEventListener("hashchange", refresh);
keepRefreshing();
