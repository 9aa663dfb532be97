// The nodes by zone and copy, and the requests that are running on them.

import { ask, bar, byId, bytes, count, element, several, span, table } from "./page.js";

const REQUESTS_SHOWN_MAX = 100;

export async function drawCluster() {
  try {
    draw(await (await ask("admin/cluster")).json());
  } catch (error) {
    byId("cluster-summary").replaceChildren(span("problem", error.message));
  }
}

function draw({ cluster, shards, hubs, nodes }) {
  const reports = nodes.map((node) => node.report).filter(Boolean);
  const commit = Math.max(0, ...reports.map((report) => report.status.commit));
  const ready = reports.filter((report) => report.status.state === "ready").length;
  byId("cluster-summary").textContent =
    `${cluster}: ${ready} of ${nodes.length} nodes ready · ${several(shards, "shard")} · ${several(hubs, "hub")} · commit ${count(commit)}`;
  const drawCopies = (members) => {
    const copies = Object.entries(Object.groupBy(members, (node) => node.copy));
    const title = (number) => (copies.length > 1 ? [element("p", { className: "faint" }, `Copy ${number}`)] : []);
    return copies.flatMap(([number, nodes]) => [...title(number), ...nodes.map((it) => drawNode(it, commit))]);
  };
  const zone = ([name, members]) =>
    element("section", { className: "zone" }, element("h2", {}, `Zone ${name}`), drawCopies(members));
  byId("zones").replaceChildren(...Object.entries(Object.groupBy(nodes, (node) => node.zone)).sort().map(zone));
  byId("requests").replaceChildren(drawRequests(nodes));
}

function drawNode({ id, voter, retiring, report }, commit) {
  const line = (...parts) => element("div", {}, parts);
  const part = report?.status.leader ? " leader" : voter ? " voter" : "";
  const state = report ? (retiring ? "retiring" : report.status.state) : "unreachable";
  const title = line(element("span", {}, element("b", {}, `Node ${id}`), span("faint", part)), span(`state ${state}`, state));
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
    const onclick = () => ask(`admin/nodes/${node}/requests/${id}`, { method: "DELETE" }).then(drawCluster, drawCluster);
    return [`${seconds.toFixed(1)} s`, node, client, element("code", { title: id }, text), element("button", { onclick }, "Cancel")];
  };
  const oldest = requests.sort((a, b) => b.seconds - a.seconds).slice(0, REQUESTS_SHOWN_MAX);
  return table("", ["Time", "Node", "Client", "Text", ""], oldest.map(row));
}
