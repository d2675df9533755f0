// The status page in headless Chromium. Set CHROMIUM to use a browser that is not on the PATH.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { after, before, test } = require("node:test");
const { Client } = require("pg");
const { chromium } = require("playwright-core");
const { Database } = require("tenure_cli");

const manifest = require(`${process.env.TENURE_DATA_DIR}/cluster.json`);
const MARKUP = `<img src=x onerror="document.title='x'"><b>&amp;`;
let browser;

before(async () => {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
});
after(() => browser?.close());

/** Opens the page, and fails `context`'s test if a script throws or markup becomes an element. */
async function openPage(context, hash = "") {
  const page = await browser.newPage({ locale: "en-US" });
  page.setDefaultTimeout(60_000);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(async () => {
    assert.deepEqual([errors, await page.locator("img").count(), await page.title()], [[], 0, "Tenure"]);
    await page.close();
  });
  await page.goto(`${manifest.admin_urls.at(-1)}/${hash}`);
  return page;
}

async function logIn(page, token = manifest.admin_token) {
  await page.getByLabel("Admin token").fill(token);
  await page.getByRole("button", { name: "Show the cluster" }).click();
}

/** Waits until the elements that match `selector` have exactly the `expected` texts. */
async function waitForTexts(page, selector, expected) {
  const isExpected = ([selector, expected]) =>
    [...document.querySelectorAll(selector)].map((element) => element.textContent).join() === expected;
  await page.waitForFunction(isExpected, [selector, expected.join()]);
}

test("the cluster is shown only with the admin token", async (context) => {
  const page = await openPage(context);
  await logIn(page, "wrong");
  await page.getByRole("alert").getByText("not this cluster's admin token").waitFor();
  assert.equal(await page.locator("td").count(), 0);

  await logIn(page, ` ${manifest.admin_token} `);
  await waitForTexts(page, "#nodes td:first-child", manifest.nodes.map((node) => node.id).sort());
  await page.reload();
  await page.getByRole("link", { name: "demo" }).waitFor();
  assert.ok(!page.url().includes(manifest.admin_token));

  await page.getByRole("button", { name: "Forget the token" }).click();
  await page.reload();
  await page.getByLabel("Admin token").waitFor();
  assert.equal(await page.locator("td").count(), 0);
});

test("the list is searched, filtered and paged", async (context) => {
  const names = Array.from({ length: 30 }, (_, index) => `Shop-${index + 10}`);
  const headers = { Authorization: `Bearer ${manifest.admin_token}` };
  for (const name of names) {
    const request = { method: "POST", headers, body: JSON.stringify({ name }) };
    assert.equal((await fetch(`${manifest.admin_urls[0]}/v1/databases`, request)).status, 201);
  }
  const page = await openPage(context);
  const waitForNames = (expected) => waitForTexts(page, "#databases a", expected);
  await logIn(page);
  await page.getByLabel("Search by name").fill("shop-");
  await waitForNames(names.slice(0, 25));
  await page.getByRole("button", { name: "Next" }).click();
  await waitForNames(names.slice(25));
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());
  await page.getByLabel("Search by name").fill("P-1");
  await waitForNames(names.slice(0, 10));
  await page.getByLabel("State").selectOption("running");
  await page.getByText("No database matches.").waitFor();
});

test("a database with an endless query is first by CPU", async (context) => {
  const database = await Database.create();
  await database.runCommand("update", "--autoscale", "false");
  const client = new Client({ connectionString: database.uri }).on("error", () => {});
  await client.connect();
  context.after(() => client.end());
  client.query("WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x FROM c) SELECT count(*) FROM c").catch(() => {});
  const page = await openPage(context, `#${database.name}`);
  await logIn(page);
  await page.getByRole("button", { name: "CPU" }).click();
  await waitForTexts(page, "[aria-sort=descending] button", ["CPU"]);
  await waitForTexts(page, "#databases tr:first-child :is(a, td:nth-child(8))", [database.name, 1]);
  await page.getByText(/awake · [1-9][\d.]* m?s of CPU/).waitFor();
});

test("a handoff shows its blocker and then its timeline", async (context) => {
  const database = await Database.create();
  const client = new Client({ connectionString: database.uri, application_name: MARKUP });
  await client.connect();
  context.after(() => client.end());
  await client.query("CREATE TEMP TABLE t (x)");
  await database.runCommand("resize", "large", "--no-wait");

  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill(database.name);
  await page.getByRole("link", { name: database.name }).click();
  const waitForPhases = (expected) => waitForTexts(page, ".timeline li > :first-child", expected);
  const blocker = page.locator("article ul li", { hasText: `(${MARKUP} at 127.0.0.1:` });
  assert.match(await blocker.textContent(), /: temp object$/);
  await waitForPhases(["prepare", "wait"]);
  await page.locator("article", { hasText: "postponed" }).getByText("migrate").waitFor();

  await client.query("DROP TABLE t");
  await page.locator("article", { hasText: "completed" }).getByText("Requests were held for").waitFor();
  await waitForPhases(["prepare", "wait", "drain", "elect"]);
  for (const duration of await page.locator(".timeline .number").allTextContents()) {
    assert.match(duration, /^[\d.]+ (ms|s)$/);
  }
  assert.equal(await blocker.count(), 0);
});

test("a name with markup stays text", async (context) => {
  const page = await openPage(context, `#${MARKUP}`);
  await logIn(page);
  await page.getByRole("alert").getByText("does not exist").waitFor();
  await page.getByLabel("Search by name").fill(MARKUP);
  await page.getByText("No database matches.").waitFor();
});

test("a token that no header can carry is a wrong token", async (context) => {
  const page = await openPage(context);
  await logIn(page, "токен");
  await page.getByRole("alert").getByText("not this cluster's admin token").waitFor();
  assert.ok(await page.getByLabel("Admin token").isVisible());
});

test("the longest name hides no column, and its handoffs open on screen", async (context) => {
  const name = "a".padEnd(63, "w");
  const headers = { Authorization: `Bearer ${manifest.admin_token}` };
  await fetch(`${manifest.admin_urls[0]}/v1/databases`, { method: "POST", headers, body: JSON.stringify({ name }) });
  const page = await openPage(context);
  await page.setViewportSize({ width: 1100, height: 300 });
  await logIn(page);
  await page.getByLabel("Search by name").fill("a");
  await page.getByRole("link", { name }).click();
  await page.getByText("None yet.").waitFor();
  const { y, height } = await page.locator("#details-title").boundingBox();
  assert.ok(y >= 0 && y + height <= 300, `the title is at y = ${y}`);
  assert.equal(await page.locator("main > section").evaluate((panel) => panel.scrollWidth - panel.clientWidth), 0);
});

test("a redraw of a row keeps its link and the selection", async (context) => {
  const database = await Database.create();
  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill(database.name);
  await waitForTexts(page, "#databases a", [database.name]);
  const link = await page.getByRole("link", { name: database.name }).elementHandle();
  await link.evaluate((element) => getSelection().selectAllChildren(element));
  const client = new Client({ connectionString: database.uri });
  await client.connect();
  context.after(() => client.end());
  await page.locator("#databases .running").waitFor();
  const actual = await link.evaluate((element) => [element.isConnected, getSelection().toString()]);
  assert.deepEqual(actual, [true, database.name]);
});

/** Lets `edit` change each answer that `page` gets from `path`. */
function editResponses(page, path, edit) {
  return page.route(
    ({ pathname }) => pathname === `/v1/${path}`,
    async (route) => {
      // The page may close during the call.
      const json = await route.fetch().then((response) => response.json()).catch(() => {});
      if (json && !json.error) edit(json);
      await (json && !json.error ? route.fulfill({ json }) : route.abort()).catch(() => {});
    },
  );
}

test("the rows keep their order under the pointer", async (context) => {
  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill("Shop-1");
  const names = Array.from({ length: 10 }, (_, index) => `Shop-1${index}`);
  await waitForTexts(page, "#databases a", names);
  await page.getByRole("link", { name: names[0] }).hover();
  await editResponses(page, "databases", ({ databases }) => databases.reverse().pop());
  for (let count = 0; count < 3; count++) await page.waitForResponse(/databases\?/);
  assert.deepEqual(await page.locator("#databases a").allTextContents(), names);
  await page.mouse.move(0, 0);
  await waitForTexts(page, "#databases a", names.slice(1).reverse());
});

/** Opens the page with only the row of a new database, which has a session. */
async function showRunningDatabase(context) {
  const database = await Database.create();
  const client = new Client({ connectionString: database.uri }).on("error", () => {});
  await client.connect();
  context.after(() => client.end());
  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill(database.name);
  await waitForTexts(page, "#databases :is(a, td:nth-child(2))", [database.name, "running"]);
  return page;
}

test("a writer on another size shows both sizes", async (context) => {
  const page = await showRunningDatabase(context);
  await editResponses(page, "databases", ({ databases }) => databases.forEach((it) => (it.size = "large")));
  await waitForTexts(page, "#databases td:nth-child(3)", ["small (large requested)"]);
});

test("a statement appears as text, without its values", async (context) => {
  const database = await Database.create();
  const client = new Client({ connectionString: database.uri });
  await client.connect();
  await client.query(`SELECT 'secret' AS "<b>name</b>"`);
  await client.end();
  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill(database.name);
  await page.getByRole("link", { name: database.name }).click();
  await waitForTexts(page, "#statements td:not(:first-child)", ["1", "1", 'SELECT ? AS "<b>name</b>"']);
});

test("a draining node counts as up", async (context) => {
  const page = await openPage(context);
  await logIn(page);
  const { id } = manifest.nodes.findLast((node) => node.role === "compute");
  const headers = { Authorization: `Bearer ${manifest.admin_token}` };
  const callDrain = (method) => fetch(`${manifest.admin_urls[0]}/v1/nodes/${id}/drain`, { method, headers });
  context.after(() => callDrain("DELETE"));
  assert.equal((await callDrain("POST")).status, 202);
  await page.locator("#nodes .draining").waitFor();
  await waitForTexts(page, "#summary", [`${manifest.nodes.length} of ${manifest.nodes.length} nodes up`]);
});

test("warning about outdated nodes is on screen", async (context) => {
  const page = await openPage(context);
  await page.setViewportSize({ width: 1100, height: 300 });
  await logIn(page);
  await page.locator("#nodes .up").last().waitFor();
  await page.route("**/*", (route) => route.abort("timedout"));
  await page.getByRole("alert").getByText("This controller does not answer").waitFor();
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  const { y } = await page.getByRole("alert").boundingBox();
  assert.ok(y >= 0 || (await page.locator("#nodes .up").count()) === 0, "the warning is off screen");
});

test("statement totals name an unreachable gateway", async (context) => {
  const page = await openPage(context, "#demo");
  await editResponses(page, "databases/demo/statements", (response) => {
    response.statements = [{ query: "marker", total_time_ms: 1, call_count: 1, row_count: 1 }];
    response.unreachable_gateways = ["gateway-9"];
  });
  await logIn(page);
  await page.locator("#statements").getByText("marker").waitFor();
  assert.match(await page.locator("body").innerText(), /gateway-9/, "the totals shrink silently");
});

test("error about a missing database can be closed", async (context) => {
  const page = await openPage(context, "#missing");
  await logIn(page);
  await page.getByRole("alert").getByText("does not exist").waitFor();
  assert.ok(await page.getByText("Close", { exact: true }).first().isVisible(), "nothing closes the error");
  await page.getByRole("alert").getByRole("link", { name: "Close" }).click();
  await page.locator("#error").waitFor({ state: "hidden" });
});

test("filter for running databases omits a stalled one", async (context) => {
  const page = await showRunningDatabase(context);
  await page.getByLabel("State").selectOption("running");
  const markAcceptors = ({ nodes }) => nodes.filter((it) => it.role === "acceptor").forEach((it) => (it.state = "down"));
  await editResponses(page, "nodes", markAcceptors);
  const countStalled = () => document.querySelector("#nodes .down") && [document.querySelectorAll(".stalled").length];
  const counts = await (await page.waitForFunction(countStalled)).jsonValue();
  assert.deepEqual(counts, [0], "a stalled database is listed");
});

/** Pauses `nodes` until `context`'s test ends. */
function pauseNodes(context, nodes) {
  for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
  context.after(() => nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
}

test("the charts show a wait's cause, and mark the events", async (context) => {
  const database = await Database.create();
  const client = new Client({ connectionString: database.uri }).on("error", () => {});
  await client.connect();
  context.after(() => client.end());
  await client.query("CREATE TABLE t (x int)");
  await database.runCommand("resize", "large");
  client.query("SELECT pg_sleep(600)").catch(() => {});
  const page = await openPage(context, `#${database.name}`);
  await logIn(page);
  const chart = page.getByRole("img", { name: "Latency by cause" });
  await chart.locator("rect.queue").first().waitFor();
  await chart.locator(".marker.wake").waitFor({ state: "attached" });
  assert.match(await chart.locator(".marker.handoff").textContent(), /an operator requested it/);
  await page.getByRole("img", { name: "Size" }).locator("title", { hasText: "large" }).first().waitFor({ state: "attached" });
  await page.locator("#events tr", { hasText: "handoff" }).getByText("to compute-large").waitFor();
  await page.locator("#statements tr", { hasText: "SELECT pg_sleep(?)" }).getByText("1 running").waitFor();
});

test("a reload keeps the search and the order, and a node that is down has a warning", async (context) => {
  const page = await openPage(context);
  await logIn(page);
  await page.getByLabel("Search by name").fill("dem");
  await page.getByRole("button", { name: "Data" }).click();
  const node = manifest.nodes.find(({ role }) => role === "page-server");
  pauseNodes(context, [node]);
  await page.reload();
  await waitForTexts(page, "#databases a, [aria-sort=descending] button", ["Data", "demo"]);
  await page.getByRole("status").getByText(`1 node down: ${node.id}`).waitFor();
});

test("a token that no controller has checked shows no earlier row", async (context) => {
  const page = await openPage(context);
  await logIn(page);
  await page.getByRole("link", { name: "demo" }).or(page.locator("#nodes td")).first().waitFor();
  await page.route("**/*", (route) => route.abort("timedout"));
  await page.getByRole("button", { name: "Forget the token" }).click();
  await logIn(page, "wrong");
  await page.getByRole("alert").getByText("This controller does not answer").waitFor();
  assert.ok(await page.getByLabel("Admin token").isVisible());
  assert.equal(await page.locator("td:visible").count(), 0);
});

test("a database without a majority of acceptors is not shown as running", async (context) => {
  const page = await showRunningDatabase(context);
  await context.test("while they are paused", async (context) => {
    pauseNodes(context, manifest.nodes.filter((node) => node.role === "acceptor").slice(1));
    await page.locator("#nodes .down").nth(1).waitFor();
    assert.equal(await page.locator("#databases .running").count(), 0);
  });
  await page.locator("#databases .running").waitFor();
});

test("a handoff that a failover ended is not shown as completed", async (context) => {
  const database = await Database.create();
  const client = new Client({ connectionString: database.uri }).on("error", () => {});
  await client.connect();
  context.after(() => client.end());
  await client.query("PREPARE pin AS SELECT 1");
  const { from_node } = await database.runCommand("move", "--no-wait");
  const page = await openPage(context, `#${database.name}`);
  await logIn(page);
  await page.locator("article .postponed").waitFor();
  pauseNodes(context, manifest.nodes.filter((node) => node.id === from_node));
  await waitForTexts(page, "article .state", ["failover"]);
  await page.getByText("writer was lost").waitFor();
});

test("a controller is blamed only if it does not serve its own files", async (context) => {
  const page = await openPage(context);
  await page.route("**/v1/**", (route) => route.abort("timedout"));
  await logIn(page);
  await page.getByRole("alert").getByText("reaches no leader with a majority").waitFor();
  await page.route("**/status.css", (route) => route.abort("timedout"));
  await page.getByRole("alert").getByText("This controller does not answer").waitFor();
});

test("nothing stays green without a majority of controllers", async (context) => {
  const page = await openPage(context);
  await logIn(page);
  const getColor = () => page.locator("#nodes .up").first().evaluate((element) => getComputedStyle(element).color);
  const green = await getColor();
  pauseNodes(context, manifest.nodes.filter((node) => node.role === "controller").slice(0, 2));
  await page.locator("#summary").getByText("State unknown").waitFor();
  assert.notEqual(await getColor(), green);
  assert.doesNotMatch(await page.getByRole("alert").textContent(), /This controller does not answer/);
});
