// The nodes by zone and copy, and the requests that are running on them.

import { ask, bar, byId, bytes, count, element, several, span, table } from "./page.js";

const REQUESTS_SHOWN_MAX = 100;
const PATIENCE_MS = 8000;
/** A larger cluster gets a tile for each node, and a card only for the chosen one and the first few in trouble. */
const CARDS_MAX = 24;
const TROUBLED_CARDS_MAX = 4;
const SLOTS = 4096;

let chosenNode, answeredAt, outageSeenAt;
/** Ends what was asked with an earlier token. */
let asking = new AbortController();

export function forgetCluster() {
  asking.abort();
  asking = new AbortController();
  answeredAt = undefined;
  for (const id of ["cluster-problems", "cluster-summary", "zones", "requests"]) byId(id).replaceChildren();
}

export async function drawCluster() {
  const warn = (lines) => byId("cluster-problems").replaceChildren(...lines.map((it) => element("p", { className: "warning" }, it)));
  const forgotten = asking.signal;
  const signal = AbortSignal.any([forgotten, AbortSignal.timeout(PATIENCE_MS)]);
  // A node that is not ready says why in its refusal. That needs no token, and so comes even if none can be checked.
  const readiness = ask("ready", { signal }).catch((refusal) => refusal);
  try {
    const [response, { outage, missing_commits, detail }] = await Promise.all([ask("admin/cluster", { signal }), readiness]);
    const cluster = await response.json();
    answeredAt = new Date();
    const reasons = whyItCannotServe(cluster.nodes, outage ?? missing_commits);
    outageSeenAt = reasons.length ? (outageSeenAt ?? answeredAt) : undefined;
    const lines = reasons.map((reason) => `The cluster cannot serve, as seen from this node since ${outageSeenAt.toLocaleTimeString()}. ${reason}`);
    warn(lines.length || !detail ? lines : [`Not ready: ${detail}`]);
    // A button that is replaced between a press and its release gets no click.
    if (!byId("cluster").querySelector("button:active")) keepingFocus(() => draw(cluster));
    byId("cluster").classList.remove("stale");
  } catch (error) {
    if (forgotten.aborted) return;
    const { outage } = await readiness;
    if (outage) {
      forgetCluster();
      return warn([`This node is up, but cannot list the others. The commit log is down: ${outage}`]);
    }
    const age = answeredAt ? ` What follows is from ${answeredAt.toLocaleTimeString()}.` : "";
    warn([`${error.status ? error.message : "The node that serves this page has stopped answering. Try another's address. The page there cannot tell whether an update that you ran here was applied, so query before you repeat one."}${age}`]);
    byId("cluster").classList.add("stale");
  }
}

function keepingFocus(redraw) {
  const focused = document.activeElement?.id;
  redraw();
  if (focused && document.activeElement?.id !== focused) byId(focused)?.focus({ preventScroll: true });
}

function whyItCannotServe(nodes, outage) {
  const statuses = nodes.flatMap(({ report }) => report?.status ?? []);
  const isHeld = new Array(SLOTS).fill(false);
  for (const { shard, state } of statuses.flatMap((it) => it.replicas)) if (state === "current") isHeld.fill(true, shard.start, shard.end);
  const lacking = isHeld.filter((it) => !it).length;
  const noLeader = statuses.some((it) => it.leader) ? undefined : "no voter that answers is the leader";
  return [
    (outage ?? noLeader) && `The commit log is down: ${outage ?? noLeader}`,
    lacking && `No node that answers has a current replica of ${Math.ceil((100 * lacking) / SLOTS)}% of the data, so queries that need those fail.`,
  ].filter(Boolean);
}

const stateOf = ({ retiring, report }) => (report ? (retiring ? "retiring" : report.status.state) : "unreachable");

/** A node that has lost touch with the log calls itself unreachable too. */
const stateText = (node) => (node.report && stateOf(node) === "unreachable" ? "up, without a log" : stateOf(node));

function drawTiles(nodes, commit) {
  const hasProblem = (node) => node.report?.status.replicas.some((it) => it.problem);
  const tile = (node) => {
    const className = `tile ${hasProblem(node) ? "catching-up" : stateOf(node)}`;
    const onclick = () => ((chosenNode = node.id), drawCluster());
    return element("button", { id: `tile-${node.id}`, className, title: `Node ${node.id}: ${stateText(node)}`, onclick }, node.id);
  };
  const troubled = nodes.filter((node) => stateOf(node) !== "ready" || hasProblem(node));
  const carded = new Set([...nodes.filter((node) => node.id === chosenNode), ...troubled.slice(0, TROUBLED_CARDS_MAX)]);
  return [element("div", { className: "tiles" }, nodes.map(tile)), [...carded].map((node) => drawNode(node, commit))];
}

function draw({ cluster, shards, hubs, nodes }) {
  const reports = nodes.map((node) => node.report).filter(Boolean);
  const commit = Math.max(0, ...reports.map((report) => report.status.commit));
  const ready = reports.filter((report) => report.status.state === "ready").length;
  byId("cluster-summary").textContent =
    `${cluster}: ${ready} of ${nodes.length} nodes ready · ${several(shards, "shard")} · ${several(hubs, "hub")} · log position ${count(commit)}`;
  const drawCopies = (members) => {
    const copies = Object.entries(Object.groupBy(members, (node) => node.copy));
    const title = (number) => (copies.length > 1 ? [element("p", { className: "faint" }, `Copy ${number}`)] : []);
    const drawNodes = (some) => (nodes.length > CARDS_MAX ? drawTiles(some, commit) : some.map((it) => drawNode(it, commit)));
    return copies.map(([number, some]) => [title(number), drawNodes(some)]);
  };
  const zone = ([name, members]) =>
    element("section", { className: "zone" }, element("h2", {}, `Zone ${name}`), drawCopies(members));
  byId("zones").replaceChildren(...Object.entries(Object.groupBy(nodes, (node) => node.zone)).sort().map(zone));
  byId("requests").replaceChildren(drawRequests(nodes));
}

function drawNode({ id, voter, retiring, report }, commit) {
  const line = (...parts) => element("div", {}, parts);
  const part = report?.status.leader ? " leader" : voter ? " voter" : "";
  const state = stateOf({ retiring, report });
  const title = line(element("span", {}, element("b", {}, `Node ${id}`), span("faint", part)), span(`state ${state}`, stateText({ retiring, report })));
  if (!report) return element("div", { className: "node" }, title);
  const { replicas } = report.status;
  const lag = Math.max(0, ...replicas.map((replica) => commit - replica.applied));
  const disk = replicas.reduce((sum, replica) => sum + replica.disk_bytes, 0);
  const memory = report.resident_bytes ?? report.reserved_bytes;
  return element("div", { className: "node" },
    title,
    line(span("faint", `${several(replicas.length, "replica")}, ${bytes(disk)}`), span("faint", `${several(lag, "commit")} behind`)),
    line(span("faint", `memory ${bytes(memory)} of ${bytes(report.budget_bytes)}`), span("faint", several(report.tasks_running, "task"))),
    bar(memory, report.budget_bytes),
    replicas.filter((it) => it.problem).map((it) => line(span("problem", it.problem))));
}

function drawRequests(nodes) {
  const requests = nodes.flatMap(({ id, report }) => (report?.requests ?? []).map((request) => ({ ...request, node: id })));
  if (!requests.length) return element("p", { className: "faint" }, "Nothing.");
  const row = ({ id, node, client, seconds, text }) => {
    // It fails if the request has ended meanwhile, which is as good.
    const cancel = () => ask(`admin/nodes/${node}/requests/${id}`, { method: "DELETE" }).then(drawCluster, drawCluster);
    // By the second click of a double click, another request has moved under the pointer.
    const onclick = (event) => event.detail > 1 || cancel();
    return [`${seconds.toFixed(1)} s`, node, client, element("code", { title: id }, text), element("button", { id: `cancel-${id}`, onclick }, "Cancel")];
  };
  const oldest = requests.sort((a, b) => b.seconds - a.seconds).slice(0, REQUESTS_SHOWN_MAX);
  return table("", ["Time", "Node", "Client", "Text", ""], oldest.map(row));
}
