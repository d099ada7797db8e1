// The status page. It draws the `Overview` that /fleet returns, and asks again every second.

import { describeFigures, groupFigures, serverColumns, tiles } from "./figures.js";
import { badge, byId, cell, count, duration, el, few, headingRow, quiet, size, spaced, table } from "./text.js";

const POLL_MS = 1000;
// Every row is drawn anew each second.
const MOST_ROWS = 300;
const TIMELINE_MS = 3600e3;

const WHY = {
  crashed: "has crashed or left",
  silent: "is not answering",
  lagging: "is lagging",
  file_differs: "has another fleet file",
  not_joined: "has not joined",
  diverged: "holds the state of one of two primaries",
  old_note: "remembers an earlier roster",
  turned_away: "has been turned away, and may be running the group",
  holds_state: "has the best state, but is off the roster or stopping",
  knows_rival: "knows of a group with the same keys",
  donating: "is sending its state",
  broken_disk: "cannot write to its disk",
  stopping: "is stopping",
  loading: "is loading its state",
};
const HURT = {
  stalled: "stalling",
  slow_disk: "with a slow disk",
  distant: "slow to reach",
  refusing_clients: "turning clients away",
  failing_requests: "answering with errors",
  slow_requests: "answering slowly",
};
const ADVICE = {
  no_primary: "Sends are refused.",
  halted: "The application refuses to serve, though the group has a primary. Its reason is beside each server below.",
  contested: "Something else may be serving the same data.",
  failing: "The application fails some requests until an operator acts. Its reason is beside each server below.",
  unknown: "None of its servers answered on the operator port. The group itself may be working.",
  held_up: "Sends are not becoming stable. The member is evicted unless it recovers, or the group cannot do without it.",
  degraded: "Working, but a server is absent or its application or its disk is in trouble. Absent servers join by themselves once they are running and can be reached.",
};

let overview = null;
let heardAt = null;
let showsServers = false;

const link = (group) => `#${group.group}`;

function cause(view) {
  if (view.id.number === 1) return "formed";
  const changes = view.changes.map(([server, change]) => `${server} ${spaced(change)}`);
  return few(changes, 4).join("") || "no change of members";
}

// Time is logarithmic, so that the last few seconds and the last hour can both be read.
function placed(node, ms) {
  node.style.right = `${(99 * Math.log1p(ms / 1000)) / Math.log1p(TIMELINE_MS / 1000)}%`;
  return node;
}

function timeline(views) {
  const ticks = views.filter((view) => view.age_ms < TIMELINE_MS).map((view) => {
    const failure = view.changes.some(([, change]) => change !== "joined" && change !== "left");
    const tick = el("i", { className: failure ? "no_primary" : "ok", title: `view ${view.id.number}: ${cause(view)}` });
    return placed(tick, view.age_ms);
  });
  return el("div", { className: "timeline" }, ticks);
}

// One sick server usually holds up several groups, so the page opens with servers and not groups.
function culprits() {
  const found = new Map();
  for (const group of overview.groups) {
    for (const { server, why } of group.waiting_for) {
      if (!found.has(server)) found.set(server, { server, why, groups: [] });
      found.get(server).groups.push(group);
    }
  }
  return [...found.values()].sort((a, b) => b.groups.length - a.groups.length);
}

const appIn = (group, state) => group.servers.find(({ app }) => app.state === state)?.app;
const unwritten = (group) => group.servers.filter((server) => server.disk_problem).map(({ server }) => server);
const waited = ({ server, why }) => `${server} (${spaced(why)})`;

function describeMove({ changes, wanted_by, waiting_for }) {
  const waits = waiting_for.length ? `. That waits for ${few(waiting_for.map(waited), 6).join("")}` : "";
  return `The file at ${few(wanted_by, 6).join("")} asks it to ${changes.join("; ")}${waits}.`;
}

function advice({ health, remedy }) {
  if (!remedy) return ADVICE[health] && el("p", { className: `advice ${health}` }, ADVICE[health]);
  return el("div", { className: `advice ${health}` },
    el("p", {}, health === "no_primary" && `${ADVICE[health]} `, remedy.advice),
    remedy.command && el("p", {}, el("code", {}, remedy.command)),
    remedy.risk && el("p", {}, el("b", {}, "Risk: "), remedy.risk));
}

function concernLine({ hurts, is_of_groups, cases, advice }) {
  const named = ([name]) => (is_of_groups ? el("a", { href: link({ group: name }) }, name) : el("b", {}, name));
  const alike = [...Map.groupBy(cases, ([, what]) => what)].map(([what, those]) => el("span", {}, few(those.map(named), 6), ` (${what})`));
  return [el("span", { className: `badge ${hurts ? "failing" : "degraded"}` }, hurts ? "hurting clients" : "warning"), " ", few(alike, 3), ". ", quiet(advice)];
}

function drawVerdict() {
  const { groups } = overview;
  const headline = [
    ["two_primaries", "with TWO PRIMARIES"],
    ["no_primary", "without a primary"],
    ["halted", "halted"],
    ["failing", "failing requests"],
    ["contested", "contested"],
    ["unknown", "not heard from"],
    ["held_up", "held up"],
    ["flushing", "changing view"],
    ["degraded", groups.some((group) => appIn(group, "degraded") || unwritten(group).length) ? "degraded" : "short of members"],
  ].flatMap(([health, text]) => {
    const n = groups.filter((group) => group.health === health).length;
    return n ? [`${count(n, "group")} ${text}`] : [];
  });
  const failingPaths = Object.entries(overview.failing_paths ?? {});
  headline.push(...failingPaths.slice(0, 2).map(([server, peers]) => `${server} cannot get requests to ${peers.join(", ")}`));
  headline.unshift(...overview.duplicated.map((server) => `Two processes are running as ${server}`));
  const hurts = overview.concerns.filter((concern) => concern.hurts);
  const pains = hurts.map(({ kind, cases, is_of_groups }) => `${count(cases.length, is_of_groups ? "group" : "server")} ${HURT[kind] ?? spaced(kind)}`);
  const calm = overview.concerns.length || Object.keys(overview.warnings).length ? "Every group is whole" : "All is well";
  const blamed = culprits();
  const lines = blamed.slice(0, 4).map(({ server, why, groups }) => [
    el("b", {}, server),
    ` ${WHY[why] ?? spaced(why)}, holding up `,
    few(groups.map((group) => el("a", { href: link(group) }, group.group)), 6),
  ]);
  if (blamed.length > 4) lines.push(["Also waiting for ", few(blamed.slice(4).map(({ server }) => server), 10)]);
  const refusing = groups.filter(({ health }) => health === "halted" || health === "failing").slice(0, 4);
  lines.unshift(...refusing.map((group) => [el("a", { href: link(group) }, group.group), ` is ${group.health}: ${appIn(group, group.health)?.reason ?? "its disks are full"}`]));
  lines.push(...overview.concerns.map(concernLine));
  for (const [label, test] of [
    ["Changing roster or settings: ", (group) => group.moving],
    ["Not in this server's fleet file, but not removed: ", (group) => !group.in_file],
    ["A note cannot be written to disk for ", (group) => unwritten(group).length],
  ]) {
    const links = groups.filter(test).map((group) => el("a", { href: link(group) }, group.group));
    if (links.length) lines.push([label, few(links, 6)]);
  }
  if (overview.unused_format) lines.push(`Every server has format ${overview.unused_format}. To take it up for good, set format = ${overview.unused_format} and reload.`);
  const unreachable = Object.keys(overview.unreachable);
  if (unreachable.length) lines.push(quiet("No status from ", few(unreachable, 10)));
  for (const warning of new Set(Object.values(overview.warnings))) {
    const servers = Object.keys(overview.warnings).filter((server) => overview.warnings[server] === warning);
    lines.push([el("b", {}, "Warning"), " at ", few(servers, 10), `: ${warning}`]);
  }

  byId("verdict").className = `card ${pains.length && !headline.length ? "held_up" : groups[0]?.health ?? "ok"}`;
  byId("verdict").replaceChildren(
    el("h2", {}, [pains.join(", "), headline.join(", ") || calm].filter(Boolean).join(" · ")),
    el("ul", {}, lines.map((line) => el("li", {}, [line].flat(2)))),
  );
  document.title = `${headline[0] ?? pains[0] ?? calm} · ${overview.cluster}`;
}

const blameOf = (group, server) => group.waiting_for.find((blame) => blame.server === server.server);

// What makes every group of a server wait for it, though the protocol does not call it overdue.
function drags(server) {
  const slow = overview.concerns.filter(({ kind }) => ["stalled", "slow_disk", "distant"].includes(kind));
  return slow.filter(({ cases }) => cases.some(([name]) => name === server)).map(({ kind }) => ({ server, why: kind }));
}

function members(group) {
  const dots = group.servers.map((server) =>
    el("i", { className: blameOf(group, server) && server.role === "primary" ? "held_up" : server.role, title: `${server.server}: ${spaced(server.role)}` }));
  return [el("span", { className: "count" }, `${group.members}/${group.roster.length}`), el("span", { className: "dots" }, dots)];
}

// A cache's p99 says more than its lag, and there is not room for both.
const groupColumns = () => [
  ["Group", "", (group) => el("a", { href: link(group) }, group.group)],
  ["State", "", (group) => badge(group.health)],
  ["Members", "", members],
  ["Waiting for", "wrap", (group) => el("span", { className: "blamed" }, few([...group.waiting_for, ...(group.view?.members ?? []).flatMap(drags)].map(waited), 2))],
  ...groupFigures(overview),
  ...(overview.traffic ? [] : [["Worst lag", "number", (group) => duration(Math.max(0, ...group.servers.map((server) => server.lag_ms)))]]),
  ["Recent views", "", (group) => timeline(group.recent_views)],
];

function drawRows(columns, items, properties = () => ({})) {
  const row = (item) => el("tr", properties(item), columns.map(([, className, read]) => cell(className, read(item))));
  byId("headings").replaceChildren(headingRow(columns));
  byId("rows").replaceChildren(...items.slice(0, MOST_ROWS).map(row));
  byId("left-out").textContent = items.length > MOST_ROWS ? `Filter to see the other ${items.length - MOST_ROWS}.` : items.length ? "" : "Nothing matches.";
}

// Those in trouble come first.
function drawServers(matches, ofGroups) {
  const cases = (hurts) => overview.concerns.filter((it) => !it.is_of_groups && it.hurts === hurts).flatMap((it) => it.cases.map(([name]) => name));
  const tiers = [cases(false), Object.keys(overview.unreachable), cases(true)].map((names) => new Set(names));
  const trouble = ({ server }) => tiers.findLastIndex((names) => names.has(server));
  const shown = overview.by_server.filter(({ server, rack }) => matches(server) || matches(rack ?? "") || ofGroups.has(server));
  drawRows(serverColumns(overview), shown.sort((a, b) => trouble(b) - trouble(a)));
}

function serverRow(group, server) {
  const blame = blameOf(group, server);
  const problems = Object.entries(overview.peer_problems[server.server] ?? {})
    .filter(([peer]) => group.servers.some((other) => other.server === peer) && !(peer in overview.unreachable));
  const waits = server.role === "primary" ? [] : server.waiting_for.map((wait) => wait.server);
  const notes = [
    server.role === "unreachable" && overview.unreachable[server.server],
    ...drags(server.server).map(({ why }) => spaced(why)),
    server.app.state !== "serving" && `${server.app.state}: ${server.app.reason}`,
    waits.length && `waiting for ${few(waits, 3).join("")}`,
    server.saved_age_ms != null && `saved its state ${duration(server.saved_age_ms)} ago`,
    server.disk?.load && `has loaded ${Math.min(100, Math.round((100 * server.disk.load.read_bytes) / server.disk.load.total_bytes))}%`,
    !server.on_roster && "not on the roster",
    server.file_differs && "its file differs from what is agreed",
    server.disk_problem,
    ...problems.slice(0, 1).map(([peer, problem]) => `link to ${peer}: ${problem}`),
  ].filter(Boolean);
  const joined = server.role !== "unreachable" && server.role !== "not_joined";
  return el("tr", { className: blame ? "culprit" : "" },
    cell("", server.server),
    cell("", badge(server.role)),
    cell("number", joined && duration(server.lag_ms)),
    cell("number", joined && size(server.memory_bytes)),
    cell("wrap", blame && el("div", { className: "blamed" }, spaced(blame.why)), quiet(notes.join("; "))));
}

function drawDetail(group) {
  if (!group) return byId("detail").replaceChildren(quiet("The fleet file has no groups."));
  const { view } = group;
  const trouble = (server) => (blameOf(group, server) ? 0 : server.role === "primary" ? 2 : 1);
  const servers = group.servers.toSorted((a, b) => trouble(a) - trouble(b));
  const views = group.recent_views.toReversed().map((change) => el("tr", {},
    cell("number", change.id.number),
    cell("quiet", `${duration(change.age_ms)} ago`),
    cell("wrap", cause(change)),
    cell("number", change.size),
    cell("number", duration(change.flush_micros / 1000))));
  byId("detail").replaceChildren(el("div", {},
    el("div", { className: "heading" }, el("h2", {}, group.group), badge(group.health)),
    el("p", { className: "quiet" },
      view ? `View ${view.number} of epoch ${view.epoch}` : "No server is in a view",
      group.agreed?.format && ` · format ${group.agreed.format}`,
      group.oldest_unstable_ms > 0 && ` · oldest unstable send ${duration(group.oldest_unstable_ms)}`),
    el("p", {}, describeFigures(group.figures)),
    view?.origin === "may_have_lost" && el("p", { className: "loss" }, "Data may have been lost when this epoch began."),
    advice(group),
    group.moving && el("p", { className: "advice flushing" }, describeMove(group.moving)),
    el("h3", {}, "Servers"),
    table("servers", [["Server"], ["Role"], ["Lag", "number"], ["Memory", "number"], [""]], servers.map((server) => serverRow(group, server))),
    el("h3", {}, "Views"),
    timeline(group.recent_views),
    el("div", { className: "axis" }, [[TIMELINE_MS, "1 h"], [600e3, "10 min"], [60e3, "1 min"], [10e3, "10 s"], [0, "now"]]
      .map(([ms, label]) => placed(el("span", {}, label), ms))),
    table("views", [["View", "number"], ["When"], ["Why"], ["Size", "number"], ["Flush", "number"]], views)));
}

function draw() {
  if (!overview) return;
  const wanted = byId("filter").value.trim().toLowerCase();
  const matches = (name) => name.toLowerCase().includes(wanted);
  const shown = overview.groups.filter((group) => matches(group.group) || group.servers.some(({ server }) => matches(server)));
  const chosen = overview.groups.find((group) => link(group) === location.hash) ?? shown[0] ?? overview.groups[0];
  const answering = overview.servers - Object.keys(overview.unreachable).length;
  const focused = document.activeElement.closest("#rows a")?.hash;

  byId("cluster").textContent = overview.cluster;
  byId("tally").textContent = `${count(overview.groups.length, "group")} · ${answering} of ${count(overview.servers, "server")} answering`;
  drawVerdict();
  byId("tiles").replaceChildren(...tiles(overview));
  // The map stays in name order, so that a group keeps its place while the table is re-sorted.
  byId("map").replaceChildren(...shown.toSorted((a, b) => a.group.localeCompare(b.group)).map((group) =>
    el("a", { href: link(group), tabIndex: -1, title: `${group.group}: ${spaced(group.health)}`, className: group.health + (group === chosen ? " chosen" : "") })));
  if (showsServers) {
    const ofGroups = overview.groups.filter((group) => matches(group.group)).flatMap((group) => group.roster);
    drawServers(matches, new Set(ofGroups));
  } else {
    drawRows(groupColumns(), shown, (group) => ({ className: group === chosen ? "chosen" : "", onclick: () => (location.hash = link(group)) }));
  }
  drawDetail(chosen);
  if (focused) byId("rows").querySelector(`a[href="${focused}"]`)?.focus({ preventScroll: true });
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch("fleet", { headers, signal: AbortSignal.timeout(20e3) });
  const locked = response.status === 401;
  if (!locked && !response.ok) throw new Error(await response.text());
  byId("login").hidden = !locked;
  byId("fleet").hidden = locked;
  byId("login-problem").textContent = locked && token ? "That token was refused." : "";
  if (locked) return "locked";
  overview = await response.json();
  heardAt = new Date();
  // Redrawing would take away text that somebody is about to copy.
  if (getSelection().isCollapsed) draw();
  else return "paused while text is selected";
  return `live · ${heardAt.toLocaleTimeString()}`;
}

async function poll() {
  try {
    // Each refresh costs a request to every server, which a hidden tab has no use for.
    if (!document.hidden) byId("freshness").textContent = await refresh();
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    byId("freshness").textContent = `No answer${heardAt ? ` since ${heardAt.toLocaleTimeString()}` : ""}: ${error.message}`;
  }
  setTimeout(poll, POLL_MS);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
};
for (const tab of document.querySelectorAll(".tab")) {
  tab.onclick = () => {
    for (const other of document.querySelectorAll(".tab")) other.ariaPressed = other === tab;
    showsServers = tab.id === "show-servers";
    draw();
  };
}
byId("filter").oninput = draw;
onhashchange = draw;
poll();
