// Run by status-page.sh.
const assert = require("node:assert/strict");
const { execFileSync, spawn } = require("node:child_process");
const fs = require("node:fs");
const net = require("node:net");
const os = require("node:os");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");
const { chromium } = require(process.env.PLAYWRIGHT);

const VIEWSYNC = path.resolve(process.env.BIN ?? "target/release", "viewsync");
const SHOTS = "target/status-page";
const [SERVERS, GROUPS] = [24, 150];
const HELD = "seats-arena";
// On a crowded machine the page rightly says that servers are slow, too.
const WHOLE = /^(All is well|(\d+ \w+ (stalling|slow to reach|answering slowly)(, | · ))+Every group is whole)$/;

const dir = fs.mkdtempSync(path.join(os.tmpdir(), "status-page-"));
process.on("exit", () => fs.rmSync(dir, { recursive: true, force: true }));
const name = (index) => `tw-${String((index % SERVERS) + 1).padStart(2, "0")}`;
const range = (length) => Array.from({ length }, (_, index) => index);
const running = new Map();
let ports;

// Below the range that outgoing connections take ports from, so a restarted server gets its own back.
async function freePorts(count) {
  const found = [];
  for (let port = 10000 + Math.floor(Math.random() * 20000); found.length < count; port++) {
    const probe = net.createServer();
    await new Promise((next) => probe.on("error", next).listen(port, "127.0.0.1", () => probe.close(() => next(found.push(port)))));
  }
  return found;
}

const heldRoster = [3, 4, 5, 6, 7];
const trioRoster = [20, 21, 22];

function writeFleet() {
  // Nobody is evicted for being slow, so that a group stays held up for as long as the test looks.
  let text = `cluster = "tidewell"\nauto_init = true\nsettings.evict_after_ms = 600000\ntls.dir = "certs"\nauth.operator_token_file = "token"\n`;
  for (const index of range(SERVERS)) {
    ["address", "client", "http"].forEach((key, offset) => {
      text += `servers.${name(index)}.${key} = "127.0.0.1:${ports[3 * index + offset]}"\n`;
    });
  }
  const group = (group, roster, channel) => {
    text += `groups.${group} = { roster = ${JSON.stringify(roster.map(name))}, app.channel = ${channel} }\n`;
  };
  group(HELD, heldRoster, false);
  group("trio", trioRoster, true);
  for (const index of range(GROUPS - 2)) {
    const size = [5, 7, 5, 9, 5, 5, 12][index % 7];
    group(`${index % 3 ? "sessions" : "seats"}-${String(index).padStart(3, "0")}`, range(size).map((step) => index * 7 + step * 5), true);
  }
  fs.writeFileSync(path.join(dir, "fleet.toml"), text);
  execFileSync(VIEWSYNC, ["certs"], { cwd: dir });
}

// With --supervised a server ends when this script does, however that happens.
function start(index, program = VIEWSYNC) {
  running.set(index, spawn(program, ["serve", "--supervised", "--name", name(index)], { cwd: dir, stdio: ["pipe", "ignore", "ignore"] }));
}

const stop = (index, signal) => new Promise((ended) => running.get(index).on("exit", ended).kill(signal));

async function connect(index) {
  for (;;) {
    const socket = net.connect(ports[3 * index + 1], "127.0.0.1");
    if (await new Promise((settle) => socket.on("connect", () => settle(true)).on("error", () => settle(false)))) return socket;
    await sleep(100);
  }
}

// An application with no state, which stops acknowledging while `stalled` is set.
async function application(index) {
  const socket = await connect(index);
  const app = { stalled: false, socket };
  socket.on("data", (data) => {
    for (const [, id] of String(data).matchAll(/snapshot-wanted\r\n:(\d+)/g)) socket.write(`SNAPSHOT ${HELD} ${id} END 0\r\n`);
  });
  socket.write(`JOIN ${HELD}\r\n`);
  setInterval(() => app.stalled || socket.write(`NEXT ${HELD} TIMEOUT 0\r\n`), 10);
  return app;
}

// Four caches take the place of the sidecars, with the same ports and token.
async function caches({ page, origin, sees, shot, fitsItsWidth }) {
  const markup = "<img src=x onerror=alert(1)> & co";
  let text = `cluster = "tidewell"\nauto_init = true\nsettings.evict_after_ms = 5000\ntls.dir = "certs"\nauth.operator_token_file = "token"\n`;
  ["hall-1", markup, "hall-3", markup].forEach((rack, index) => {
    const [address, client, http] = range(3).map((offset) => `"127.0.0.1:${ports[3 * index + offset]}"`);
    text += `servers.${name(index)} = { address = ${address}, client = ${client}, http = ${http}, rack = "${rack}" }\n`;
  });
  for (const [group, roster] of Object.entries({ arena: [0, 1, 2], opera: [0, 2, 3], sessions: [0, 1, 3] })) {
    text += `groups.${group} = { roster = ${JSON.stringify(roster.map(name))}, durable = false, app.prefix = "${group}:" }\n`;
  }
  fs.writeFileSync(path.join(dir, "fleet.toml"), text);
  execFileSync(VIEWSYNC, ["certs", "--renew", name(3), "--days", "10"], { cwd: dir });
  range(4).forEach((index) => start(index, `${VIEWSYNC}-cache`));
  const buyer = await connect(0);
  let seat = 0;
  const buy = () => buyer.write(`SET ${["arena", "arena", "opera", "sessions"][seat % 4]}:${seat++ % 40} ann\r\n`);
  buyer.on("data", () => setTimeout(buy, 5));
  buy();

  console.log("for caches it shows rates, latency, sizes, owners, builds and certificates");
  await page.goto(origin);
  await sees("#data", "40 keys");
  await sees("#requests b", /^[1-9]/);
  await sees("#latency b", /^≤ [\d.]+ m?s$/);
  await sees("#rows tr", /^arenaok3\/3.*tw-0[123][\d.,]+≤ [\d.]+ m?s\d+ KiB$/);
  await sees("#builds", /^Builds\d+\.\d+.*format \d+$/);
  await sees("#certificates", new RegExp(`9 days.*${name(3)}`));
  await sees("#verdict li", `${name(3)} (its certificate expires in 9 days)`);

  console.log("a rack's name stays text");
  await sees("#verdict li", `sessions (rack "${markup}" has 2 of its 3 members)`);

  console.log("it names a member that is throttled");
  let tick = 0;
  const quota = setInterval(() => running.get(2).kill(tick++ % 5 ? "SIGSTOP" : "SIGCONT"), 20);
  await sees("#verdict h2", "stalling");
  await sees("#verdict li", /^hurting clients.*\(stalled for \d+%/);
  await sees("#rows tr", new RegExp(`^arena.*\\(stalled\\)`));
  await shot("cache");
  await page.click("#show-servers");
  await sees(`#rows tr:has-text("${name(2)}") .blamed`, /^\d+%$/);
  await sees("#rows tr", `${name(1)} ${markup}`);
  assert.equal(await page.locator("img").count(), 0);
  await shot("cache-servers");
  clearInterval(quota);
  await page.setViewportSize({ width: 390, height: 1400 });
  assert(await fitsItsWidth());
  await Promise.all(range(4).map((index) => stop(index, "SIGKILL")));
}

async function main() {
  ports = await freePorts(3 * SERVERS);
  writeFleet();
  range(SERVERS).forEach((index) => start(index));
  const apps = await Promise.all(heldRoster.map(application));

  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ignoreHTTPSErrors: true });
  const origin = `https://127.0.0.1:${ports[2]}/`;
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => request.url().startsWith(origin) || problems.push(`fetched ${request.url()}`));
  page.on("console", (line) => /Content Security Policy/.test(line.text()) && problems.push(line.text()));
  const shot = (file) => page.screenshot({ path: `${SHOTS}/${file}.png` });
  const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor().catch(async (error) => {
    await shot("failure");
    throw error;
  });
  const fitsItsWidth = () => page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);

  console.log("the page asks for the token, and shows nothing without it");
  await page.goto(origin);
  await page.fill("#token", "wrong");
  await page.keyboard.press("Enter");
  await sees("#login-problem", "refused");
  assert.equal(await page.locator("#rows tr").count(), 0);
  await page.fill("#token", fs.readFileSync(path.join(dir, "token"), "utf8").trim());
  await page.keyboard.press("Enter");

  console.log("it shows every group");
  await sees("#verdict h2", WHOLE);
  assert.equal(await page.locator("#rows tr").count(), GROUPS);
  assert.equal(await page.locator("#map a.ok").count(), GROUPS);
  assert(await fitsItsWidth());
  await shot("well");

  console.log("it follows a crash and a rejoin by itself");
  await stop(4, "SIGKILL");
  await sees("#verdict", `No status from ${name(4)}`);
  await sees("#verdict h2", "short of members");
  start(4);
  await application(4);
  await sees("#verdict h2", WHOLE);

  console.log("it opens on the group that is held up, and names the member");
  const sender = (await connect(3)).resume();
  apps[3].stalled = true;
  const sending = setInterval(() => sender.write(`SEND ${HELD} ${"x".repeat(200)}\r\n`), 5);
  await sees("#verdict li", `${name(6)} is lagging, holding up ${HELD}`);
  await sees("#rows tr:first-child", new RegExp(`^${HELD}held up.*${name(6)} \\(lagging\\)`));
  await sees("#servers tr.culprit", new RegExp(`^${name(6)}primary[\\d.]+ s`));
  await sees("#views", `${name(4)} crashed`);
  await sees("#views", `${name(4)} joined`);
  assert.equal(await page.locator("#map a.held_up").count(), 1);
  await shot("held-up");
  clearInterval(sending);
  apps[3].stalled = false;
  await sees("#verdict h2", WHOLE);

  console.log("it shows a group that its application has halted or is failing, and why");
  sender.write(`REPORT ${HELD} HALTED out-of-seats\r\n`);
  await sees("#verdict h2", "1 group halted");
  await sees("#verdict li", `${HELD} is halted: out-of-seats`);
  await sees("#servers tr", "halted: out-of-seats");
  await shot("halted");
  sender.write(`REPORT ${HELD} FAILING full\r\n`);
  await sees("#verdict h2", "1 group failing requests");
  await sees("#verdict li", `${HELD} is failing: full`);
  sender.write(`REPORT ${HELD} SERVING\r\n`);
  await sees("#verdict h2", WHOLE);

  console.log("groups can be filtered and chosen");
  await page.fill("#filter", "sessions-01");
  assert.equal(await page.locator("#rows tr").count(), 7);
  await page.click("#rows a:text('sessions-013')");
  await sees("#detail h2", "sessions-013");
  await page.fill("#filter", "");

  console.log("a group without a primary says who it is waiting for");
  await Promise.all(trioRoster.slice(1).map((index) => stop(index, "SIGKILL")));
  await sees("#verdict h2", "1 group without a primary");
  await page.click("#map a.no_primary");
  await sees("#detail .advice", "Sends are refused");
  await sees("#detail .advice code", `viewsync force trio --gone ${name(21)},${name(22)}`);
  await sees("#servers tr", new RegExp(`^${name(20)}minority.*waiting for`));
  await page.emulateMedia({ colorScheme: "dark" });
  await shot("no-primary-dark");
  await page.setViewportSize({ width: 390, height: 1400 });
  assert(await fitsItsWidth());
  await shot("phone");

  console.log("it says so when its own server has gone");
  await stop(0, "SIGKILL");
  await sees("body.stale #freshness", "No answer since");

  await Promise.all([...running].filter(([, it]) => it.signalCode === null).map(([index]) => stop(index, "SIGKILL")));
  await page.emulateMedia({ colorScheme: "light" });
  await page.setViewportSize({ width: 1440, height: 860 });
  await caches({ page, origin, sees, shot, fitsItsWidth });

  assert.deepEqual(problems, []);
  await browser.close();
  console.log("status page: ok");
}

main().then(() => process.exit(0), (error) => {
  console.error(error);
  process.exit(1);
});
