// node-postgres and its pool, with default settings. Its parameters are untyped text, and its
// statements unnamed, so the writer moves under the default `pin` policy.

const assert = require("node:assert/strict");
const { Readable } = require("node:stream");
const { text } = require("node:stream/consumers");
const { pipeline } = require("node:stream/promises");
const { test } = require("node:test");
const { Client, Pool } = require("pg");
const copyStreams = require("pg-copy-streams");
const Cursor = require("pg-cursor");
const { Database, replaceGateway } = require("tenure_cli");

const ENDLESS_QUERY = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT";

async function connect(database, options) {
  const client = new Client({ connectionString: database.uri, ...options });
  await client.connect();
  return client;
}

function testWithClient(name, run) {
  test(name, { timeout: 60_000 }, async (context) => {
    const database = await Database.create();
    const client = await connect(database);
    context.after(() => client.end());
    await client.query("CREATE TABLE items (id serial PRIMARY KEY, n integer UNIQUE)");
    await run(database, client);
  });
}

async function queryRow(client, text, values) {
  return (await client.query({ text, values, rowMode: "array" })).rows[0];
}

testWithClient("values round-trip through a handoff and a wake", async (database, client) => {
  // The driver returns `int8` as a string, and writes a `Date` in the process's time zone.
  const columns = [
    ["bigint", "9007199254740993"],
    ["double precision", 1e-7],
    ["text", "007"],
    ["text", "7"],
    ["bytea", Buffer.from([0, 255, 92])],
    ["boolean", false],
    ["timestamptz", new Date("2024-05-06T07:08:09.123Z")],
    ["timestamp", new Date(2024, 4, 6, 1, 8, 9)],
    ["date", new Date(2024, 4, 6)],
    ["uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    ["jsonb", { a: [1, null, "é"] }],
    ["integer", null],
  ];
  const values = columns.map(([, value]) => value);
  await client.query(`CREATE TABLE kinds (${columns.map(([type], index) => `c${index} ${type}`)})`);
  await database.moveWriter();
  await client.query(`INSERT INTO kinds VALUES (${values.map((_, index) => `$${index + 1}`)})`, values);
  await client.end();
  await database.stopWriter();
  const pool = new Pool({ connectionString: database.uri });
  assert.deepEqual(await queryRow(pool, "SELECT * FROM kinds"), values);
  assert.deepEqual(await queryRow(pool, "SELECT * FROM kinds WHERE c6 = $1", [values[6]]), values);
  await pool.end();
});

testWithClient("untyped parameters take the type of their context", async (_, client) => {
  await client.query("INSERT INTO items (n) VALUES ($2), ($1)", [10, 9]);
  const query = "SELECT $1::int, $2::text, count(*) > $3 FROM items WHERE n + 0 = ANY($4)";
  assert.deepEqual(await queryRow(client, query, [1, 1, 1, [9, 10]]), [1, "1", true]);
  const page = "SELECT n FROM items ORDER BY id LIMIT $1 OFFSET $2";
  assert.deepEqual(await queryRow(client, page, [1, 1]), [10]);
});

testWithClient("a script is atomic and returns each result", async (_, client) => {
  const insert = "INSERT INTO items (n) VALUES (1)";
  await assert.rejects(client.query(`${insert}; ${insert}`), { code: "23505" });
  const results = await client.query(`${insert}; UPDATE items SET n = 2; SELECT n FROM items`);
  const tags = results.map(({ command, rowCount }) => `${command} ${rowCount}`);
  assert.deepEqual(tags, ["INSERT 1", "UPDATE 1", "SELECT 1"]);
});

testWithClient("a named statement pins until its policy is overridden", async (database, client) => {
  const query = { name: "echo", text: "SELECT $1::int AS n", values: [2] };
  await client.query(query);
  await database.runCommand("move", "--no-wait");
  await database.waitForStatus(({ handoff }) => handoff.state === "postponed");
  const { handoff } = await database.runCommand("show");
  assert.equal(handoff.blocked_by[0].reason, "prepared_statement");
  assert.match(handoff.hint, /migrate/);
  await database.runCommand("cancel-handoff");
  await database.moveWriter("--session-state=migrate");
  assert.deepEqual((await client.query(query)).rows, [{ n: 2 }]);
});

testWithClient("a cursor reads part of an endless result", async (database, client) => {
  const cursor = client.query(new Cursor(`${ENDLESS_QUERY} n * $1 AS n FROM r`, [2]));
  assert.deepEqual(await cursor.read(2), [{ n: 2 }, { n: 4 }]);
  assert.deepEqual((await cursor.read(5000)).at(-1), { n: 10004 });
  await cursor.close();
  await database.moveWriter();
});

testWithClient("COPY streams in and out", async (database, client) => {
  const lines = Array.from({ length: 20_000 }, (_, index) => `${index + 1},${-index - 1}\n`);
  const input = client.query(copyStreams.from("COPY items FROM STDIN WITH CSV"));
  await pipeline(Readable.from(lines), input);
  assert.equal(input.rowCount, lines.length);
  await database.moveWriter();
  const output = client.query(copyStreams.to("COPY items TO STDOUT WITH CSV"));
  assert.equal(await text(output), lines.join(""));
});

testWithClient("timeouts from the startup packet apply", async (database) => {
  const client = await connect(database, { statement_timeout: 50 });
  await database.moveWriter();
  await assert.rejects(client.query(`${ENDLESS_QUERY} count(*) FROM r`), { code: "57014" });
  await client.end();

  const idle = await connect(database, { idle_in_transaction_session_timeout: 50 });
  const error = new Promise((resolve) => idle.on("error", resolve));
  await idle.query("BEGIN; INSERT INTO items (n) VALUES (1)");
  assert.equal((await error).code, "25P03");
});

testWithClient("a pool loses no insert in handoffs and replacements", async (database, client) => {
  const pool = new Pool({ connectionString: database.uri });
  let [rowCount, isStopping] = [0, false];
  const insertItems = async () => {
    while (!isStopping) await pool.query("INSERT INTO items (n) VALUES ($1)", [++rowCount]);
  };
  const moveWriter = async () => {
    for (let count = 0; count < 5; count++) {
      await Promise.all([database.moveWriter(), replaceGateway()]);
    }
  };
  const workers = Array.from({ length: 20 }, insertItems);
  await Promise.all([...workers, moveWriter().finally(() => (isStopping = true))]);
  await pool.end();
  const expected = [`${rowCount}`, rowCount];
  assert.deepEqual(await queryRow(client, "SELECT count(*), max(n) FROM items"), expected);
});
