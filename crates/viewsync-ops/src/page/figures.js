// Request rates, latency, sizes, owners, builds and certificates: the tiles, and the columns that show them.
// A column is its heading, its class, and a function that gives a row's content.

import { amount, badge, count, duration, el, quiet, size, sum } from "./text.js";

const within = (ms) => (ms == null ? "–" : `≤ ${duration(ms)}`);
const lasting = (seconds) => (seconds == null ? "–" : seconds < 0 ? "expired" : duration(1000 * seconds));
const has = (overview, ...kinds) => overview.concerns.some(({ kind }) => kinds.includes(kind));

// Marks a value if one of these kinds of concern names its row.
function marker(overview, ...kinds) {
  const named = new Set(overview.concerns.filter(({ kind }) => kinds.includes(kind)).flatMap(({ cases }) => cases.map(([name]) => name)));
  return (name, text) => (named.has(name) ? el("span", { className: "blamed" }, text) : text);
}

export function tiles(overview) {
  const { traffic, by_server: servers } = overview;
  const tile = (id, label, value, note, tone) => el("div", { id, className: `card ${tone || ""}` }, label, el("b", { title: value }, value), note);
  const total = (key) => sum(overview.groups.map(({ figures }) => figures[key]));
  const builds = [...new Set(servers.flatMap(({ build }) => build ?? []))];
  const formats = [...new Set(overview.groups.flatMap(({ agreed }) => agreed?.format ?? []))].sort();
  const [soonest] = servers.filter((it) => it.certificate_lasts_s != null).sort((a, b) => a.certificate_lasts_s - b.certificate_lasts_s);
  const [clients, refused] = ["connected", "refused"].map((key) => sum(servers.map((it) => it.clients?.[key])));
  const load = traffic ? [
    tile("requests", "Requests a second", amount(traffic.per_s), "over the last 10 s"),
    tile("latency", "Latency, p99", within(traffic.p99_ms), `median ${within(traffic.p50_ms)}`, has(overview, "slow_requests", "stalled", "slow_disk", "distant") && "held_up"),
    tile("failures", "Failures a second", amount(traffic.failed_per_s), "such as BUSY or OOM", traffic.failed_per_s && "failing"),
    tile("data", "Data", size(total("bytes")), `${count(total("keys"), "key")}, one copy of each`, has(overview, "nearly_full") && "degraded"),
  ] : [tile("sends", "Sends a second", amount(total("sends_per_s")), "over the last 10 s")];
  return [
    ...load,
    tile("clients", "Clients", amount(clients), `${amount(refused)} turned away`, refused && "failing"),
    tile("builds", "Builds", builds.length === 1 ? builds[0] : amount(builds.length), `groups use format ${formats.join(", ") || "–"}`, builds.length > 1 && "flushing"),
    soonest
      ? tile("certificates", "Certificates", lasting(soonest.certificate_lasts_s), `the first is at ${soonest.server}`, has(overview, "certificate") && "degraded")
      : tile("certificates", "Certificates", "none", "TLS is off"),
  ];
}

export function groupFigures(overview) {
  const [slow, full] = [marker(overview, "slow_requests"), marker(overview, "nearly_full")];
  if (!overview.traffic) return [["Sends/s", "number", ({ figures }) => amount(figures.sends_per_s)]];
  return [
    ["Owner", "", ({ figures }) => figures.owner ?? "–"],
    ["Requests/s", "number", ({ figures }) => amount(figures.traffic?.per_s ?? 0)],
    ["p99", "number", ({ group, figures }) => slow(group, within(figures.traffic?.p99_ms))],
    ["Size", "number", ({ group, figures }) => (figures.bytes == null ? "–" : full(group, size(figures.bytes)))],
  ];
}

export function describeFigures({ owner, keys, bytes, limit_bytes, is_size_unknown, traffic }) {
  return [
    owner && `Owner ${owner}`,
    keys != null && `${count(keys, "key")} in ${size(bytes)} of ${size(limit_bytes)}`,
    is_size_unknown && "Its keys are not loaded, so their number is not known",
    traffic?.p50_ms && `median ${within(traffic.p50_ms)}`,
  ].filter(Boolean).join(" · ");
}

export function serverColumns(overview) {
  const mark = (kinds, read) => {
    const marked = marker(overview, ...kinds);
    return (it) => marked(it.server, read(it));
  };
  const owned = Map.groupBy(overview.groups, ({ figures }) => figures.owner);
  return [
    ["Server", "", ({ server }) => [el("b", {}, server), " ", Object.hasOwn(overview.unreachable, server) && badge("unreachable")]],
    ["Rack", "wrap", ({ rack }) => rack ?? "–"],
    ["Build", "", ({ build, newest_format }) => (build ? [build, quiet(` to format ${newest_format}`)] : "–")],
    ["Clients", "number", mark(["refusing_clients", "nearly_out_of_places"], ({ clients }) => (clients ? `${clients.connected}/${clients.limit}` : "–"))],
    ...(overview.traffic ? [
      ["Owns", "number", ({ server }) => owned.get(server)?.length ?? 0],
      ["Requests/s", "number", ({ traffic }) => (traffic ? amount(traffic.per_s) : "–")],
      ["Failures/s", "number", mark(["failing_requests"], ({ traffic }) => (traffic ? amount(traffic.failed_per_s) : "–"))],
      ["p99", "number", ({ traffic }) => within(traffic?.p99_ms)],
    ] : []),
    ["Memory", "number", ({ resident_bytes }) => (resident_bytes ? size(resident_bytes) : "–")],
    ["Stalled", "number", mark(["stalled"], ({ stalled }) => (stalled == null ? "–" : `${Math.round(100 * stalled)}%`))],
    ["Certificate", "number", mark(["certificate", "renewal"], (it) => lasting(it.certificate_lasts_s))],
  ];
}
