import { createElement } from "./elements.js";
import { createPlot } from "./plot.js";

const refreshMilliseconds = 2000;
const formatCount = (count) => count.toLocaleString("en");
const formatDigits = (value) => String(Number(value.toPrecision(3)));

function formatBytes(count) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${formatDigits(count / 1000 ** exponent)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatDigits(seconds / 3600)} h`;
}

function setChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function showState(className, text) {
  Object.assign(document.getElementById("state"), { className, textContent: text });
}

function describeRepair({ repair, degraded_segment_count: degradedCount }) {
  if (repair.paused) return "paused";
  if (repair.remaining_bytes > 0) {
    const estimate = repair.estimated_seconds > 0 ? `, about ${formatDuration(repair.estimated_seconds)}` : "";
    return `${formatBytes(repair.remaining_bytes)} left${estimate}`;
  }
  if (!repair.survey_complete) return "surveying";
  return degradedCount > 0 ? "waiting" : "idle";
}

function showFigures(report) {
  const fromCatalog = (value) => (report.catalog_error ? "unknown" : value);
  const figures = [
    ["Safety margin", fromCatalog(report.margin_unknown ? "unknown" : report.survivable_losses < 0 ? "unreadable" : `${report.survivable_losses} servers`), "more losses that the worst file survives"],
    ["Servers up", `${report.servers_up} of ${report.servers_total}`, `in ${report.groups.length} groups`],
    ["Degraded segments", fromCatalog(formatCount(report.degraded_segment_count)), `repair: ${fromCatalog(describeRepair(report))}`],
    ["Files", fromCatalog(formatCount(report.object_count)), fromCatalog(formatBytes(report.logical_bytes))],
    ["Stored", formatBytes(report.stored_bytes), `${formatBytes(report.free_bytes)} free of ${formatBytes(report.total_bytes)}`],
  ];
  setChildren("figures", figures.map(([title, value, detail]) => createElement("div", { class: "panel" },
    createElement("h3", {}, title), createElement("div", { class: "value" }, value), createElement("div", { class: "detail" }, detail))));
}

function createServer(server) {
  let className = "up";
  if (!server.up) className = "down";
  else if (server.full) className = "full";
  else if (server.catching_up) className = "rebuilding";
  const detail = server.up ? `${formatCount(server.share_count)} shares, ${formatBytes(server.free_bytes)} free` : server.error;
  return createElement("i", { class: `server ${className}${server.voting ? " voter" : ""}`, title: `${server.id}: ${detail}` });
}

function createGroup(group) {
  const state = group.state === "active" && group.placement_count === 0 ? "unused" : group.state;
  return createElement("div", { class: `group ${state}` },
    createElement("span", { title: `${state}, ${group.placement_count} placements` }, group.id),
    createElement("span", { class: "slots" }, ...group.servers.map(createServer)));
}

function showCluster({ report, findings, samples, error }) {
  if (error) showState("unavailable", `Out of date: ${error}`);
  else if (report.catalog_error) showState("unavailable", "No catalog quorum");
  else if (report.healthy) showState("healthy", "Healthy");
  else showState("degraded", "Degraded");
  setChildren("catalog", report.catalog_leader ? [`Catalog leader ${report.catalog_leader}`] : []);
  showFigures(report);
  const warnings = [...(findings ?? []).map((finding) => finding.problem), ...report.repair.stalls.map((stall) => `repair stalled: ${stall}`)];
  setChildren("findings", warnings.map((warning) => createElement("li", {}, warning)));
  setChildren("zones", Object.entries(Object.groupBy(report.groups, (group) => group.zone)).map(([zone, groups]) =>
    createElement("div", {}, createElement("h3", {}, `Zone ${zone}`), ...groups.map(createGroup))));
  setChildren("plots", [
    createPlot("Share read latency", samples, [["read_p99_ms", "p99"], ["read_p50_ms", "median"]], (value) => `${formatDigits(value)} ms`),
    createPlot("Repair traffic", samples, [["repair_rate", "all"], ["cross_group_rate", "across groups"]], (value) => `${formatBytes(value)}/s`),
    createPlot("Degraded segments", samples, [["degraded_segments", "now"]], formatCount),
  ]);
}

async function refreshPage() {
  try {
    const response = await fetch("state", { headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` } });
    if (response.ok) showCluster(await response.json());
    else showState("unavailable", await response.text());
  } catch (error) {
    showState("unavailable", `Out of date: ${error.message}`);
  }
  setTimeout(refreshPage, refreshMilliseconds);
}

// The token leaves the address bar, so that bookmarks and screenshots do not hold it.
if (location.hash) {
  sessionStorage.setItem("token", decodeURIComponent(location.hash.slice(1)));
  history.replaceState(null, "", location.pathname);
}
refreshPage();
