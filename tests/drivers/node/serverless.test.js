// The HTTP mode of @neondatabase/serverless, against the test's own gateway.

const assert = require("node:assert/strict");
const { test } = require("node:test");
const { neon, neonConfig } = require("@neondatabase/serverless");
const { Database } = require("tenure_cli");

const ENDLESS_QUERY = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";
const cluster = require(`${process.env.TENURE_DATA_DIR}/cluster.json`);
const [httpUrl] = cluster.http_urls;
neonConfig.fetchEndpoint = `${httpUrl}/sql`;

async function createShop(...flags) {
  const database = await Database.create(...flags);
  const sql = neon(database.uri);
  await sql`CREATE TABLE items (id integer PRIMARY KEY, name text)`;
  return { database, sql };
}

async function listIds(sql) {
  return (await sql`SELECT id FROM items ORDER BY id`).map((row) => row.id);
}

async function postBody(database, body, headers = {}) {
  headers = { "Neon-Connection-String": database.uri, ...headers };
  const response = await fetch(neonConfig.fetchEndpoint, { method: "POST", headers, body });
  return { status: response.status, ...(await response.json()) };
}

test("parameters and results keep their values and types", async () => {
  const { sql } = await createShop();
  const row = {
    text: "a'\"\\\n[é😀",
    empty: "",
    missing: null,
    flag: true,
    big: "9007199254740993",
    bytes: Buffer.from([0, 255]),
    time: new Date("2026-03-04T05:06:07.089Z"),
    document: { a: [1, "x"] },
    list: [1, null, 3],
  };
  const rows = await sql`SELECT ${row.text}::text AS text, ${row.empty}::text AS empty, ${row.missing}::int AS missing,
    ${row.flag}::boolean AS flag, ${row.big}::bigint AS big, ${row.bytes}::bytea AS bytes,
    ${row.time}::timestamptz AS time, ${row.document}::jsonb AS document, ${row.list}::int[] AS list`;
  assert.deepEqual(rows, [row]);
});

test("full results have the command, row count and fields", async () => {
  const { database } = await createShop();
  const sql = neon(`${database.uri}?sslmode=require&options=-c%20TimeZone%3DAsia/Tokyo`, { fullResults: true, arrayMode: true });
  for (const [query, ...expected] of [
    ["INSERT INTO items VALUES (1, 'a'), (2, 'b')", "INSERT", 2, [], []],
    ["SELECT * FROM items ORDER BY id", "SELECT", 2, [23, 25], [[1, "a"], [2, "b"]]],
    ["DELETE FROM items WHERE id = 9 RETURNING id", "DELETE", 0, [23], []],
    ["CREATE INDEX ON items (name)", "CREATE", null, [], []],
    ["SHOW TimeZone", "SHOW", null, [25], [["Asia/Tokyo"]]],
    ["", null, null, [], []],
  ]) {
    const { command, rowCount, fields, rows } = await sql.query(query);
    assert.deepEqual([command, rowCount, fields.map((field) => field.dataTypeID), rows], expected);
  }
});

test("a batch is one transaction with its options", async () => {
  const { sql } = await createShop();
  const insert = (id) => sql`INSERT INTO items VALUES (${id}) RETURNING id`;
  assert.deepEqual(await sql.transaction([]), []);
  assert.deepEqual(await sql.transaction([insert(1), insert(2)]), [[{ id: 1 }], [{ id: 2 }]]);
  const inserts = Array.from({ length: 3000 }, (_, index) => insert(3000 - index));
  await assert.rejects(sql.transaction(inserts), { code: "23505", constraint: "items_pkey", table: "items" });
  await assert.rejects(sql.transaction([insert(3), sql`SHOW missing`]), { code: "42704" });
  await assert.rejects(sql.transaction([insert(3), sql`COMMIT`, insert(1)]), { code: "0A000" });
  await assert.rejects(sql.transaction([insert(3)], { readOnly: true, deferrable: true }), { code: "25006" });
  assert.deepEqual(await listIds(sql), [1, 2]);
  const [[row]] = await sql.transaction([sql`SHOW transaction_isolation`], { isolationLevel: "ReadCommitted" });
  assert.equal(row.transaction_isolation, "read committed");
});

test("a request wakes its database, and leaves neither state nor a lease", async () => {
  const { database, sql } = await createShop();
  await sql`CREATE TEMP TABLE scratch (n int)`;
  await sql`SET TimeZone = 'Asia/Tokyo'`;
  await assert.rejects(sql`SELECT * FROM scratch`, { code: "42P01", position: "15" });
  await database.stopWriter();
  assert.deepEqual(await sql`SELECT current_setting('TimeZone') AS zone`, [{ zone: "UTC" }]);
});

test("a wrong, foreign or rotated password is refused", async () => {
  const [{ database, sql }, other] = [await createShop(), await createShop()];
  for (const change of [
    { password: "wrong" },
    { username: "nobody" },
    { pathname: "/missing" },
    { username: other.database.name, pathname: `/${other.database.name}` },
  ]) {
    const uri = Object.assign(new URL(database.uri), change).href;
    await assert.rejects(neon(uri)`SELECT ${"x".repeat(1 << 20)}`, { code: "28P01" });
  }
  const { uri } = await database.runCommand("reset-password");
  await assert.rejects(listIds(sql), { code: "28P01" });
  assert.deepEqual(await listIds(neon(uri)), []);
  await database.runCommand("suspend");
  await assert.rejects(listIds(neon(uri)), { code: "55000" });
});

test("a read-only login and the database's statement timeout apply", async () => {
  const { database, sql } = await createShop();
  const headers = { Authorization: `Bearer ${cluster.admin_token}`, "Content-Type": "application/json" };
  const body = JSON.stringify({ name: "analyst", access: "read_only" });
  const response = await fetch(`${cluster.admin_urls[0]}/v1/databases/${database.name}/logins`, { method: "POST", headers, body });
  const reader = neon((await response.json()).uri);
  await assert.rejects(reader`INSERT INTO items VALUES (1)`, { code: "25006" });
  assert.deepEqual(await listIds(reader), []);
  await database.runCommand("update", "--statement-timeout=50ms");
  await assert.rejects(sql.transaction([sql`SET statement_timeout = 0`, sql.query(ENDLESS_QUERY)]), { code: "57014" });
});

test("a running request counts toward max_sessions until its client disconnects", async () => {
  const { database, sql } = await createShop("--max-sessions=1");
  await database.stopWriter();
  const controller = new AbortController();
  const failure = assert.rejects(sql.query(ENDLESS_QUERY, [], { fetchOptions: { signal: controller.signal } }), /abort/i);
  await database.waitForStatus((status) => status.running_request_count === 1);
  await assert.rejects(listIds(sql), { code: "53300" });
  controller.abort();
  await failure;
  await database.stopWriter();
});

test("a response that is too large hides no commit", async () => {
  const { sql } = await createShop();
  const selectLargeResult = () => sql`SELECT repeat('x', 1000000) FROM generate_series(1, 80)`;
  await assert.rejects(selectLargeResult(), { code: "54000" });
  const batch = sql.transaction([sql`INSERT INTO items VALUES (1)`, selectLargeResult()]);
  await assert.rejects(batch, { code: "08007", detail: /exceeds the limit/ });
});

test("bad requests get clear errors and have no effect", async () => {
  const { database, sql } = await createShop();
  const query = "INSERT INTO items VALUES ($1)";
  for (const [code, body, headers] of [
    ["08P01", "{"],
    ["08P01", {}],
    ["08P01", { query, params: [1], queries: [] }],
    ["08P01", { query, params: [] }],
    ["08P01", { query, params: [[1]] }],
    ["08P01", { query, params: Array(70000).fill(1) }],
    ["08P01", { query: `${query}\0 --`, params: [1] }],
    ["08P01", { query, params: [1] }, { "Neon-Connection-String": "shop" }],
    ["08P01", { query, params: [1] }, { "Neon-Array-Mode": "false" }],
    ["08P01", { queries: [{ query, params: [1] }] }, { "Neon-Batch-Isolation-Level": "Snapshot" }],
    ["22P02", { query, params: ["one"] }],
    ["42601", { query: "INSERT INTO items VALUES (1); SELECT 1" }],
    ["0A000", { query: "/* first */ begin" }],
    ["0A000", { query: "COPY items FROM STDIN" }],
    ["54000", { queries: Array(10001).fill({ query: "" }) }],
    ["54000", { query, params: ["1".padEnd(33 << 20)] }],
  ]) {
    const error = await postBody(database, typeof body === "string" ? body : JSON.stringify(body), headers);
    assert.deepEqual([error.status, error.code], [400, code], error.message);
  }
  assert.equal((await fetch(neonConfig.fetchEndpoint)).status, 405);
  assert.equal((await fetch(httpUrl, { method: "POST" })).status, 404);
  assert.deepEqual(await listIds(sql), []);
  const number = "12345678901234567890.123456789";
  const { rows } = await postBody(database, `{"query": "SELECT $1::numeric", "params": [${number}]}`);
  assert.deepEqual(rows, [[number]]);
});
