// The OpenAPI document against the routes and their real replies.

const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { test } = require("node:test");
const { setTimeout } = require("node:timers/promises");
const Ajv = require("ajv/dist/2020");
const { Client } = require("pg");
const YAML = require("yaml");

const manifest = require(`${process.env.TENURE_DATA_DIR}/cluster.json`);
const headers = { Authorization: `Bearer ${manifest.admin_token}` };
const [adminUrl] = manifest.admin_urls;

async function fetchDocument() {
  const response = await fetch(`${adminUrl}/v1/openapi.yaml`);
  // The round trip gives each YAML alias its own copy.
  return JSON.parse(JSON.stringify(YAML.parse(await response.text(), { maxAliasCount: -1 })));
}

const listOperations = (document) =>
  Object.entries(document.paths).flatMap(([path, { parameters, ...operations }]) =>
    Object.entries(operations).map(([method, operation]) => ({ ...operation, path, method: method.toUpperCase() })),
  );

/** Makes a reply invalid if it lacks a documented field or has an undocumented one. */
function tightenSchemas(node, key) {
  if (typeof node !== "object" || node === null || key === "NewDatabase") return;
  for (const [childKey, child] of Object.entries(node)) tightenSchemas(child, childKey);
  if (!node.properties) return;
  node.required = Object.keys(node.properties).filter((name) => name !== "password");
  // These are only ever parts of other schemas.
  if (key !== "Settings" && key !== "DatabaseFields") node.unevaluatedProperties = false;
}

test("the document has exactly the router's paths and methods", async () => {
  const operations = listOperations(await fetchDocument());
  const paths = new Set(operations.map(({ path }) => path));
  // A router cannot list its paths, so they come from its source. Relative ones are nested.
  const source = readFileSync("crates/controller/src/admin/mod.rs", "utf8");
  const routes = [...source.matchAll(/\.route\(\s*"([^"]+)"/g)].map(([, path]) =>
    path.startsWith("/v1") ? path : `/v1/databases/{name}${path}`.replace(/\/$/, ""),
  );
  assert.deepEqual(paths, new Set(routes));
  for (const path of paths) {
    const { status, headers: replyHeaders } = await fetch(adminUrl + path.replace(/{\w+}/g, "0"), { method: "OPTIONS", headers });
    const allowed = replyHeaders.get("allow").split(",").filter((method) => method !== "HEAD");
    const documented = operations.filter((operation) => operation.path === path).map(({ method }) => method);
    assert.deepEqual([path, status, allowed.sort()], [path, 405, documented.sort()]);
  }
});

test("every operation refuses an unknown field or query parameter", async () => {
  await fetch(`${adminUrl}/v1/databases`, { method: "POST", headers, body: '{"name": "strict"}' });
  for (const { operationId, path, method } of listOperations(await fetchDocument())) {
    const inputs = [{ query: "?surplus=1", expected: /surplus/ }];
    if (method !== "GET" && operationId !== "importPages") {
      inputs.push({ body: '{"surplus": 1}', expected: /surplus/ }, { body: "[]", expected: /expected an object/ });
    }
    for (const url of manifest.admin_urls) {
      for (const { query = "", body, expected } of inputs) {
        const response = await fetch(url + path.replace("{name}", "strict").replace(/{id}|{login}/, "1") + query, { method, headers, body });
        assert.deepEqual([operationId, response.status], [operationId, 400]);
        assert.match((await response.json()).error.message, expected, operationId);
      }
    }
  }
});

test("every operation's reply matches its schema", async () => {
  const document = await fetchDocument();
  tightenSchemas(document);
  const ajv = new Ajv({ strict: false });
  const operations = new Map(listOperations(document).map((operation) => [operation.operationId, operation]));
  const uncalledIds = new Set(operations.keys());

  async function callOperation(operationId, { name = "shop", id, query, body, isRefused = false } = {}) {
    const { path, method, responses } = operations.get(operationId);
    uncalledIds.delete(operationId);
    const url = `${adminUrl}${path.replace("{name}", name).replace(/{id}|{login}/, id)}?${new URLSearchParams(query)}`;
    const response = await fetch(url, { method, headers, body: Buffer.isBuffer(body) ? body : JSON.stringify(body) });
    const bytes = Buffer.from(await response.arrayBuffer());
    const description = `${operationId}: ${response.status} ${bytes.subarray(0, 2000)}`;
    assert.equal(response.ok, !isRefused, description);
    const { content } = response.ok ? responses[response.status] : document.components.responses.Error;
    if (!content) return assert.equal(bytes.length, 0, description);
    const { schema } = content[response.headers.get("content-type")];
    if (!schema) return bytes;
    const reply = JSON.parse(bytes);
    const isValid = ajv.validate({ ...schema, components: document.components }, reply);
    assert.ok(isValid, `${JSON.stringify(ajv.errors)} in ${description}`);
    return reply;
  }

  async function pollOperation(operationId, input, isExpected) {
    while (!isExpected(await callOperation(operationId, input))) await setTimeout(10);
  }

  const { uri } = await callOperation("createDatabase", { body: { name: "shop", autoscale: false } });
  const client = new Client({ connectionString: uri }).on("error", () => {});
  await client.connect();
  await client.query("CREATE TABLE t (x)");
  const moved = await callOperation("requestHandoff");
  await pollOperation("getHandoff", moved, ({ freeze_ms }) => freeze_ms !== null);
  await client.query("CREATE TEMP TABLE pin (x)");
  const postponed = await callOperation("requestHandoff");
  await pollOperation("getHandoff", postponed, ({ blocked_by }) => blocked_by.length > 0);
  await callOperation("cancelHandoff", postponed);
  await callOperation("updateDatabase", { body: { max_sessions: 5 } });
  await callOperation("updateCluster", { body: { default_session_state: "pin" } });
  await callOperation("listStatements");
  await pollOperation("getLoad", {}, ({ samples }) => samples.length > 0);
  await callOperation("listEvents");
  await callOperation("createOperatorLogin");
  const { sessions } = await callOperation("listSessions");
  await callOperation("terminateSession", sessions[0]);
  await pollOperation("getDatabase", {}, ({ session_count }) => session_count === 0);
  for (const operationId of ["listDatabases", "listHandoffs", "getLog", "listNodes", "getStoreUsage", "rotatePassword"]) {
    await callOperation(operationId);
  }

  const { page_count, ...position } = await callOperation("getSnapshot");
  const pages = await callOperation("getPages", { query: { ...position, first: 1, count: page_count } });
  await callOperation("abandonImport", await callOperation("beginImport", { body: { name: "abandoned" } }));
  const { id } = await callOperation("beginImport", { body: { name: "copy" } });
  await callOperation("importPages", { id, query: { first: 1 }, body: pages });
  await callOperation("getImport", { id });
  await pollOperation("commitImport", { id }, ({ name }) => name === "copy");
  await callOperation("stopDatabase", { name: "copy" });
  for (const operationId of ["suspendDatabase", "resumeDatabase", "getCluster", "upgradeCluster"]) await callOperation(operationId);
  await callOperation("deleteDatabase", { name: "copy" });
  await callOperation("undeleteDatabase", { name: "copy" });
  await callOperation("restoreDatabase", { body: { lsn: position.lsn } });
  await callOperation("createLogin", { body: { name: "analyst", access: "read_only" } });
  await callOperation("listLogins");
  await callOperation("deleteLogin", { id: "analyst" });

  for (const operationId of ["beginDrain", "endDrain"]) await callOperation(operationId, { id: "compute-large-1" });
  await callOperation("replaceProcess", { id: "gateway-1" });
  const backup = await callOperation("backUpCatalog");
  await callOperation("releaseHistory");
  // These succeed only after a failure, as in tests/recovery.
  await callOperation("restoreCatalog", { body: { backup, acceptors: [] }, isRefused: true });
  for (const operationId of ["removeNode", "trustDisk"]) await callOperation(operationId, { id: "acceptor-1", isRefused: true });
  assert.deepEqual([...uncalledIds], []);
});
