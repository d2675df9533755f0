// Operates the test's cluster through the `tenure` command, as a user would.

const assert = require("node:assert/strict");
const { randomUUID } = require("node:crypto");
const { setTimeout } = require("node:timers/promises");
const execFile = require("node:util").promisify(require("node:child_process").execFile);

class Database {
  name = `test_${randomUUID().replaceAll("-", "")}`;

  /** Creates a database with the default `pin` policy, unless `flags` has another. */
  static async create(...flags) {
    const database = new Database();
    database.uri = (await database.runCommand("create", "--autoscale=false", ...flags)).uri;
    return database;
  }

  async runCommand(command, ...flags) {
    const { stdout } = await execFile("tenure", ["db", command, this.name, ...flags, "--json"]);
    return JSON.parse(stdout || "{}");
  }

  async moveWriter(...flags) {
    const handoff = await this.runCommand("move", ...flags);
    assert.equal(handoff.state, "completed");
    assert.notEqual(handoff.from_node, handoff.to_node);
  }

  /** Polls until `isExpected` accepts the database's status. The test's timeout bounds the wait. */
  async waitForStatus(isExpected) {
    while (!isExpected(await this.runCommand("show"))) await setTimeout(10);
  }

  /** Stops the database once the leases of its closed sessions have ended. */
  async stopWriter() {
    await this.waitForStatus((status) => status.session_count === 0);
    await this.runCommand("stop");
  }
}

async function replaceGateway() {
  await execFile("tenure", ["node", "replace", "gateway-1"]);
}

module.exports = { Database, replaceGateway };
