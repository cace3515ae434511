// The grid of servers, and the details of the selected one.
import { createElement } from "./elements.js";
import { formatBytes, formatCount } from "./format.js";

function getServerState(server, isStale) {
  if (isStale) return ["unknown", "unknown"];
  if (server.unreachable_from_here) return ["unknown", "unknown (unreachable from here)"];
  if (!server.up) return ["down", server.disk_failure ? "disk failed" : "down"];
  if (server.slow) return ["slow", "slow"];
  if (server.full) return ["full", "full"];
  if (server.nearly_full) return ["full", "nearly full"];
  return server.catching_up ? ["rebuilding", "lacks shares"] : ["up", "up"];
}

function createServer(server, slot, selectedID, isStale) {
  const [className, description] = getServerState(server, isStale);
  const attributes = {
    class: `server ${className}${server.voting && !isStale ? " voter" : ""}`, type: "button", "data-server": server.id,
    title: `${server.id}: ${description}`, "aria-label": `${server.id}: ${description}`, "aria-pressed": server.id === selectedID,
  };
  // The hidden name lets the browser's own search find the server.
  return createElement("button", attributes, String(slot), createElement("span", { class: "name" }, ` ${server.id}`));
}

function createGroup(group, selectedID, isStale) {
  const state = group.state === "active" && group.placement_count === 0 ? "unused" : group.state;
  return createElement("div", { class: `group ${state}` },
    createElement("div", {}, group.id, createElement("span", { class: "detail" }, state === "active" ? "" : ` ${state}`)),
    createElement("div", { class: "slots" }, ...group.servers.map((server, slot) => createServer(server, slot, selectedID, isStale))));
}

export function createZones(report, selectedID, isStale) {
  return Object.entries(Object.groupBy(report.groups, (group) => group.zone)).map(([zone, groups]) =>
    createElement("div", {}, createElement("h3", {}, `Zone ${zone}`), ...groups.map((group) => createGroup(group, selectedID, isStale))));
}

// findServer takes an address, or the name of a server, of the spare that serves in its place or of its group. It returns the
// ID, which for a group is that of its first server, or undefined.
export function findServer({ report, servers }, text) {
  const query = text.trim().toLowerCase();
  return report.groups.flatMap((group) => group.servers).find(({ id, spare }) =>
    [id, spare ?? id, id.split("s")[0], servers[id].address, servers[id].address.replace(/:\d+$/, "")].some((name) => name.toLowerCase() === query))?.id;
}

export function createDetails({ report, servers }, id, isStale) {
  const server = report.groups.flatMap((group) => group.servers).find((candidate) => candidate.id === id);
  if (!server) return [];
  const history = servers[id];
  const rows = [
    ["Server", id], ["State", getServerState(server, isStale)[1]], ["Address", history.address], ["Version", history.version ?? "unknown"],
  ];
  if (server.spare) rows.push(["Served by spare", server.spare]);
  if (history.last_error) rows.push(["Last error", `${history.last_error} (seen ${new Date(history.last_error_at).toLocaleString()})`]);
  if (server.up && !isStale) {
    rows.push(["Warnings", history.warnings?.join("; ") ?? "none"],
      ["Shares", `${formatCount(server.share_count)} (${formatBytes(server.stored_bytes)})`], ["Free", formatBytes(server.available_bytes)],
      ["Catalog voter", server.voting ? "yes" : "no"], ["Certificate expires", server.certificate_expires_at?.slice(0, 10) ?? "unknown"],
      ["Last scrub", server.scrubbed_at?.slice(0, 10) ?? "none yet"]);
  }
  return [
    createElement("dl", {}, ...rows.map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)))),
    createElement("button", { type: "button", title: "Close (Escape)" }, "Close"),
  ];
}
