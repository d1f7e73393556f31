import { createChart } from "./chart.js";
import { createElement, createTable, formatBytes, formatDollars, formatNumber, formatTime } from "./elements.js";

const refreshMilliseconds = 1000, requestTimeoutMilliseconds = 10_000, hotRangeCount = 10;
// Every compute node takes part in a report of the activity.
const activityRefreshMilliseconds = 5000;
// Partitions of an idle cluster stay cold, because the color scale ends at this load or above.
const minHottestLoad = 0.1;

const charts = [
  { title: "Requests/s", series: [["run", "request_rate"], ["refused", "refusal_rate"], ["errors", "error_rate"], ["slow", "slow_count"]] },
  { title: "Latency at the proxies, ms", series: [["p50", "p50_ms"], ["p99", "p99_ms"]], hasGaps: true },
  { title: "Compute nodes", series: [["", "node_count"]] },
  { title: "Offered load, cores", series: [["", "load"]] },
  { title: "Storage requests per second", series: [["", "storage_rate"]] },
  { title: "Storage requests, $ per hour", series: [["", "dollars_per_hour"]] },
];

// Keeps the old content while the user selects text in it, or reads a value of a chart.
function setContent(id, ...children) {
  const element = document.getElementById(id), selection = getSelection();
  const isPointedAt = matchMedia("(hover: hover)").matches && element.querySelector("rect:hover");
  if (!isPointedAt && (selection.isCollapsed || !element.contains(selection.anchorNode))) element.replaceChildren(...children);
}

function formatStatement(statement) {
  if (!statement) return "(no statement)";
  return statement.role ? `${statement.role}, PID ${statement.pid}: ${statement.text}` : `PID ${statement.pid}: holds an advisory lock`;
}

const sumField = (items, field) => items.reduce((sum, item) => sum + (item[field] ?? 0), 0);
const sortByLoad = (items) => items.toSorted((a, b) => b.load - a.load);
const formatTables = (partition) => partition.tables?.join(", ") || "(none)";
const formatRange = (partition) => `${partition.start} to ${partition.end}`;
const formatHottestKey = (partition) => (partition.hottest_key ? `${partition.hottest_key} (${Math.round(100 * partition.hottest_share)}%)` : "");

function renderSummary({ nodes, counters, ...status }) {
  const countNodes = (role) => nodes.filter((node) => node.role === role).length;
  const scaling = status.pinned_node_count ? `pinned to ${status.pinned_node_count}` : `${status.min_nodes} to ${status.max_nodes}`;
  const commitCount = counters.single_node_commits + counters.multi_node_commits;
  setContent("summary", [
    `compute nodes: ${countNodes("compute")} (${scaling})`, `proxies: ${countNodes("proxy")}`, `controllers: ${countNodes("controller")}`,
    `partitions: ${formatNumber(status.partition_count)}`,
    ...["moves", "splits", "merges", "seals"].map((name) => `${name}: ${formatNumber(counters[name])}`),
    `commits: ${formatNumber(commitCount)} (${formatNumber((100 * counters.multi_node_commits) / Math.max(commitCount, 1))}% on several nodes)`,
  ].join(" · "));
}

function createCell(heat, title = "", isBusy = false) {
  const cell = createElement("span", { class: isBusy ? "cell busy" : "cell", title });
  cell.style.setProperty("--heat", `${100 * Math.sqrt(heat)}%`);
  return cell;
}

function renderOwners(nodes, partitions) {
  const hottestLoad = partitions.reduce((load, partition) => Math.max(load, partition.load), minHottestLoad);
  const byOwner = Map.groupBy(partitions, (partition) => partition.owner);
  const createCells = (node) => createElement("div", { class: "cells" }, (byOwner.get(node.id) ?? []).map((partition) => createCell(
    partition.load / hottestLoad,
    `${formatTables(partition)}\n${formatRange(partition)}\n${formatNumber(partition.load)} cores, ${formatBytes(partition.size_bytes)}`,
    partition.busy,
  )));
  setContent("owners", createTable([
    ["Node", "", (node) => node.id],
    ["State", "", (node) => node.state],
    ["Cores", "number", (node) => formatNumber(node.load ?? 0)],
    ["Requests/s", "number", (node) => formatNumber(node.request_rate ?? 0)],
    ["Memory", "number", (node) => formatBytes(node.memory_bytes)],
    ["Partitions", "number", (node) => formatNumber(byOwner.get(node.id)?.length ?? 0)],
    ["Load by partition", "", createCells],
  ], nodes.filter((node) => node.role === "compute")));
  setContent("legend", createCell(0), "idle", createCell(1), `${formatNumber(hottestLoad)} cores`, createCell(0, "", true), "changing");
}

function renderLoadByTable(partitions) {
  setContent("ranges", createTable([
    ["Tables", "wrap", formatTables],
    ["Keys", "wrap", formatRange],
    ["Hottest row", "wrap", formatHottestKey],
    ["Node", "number", (partition) => partition.owner],
    ["Cores", "number", (partition) => formatNumber(partition.load)],
  ], sortByLoad(partitions.filter((partition) => partition.load >= 0.001)).slice(0, hotRangeCount)));
  const groups = Array.from(Map.groupBy(partitions, formatTables), ([tables, members]) => (
    { tables, count: members.length, load: sumField(members, "load"), bytes: sumField(members, "size_bytes") }));
  setContent("tables", createTable([
    ["Tables that share partitions", "wrap", (group) => group.tables],
    ["Partitions", "number", (group) => formatNumber(group.count)],
    ["Data", "number", (group) => formatBytes(group.bytes)],
    ["Cores", "number", (group) => formatNumber(group.load)],
  ], sortByLoad(groups)));
}

function renderStorage(storage) {
  const total = Object.fromEntries(["rate", "dollars_per_hour", "count", "dollars"].map((field) => [field, sumField(storage, field)]));
  setContent("storage", createTable([
    ["Request", "", (usage) => usage.operation ?? "all"],
    ["Per second", "number", (usage) => formatNumber(usage.rate)],
    ["Cost per hour", "number", (usage) => formatDollars(usage.dollars_per_hour)],
    ["Total", "number", (usage) => formatNumber(usage.count)],
    ["Total cost", "number", (usage) => formatDollars(usage.dollars)],
  ], [...storage, total]));
}

function renderHealth({ health, events, storage_ms }, nodes) {
  document.getElementById("health").className = health.state;
  setContent("health", createElement("strong", {}, [`The cluster is ${health.state}`]), ...(health.causes ?? []).map((cause) => createElement("span", {}, [cause])));
  setContent("events", createTable([["Time", "", (event) => formatTime(event.time)], ["Event", "wrap", (event) => event.text]], events.toReversed()));
  setContent("storage-state", [
    storage_ms ? `A read takes ${formatNumber(storage_ms)} ms` : "Unreachable",
    ...(nodes ?? []).filter((node) => node.role === "storage").map((node) => `${node.id}: ${node.state}`),
  ].join(" · "));
}

function renderActivity({ lock_waits, slow_statements, silent_nodes }) {
  const createWarnings = () => (silent_nodes ? [createElement("p", { class: "warning" }, [`No response from nodes ${silent_nodes.join(", ")}`])] : []);
  const noRows = silent_nodes ? null : [];
  setContent("waits", ...createWarnings(), createTable([
    ["Since", "", ({ waiter }) => (waiter ? formatTime(waiter.started_at) : "")],
    ["Waiter", "wrap", ({ waiter }) => formatStatement(waiter)],
    ["Blocker", "wrap", ({ blocker }) => formatStatement(blocker)],
    ["To end it", "wrap", ({ blocker }) => (blocker ? `SELECT pg_terminate_backend(${blocker.pid})` : "")],
  ], lock_waits ?? noRows));
  setContent("slow", ...createWarnings(), createTable([
    ["Start", "", (statement) => formatTime(statement.started_at)],
    ["ms", "number", (statement) => formatNumber(statement.duration_ms)],
    ["Statement", "wrap", formatStatement],
    ["Node", "number", (statement) => statement.node],
    ["Causes", "wrap", (statement) => statement.causes],
    ["Error", "", (statement) => statement.sqlstate],
  ], slow_statements ?? noRows));
}

function renderOverview({ status, partitions, history, storage, hot_keys, slow_requests, unix_ms, ...overview }) {
  renderHealth(overview, status.nodes);
  setContent("charts", ...charts.map((chart) => createChart(chart, history, unix_ms)));
  setContent("decisions", createTable([
    ["Time", "", (decision) => formatTime(decision.time)],
    ["Action", "wrap", (decision) => decision.action],
    ["Reason", "wrap", (decision) => decision.reason],
  ], (status.decisions ?? []).toReversed()));
  if (!partitions) {
    for (const id of ["keys", "causes", "owners", "ranges", "tables", "storage"]) setContent(id, createTable([], null));
    for (const id of ["summary", "legend"]) setContent(id);
    return;
  }
  setContent("causes", createTable([
    ["At", "", (row) => row.name],
    ["Seconds", "number", (row) => formatNumber(row.seconds)],
    ["Share", "number", (row) => `${Math.round(100 * row.share)}%`],
    ["Causes", "wrap", (row) => row.causes],
  ], slow_requests ?? []));
  setContent("keys", createTable([
    ["Key", "wrap", (key) => key.name],
    ["Share of transactions", "number", (key) => `${formatNumber(100 * key.share)}%`],
    ["Partitions", "number", (key) => formatNumber(key.partition_count)],
  ], hot_keys));
  renderSummary(status);
  renderOwners(status.nodes, partitions);
  renderLoadByTable(partitions);
  renderStorage(storage);
}

const errors = new Map();

async function refreshReport(path, render) {
  try {
    const url = new URL(path, location.origin + location.pathname); // fetch refuses a URL with a password
    const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    render(await response.json());
    errors.delete(path);
  } catch (error) {
    errors.set(path, `Not updating: ${error.message}`);
  }
  setContent("error", ...Array.from(errors.values()).slice(0, 1));
  document.body.classList.toggle("stale", errors.size > 0);
}

async function pollReport(path, render, intervalMilliseconds) {
  for (let isFirst = true; ; isFirst = false) {
    if (isFirst || !document.hidden) await refreshReport(path, render);
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

await Promise.all([pollReport("v1/overview", renderOverview, refreshMilliseconds), pollReport("v1/activity", renderActivity, activityRefreshMilliseconds)]);
