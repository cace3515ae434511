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
  if (server.catching_up) return ["rebuilding", "lacks shares"];
  return server.spare ? ["replaced", `served by spare ${server.spare}`] : ["up", "up"];
}

function getSpareState(spare, isStale) {
  if (isStale) return ["unknown", "unknown"];
  if (spare.state === "serving") return ["replaced", `serves as ${spare.server}`];
  if (spare.state === "standby") return ["standby", `standby for ${spare.server}`];
  return [spare.state === "free" ? "up" : spare.state, spare.state];
}

function createTile(id, label, [className, description], selectedID) {
  const attributes = {
    class: `server ${className}`, type: "button", "data-server": id,
    title: `${id}: ${description}`, "aria-label": `${id}: ${description}`, "aria-pressed": id === selectedID,
  };
  // The hidden name lets the browser's own search find the server.
  return createElement("button", attributes, label, createElement("span", { class: "name" }, ` ${id}`));
}

function createServer(server, slot, selectedID, isStale) {
  const [className, description] = getServerState(server, isStale);
  return createTile(server.id, String(slot), [`${className}${server.voting && !isStale ? " voter" : ""}`, description], selectedID);
}

function createGroup(group, spares, selectedID, isStale) {
  const spareTiles = spares.filter(({ id }) => id.split("x")[0] === group.id).map((spare) =>
    createTile(spare.id, `x${Number(spare.id.split("x")[1])}`, getSpareState(spare, isStale), selectedID));
  const state = group.state === "active" && group.placement_count === 0 ? "unused" : group.state;
  return createElement("div", { class: `group ${state}` },
    createElement("div", {}, group.id, createElement("span", { class: "detail" }, state === "active" ? "" : ` ${state}`)),
    createElement("div", { class: "slots" }, ...group.servers.map((server, slot) => createServer(server, slot, selectedID, isStale)), ...spareTiles));
}

export function createZones(report, selectedID, isStale) {
  return Object.entries(Object.groupBy(report.groups, (group) => group.zone)).map(([zone, groups]) =>
    createElement("div", {}, createElement("h3", {}, `Zone ${zone}`), ...groups.map((group) => createGroup(group, report.spares ?? [], selectedID, isStale))));
}

// findServer takes an address, or the name of a server, a spare or a group. It returns the ID or undefined. That of a group is its
// first server's, and that of a spare that serves is its slot's.
export function findServer({ report, servers }, text) {
  const query = text.trim().toLowerCase();
  const matches = (names, addresses) =>
    [...names, ...addresses, ...addresses.map((address) => address.replace(/:\d+$/, ""))].some((name) => name.toLowerCase() === query);
  const server = report.groups.flatMap((group) => group.servers).find(({ id, spare }) =>
    matches([id, spare ?? id, id.split("s")[0]], [servers[id].address, servers[id].primary_address]));
  return (server ?? report.spares?.find(({ id }) => matches([id], [servers[id].address])))?.id;
}

export function createDetails({ report, servers }, id, isStale) {
  const server = report.groups.flatMap((group) => group.servers).find((candidate) => candidate.id === id);
  const spare = report.spares?.find((candidate) => candidate.id === id);
  if (spare) return createSpareDetails(spare, servers[id].address, isStale);
  if (!server) return [];
  const history = servers[id];
  const rows = [
    ["Server", id], ["State", getServerState(server, isStale)[1]], ["Address", history.address], ["Version", history.version ?? "unknown"],
  ];
  if (server.spare && !isStale) {
    const primaryState = server.primary_returning ? `standby: ${server.primary_problem ?? "gets its slot back"}` : "does not report";
    rows.push(["Served by spare", server.spare], ["Own machine", `${history.primary_address}, ${primaryState}`]);
  }
  if (history.last_error) rows.push(["Last error", `${history.last_error} (seen ${new Date(history.last_error_at).toLocaleString()})`]);
  if (server.up && !isStale) {
    rows.push(["Warnings", history.warnings?.join("; ") ?? "none"],
      ["Shares", `${formatCount(server.share_count)} (${formatBytes(server.stored_bytes)})`], ["Free", formatBytes(server.available_bytes)],
      ["Catalog voter", server.voting ? "yes" : "no"], ["Certificate expires", server.certificate_expires_at?.slice(0, 10) ?? "unknown"],
      ["Last scrub", server.scrubbed_at?.slice(0, 10) ?? "none yet"]);
  }
  return createRows(rows);
}

function createSpareDetails(spare, address, isStale) {
  const rows = [["Spare", spare.id], ["State", getSpareState(spare, isStale)[1]], ["Address", address]];
  if (spare.problem && !isStale) rows.push(["Takeover waits", spare.problem]);
  return createRows(rows);
}

function createRows(rows) {
  return [
    createElement("dl", {}, ...rows.map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)))),
    createElement("button", { type: "button", title: "Close (Escape)" }, "Close"),
  ];
}
