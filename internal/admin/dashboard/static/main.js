import { createElement, setChildren } from "./elements.js";
import { formatBytes, formatCount, formatDigits, formatDuration, formatQuantity } from "./format.js";
import { createPlot } from "./plot.js";
import { createDetails, createZones, findServer } from "./servers.js";

const refreshMilliseconds = 2000;
const requestTimeoutMilliseconds = 5000;
// A report is due every 2 s, and takes longer while servers do not answer.
const maxAgeMilliseconds = 12_000;

// latest is the last document from the dashboard, and receivedAt its time on both of the browser's clocks.
let latest, receivedAt, requestError, selectedID, refreshTimer;
// isSearchPending is set while the text of the search field has found nothing.
let isSearchPending = false;

// getAge uses the wall clock too, because the monotonic one stops while a laptop sleeps.
function getAge() {
  return latest.age_ms + Math.max(performance.now() - receivedAt.monotonic, Date.now() - receivedAt.wall);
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

function describeRenewal({ renewal }) {
  if (!renewal.running) return "";
  return `; renewal: ${renewal.stalled ? "stalled, " : ""}${formatQuantity(renewal.due_segment_count, "segment")} left`;
}

// describeSpares gives no count of free spares while the state of one is unknown.
function describeSpares({ spares }, isStale) {
  if (!spares) return "";
  const countSpares = (state) => spares.filter((spare) => spare.state === state).length;
  if (isStale || countSpares("unknown") > 0) return ", with an unknown number of free spares";
  const others = ["serving", "standby", "down"].filter((state) => countSpares(state) > 0).map((state) => `, ${countSpares(state)} ${state}`);
  return `, with ${countSpares("free")} of ${formatQuantity(spares.length, "spare")} free${others.join("")}`;
}

function describeMargin(report) {
  if (report.margin_unknown) return "unknown";
  return report.survivable_losses < 0 ? "unreadable" : formatQuantity(report.survivable_losses, "server");
}

function showFigures(report, isStale) {
  const fromServers = (value) => (isStale ? "unknown" : value);
  const fromCatalog = (value) => (isStale || report.catalog_error ? "unknown" : value);
  const unknownCount = report.groups.flatMap((group) => group.servers).filter((server) => server.unreachable_from_here).length;
  const fromAllServers = (value) => (isStale || unknownCount > 0 ? "unknown" : value);
  const upCount = `${unknownCount > 0 ? "at least " : ""}${report.servers_up} of ${report.servers_total}`;
  const spares = describeSpares(report, isStale);
  const figures = [
    ["Safety margin", fromCatalog(describeMargin(report)), "further losses that every file survives"],
    ["Servers up", fromServers(upCount), unknownCount > 0 ? `${unknownCount} unknown` : `in ${formatQuantity(report.groups.length, "group")}${spares}`],
    ["Degraded segments", fromCatalog(fromAllServers(formatCount(report.degraded_segment_count))), `repair: ${fromCatalog(describeRepair(report) + describeRenewal(report))}`],
    ["Files", fromCatalog(formatCount(report.object_count)), fromCatalog(formatBytes(report.logical_bytes))],
    ["Stored", fromAllServers(formatBytes(report.stored_bytes)), fromAllServers(`${formatBytes(report.free_bytes)} free of ${formatBytes(report.total_bytes)}`)],
  ];
  setChildren("figures", figures.map(([title, value, detail]) => createElement("div", { class: "panel" },
    createElement("h3", {}, title), createElement("div", { class: "value" }, value), createElement("div", { class: "detail" }, detail))));
}

function describeVerdict({ level, cause }) {
  const text = level === "degraded" ? `${level}: ${cause}` : cause || level;
  return text[0].toUpperCase() + text.slice(1);
}

function showState(level, text) {
  document.getElementById("state").className = level;
  setChildren("state", [text]);
}

// showPage runs after every change and once a second, so that old data turns stale without any answer.
function showPage() {
  if (!latest) return showState(requestError ? "critical" : "", requestError ?? "Loading");
  const { report, verdict, findings, samples } = latest;
  if (!report) return showState("critical", describeVerdict({ level: "critical", cause: requestError ?? latest.error }));
  const staleCause = requestError ?? latest.error ?? (getAge() > maxAgeMilliseconds ? "the dashboard has no newer report" : undefined);
  const isStale = staleCause !== undefined;
  document.body.classList.toggle("stale", isStale);
  if (staleCause) showState("critical", `Out of date: ${staleCause}`);
  else showState(verdict.level, describeVerdict(verdict));
  setChildren("age", [`Updated ${formatDuration(Math.round(getAge() / 1000))} ago`]);
  setChildren("catalog", report.catalog_leader && !staleCause ? [`Catalog leader ${report.catalog_leader}`] : []);
  showFigures(report, isStale);
  const staleFinding = { problem: "the cluster's state is unknown", action: "check that coset dashboard runs, and run coset doctor" };
  setChildren("findings", (staleCause ? [staleFinding] : findings).map(({ problem, action }) =>
    createElement("li", {}, problem, createElement("div", { class: "detail" }, `Next step: ${action}`))));
  setChildren("zones", createZones(report, selectedID, isStale));
  setChildren("details", createDetails(latest, selectedID, isStale));
  setChildren("plots", [
    ["Share read latency", [["read_p99_ms", "p99"], ["read_p50_ms", "median"]], (value) => `${formatDigits(value)} ms`],
    ["Repair traffic", [["repair_rate", "all"], ["cross_group_rate", "across groups"]], (value) => `${formatBytes(value)}/s`],
    ["Degraded segments", [["degraded_segments", "now"]], formatCount],
  ].map(([title, series, formatValue]) => createPlot(title, samples, series, formatValue, isStale)));
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  // An answer may have waited in a suspended process or a network, so its age counts from the request.
  const requestedAt = { monotonic: performance.now(), wall: Date.now() };
  try {
    const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` };
    const response = await fetch("state", { headers, signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (response.ok) [latest, receivedAt, requestError] = [await response.json(), requestedAt, undefined];
    else requestError = (await response.text()).trim() || `the dashboard answered with status ${response.status}`;
  } catch (error) {
    requestError = `the dashboard does not answer (${error.message})`;
  }
  if (isSearchPending) runSearch();
  showPage();
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, refreshMilliseconds);
}

// takeToken removes the token from the address bar, so that bookmarks and screenshots do not hold it.
function takeToken() {
  if (location.hash) {
    // Unlike decodeURIComponent, this accepts a stray percent sign.
    sessionStorage.setItem("token", new URLSearchParams(`token=${location.hash.slice(1).replace(/[+&]/g, encodeURIComponent)}`).get("token"));
    history.replaceState(null, "", location.pathname);
  }
  refreshPage();
}

// selectServer closes the details if id is undefined.
function selectServer(id, searchMessage = "") {
  [selectedID, isSearchPending] = [id, !id && searchMessage !== ""];
  setChildren("search-result", [searchMessage]);
  showPage();
}

function runSearch() {
  const text = document.getElementById("search").value;
  const id = latest?.report ? findServer(latest, text) : undefined;
  const failure = latest?.report ? "No server, spare or group has this name or address." : "Waiting for the first report.";
  selectServer(id, id || !text.trim() ? "" : failure);
  document.querySelector(`[data-server="${id}"]`)?.scrollIntoView({ block: "nearest" });
}

function closeDetails() {
  // The focus would otherwise be lost with the button that has it.
  if (document.getElementById("details").contains(document.activeElement)) document.querySelector(`[data-server="${selectedID}"]`)?.focus();
  selectServer(undefined);
}

for (const type of ["click", "focusin"]) {
  document.getElementById("zones").addEventListener(type, (event) => {
    const button = event.target.closest(".server");
    if (!button) return;
    selectServer(button.dataset.server);
    // The style sheet's scroll padding keeps the button above the details.
    button.scrollIntoView({ block: "nearest" });
  });
}
document.getElementById("search").addEventListener("input", runSearch);
document.getElementById("details").addEventListener("click", (event) => event.target.closest("button") && closeDetails());
addEventListener("keydown", (event) => event.key === "Escape" && closeDetails());
addEventListener("hashchange", takeToken);
document.addEventListener("visibilitychange", showPage);
setInterval(showPage, 1000);
takeToken();
