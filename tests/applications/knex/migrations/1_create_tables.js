exports.up = (knex) =>
  knex.schema
    .createTable("accounts", (table) => {
      table.increments();
      table.string("email", 40).notNullable().unique();
      table.integer("balance");
      table.enu("plan", ["free", "paid"]).defaultTo("free");
      table.string("fax");
      table.timestamps(true, true);
    })
    .createTable("payments", (table) => {
      table.bigIncrements();
      table.integer("account_id").index().references("accounts.id").onDelete("CASCADE").deferrable("immediate");
      table.decimal("amount").notNullable();
      table.string("memo").notNullable().unique();
    });

exports.down = (knex) => knex.schema.dropTable("payments").dropTable("accounts");
