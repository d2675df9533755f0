// A ledger's queries and transactions. The argument names this run's rows.

const { execSync } = require("node:child_process");
const knex = require("knex")(require("./knexfile"));

const label = process.argv[2];
const print = (value) => console.log(JSON.stringify(value));
const moveWriter = () => execSync(process.env.HANDOFF_COMMAND);
const selectAccounts = () => knex("accounts").select("accounts.id", "email", "balance").orderBy("accounts.id");

async function writeRows() {
  const accounts = await knex("accounts").insert(
    [
      { email: `${label}@example.com`, balance: 20.5, settings: { theme: { name: "dark" } } },
      { email: `${label}@example.org`, plan: "paid" },
      { email: `${label}@example.net` },
    ],
    ["id", "plan", "balance", "settings", "is_active"],
  );
  print(accounts);
  await knex.transaction(async (transaction) => {
    const { id } = await transaction("accounts").where({ id: accounts[0].id }).forUpdate().first();
    await transaction("accounts").where({ id }).decrement("balance", 5).update({ updated_at: knex.fn.now() });
    moveWriter();
    const payments = accounts.map((account) => ({ account_id: account.id, amount: 5, paid_at: new Date(1.7e12) }));
    print(await transaction.batchInsert("payments", payments, 2).returning("*"));
    await transaction
      .transaction((savepoint) => savepoint("accounts").decrement("balance", 50))
      .catch((error) => print(error.code));
  });
  await knex.transaction(async (transaction) => {
    await transaction.raw("set constraints all deferred");
    moveWriter();
    for (const id of [0, 1]) print(await transaction("payments").where({ id: 1 }).update({ account_id: id }));
  });
  print(await knex("accounts").insert({ id: 1, email: label }).onConflict("id").merge().returning("email"));
  print(await knex("accounts").where({ id: accounts[2].id }).delete());
}

async function runQueries() {
  const payments = knex("payments").where("account_id", knex.ref("accounts.id"));
  print(await selectAccounts().whereILike("email", "%EXAMPLE%").whereIn("plan", ["free", "paid"]).limit(2).offset(1));
  print(await selectAccounts().whereExists(payments).whereBetween("balance", [1, 50]).whereNotNull("token"));
  print(await selectAccounts().leftJoin("payments", "account_id", "accounts.id").groupBy("accounts.id").sum("amount"));
  print(await selectAccounts().whereJsonSupersetOf("settings", { theme: { name: "dark" } }));
  print(await selectAccounts().whereRaw("created_at > now() - ?::interval", ["1 day"]));
  print(await knex.with("large", knex("payments").where("amount", ">", 5)).from("large").count().avg("amount"));
  print(await knex("payments").select("*").rowNumber("position", "id", "account_id").orderBy("id"));
  print([await knex.schema.hasTable("payments"), await knex.schema.hasColumn("accounts", "fax")]);
  print(Object.entries(await knex("payments").columnInfo()).sort());
}

writeRows()
  .then(runQueries)
  .finally(() => knex.destroy());
