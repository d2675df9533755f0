// Closes a node-postgres cursor early. `outcomes.rs` describes the dialog.

const { once } = require("node:events");
const { Client } = require("pg");
const Cursor = require("pg-cursor");

async function runTransaction() {
  const client = new Client(process.env.DATABASE_URL);
  await client.connect();
  await client.query("BEGIN; INSERT INTO orders VALUES (1)");
  const cursor = client.query(new Cursor("SELECT * FROM generate_series(1, 1000)"));
  await cursor.read(10);
  console.log("ready");
  await once(process.stdin, "data");
  await cursor.close();
  await client.query("COMMIT");
  return "committed";
}

runTransaction()
  .catch((error) => error.code)
  .then((outcome) => process.stdout.write(`${outcome}\n`, () => process.exit()));
