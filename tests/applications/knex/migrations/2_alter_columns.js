exports.up = (knex) =>
  knex.schema
    .alterTable("accounts", (table) => {
      table.decimal("balance", 12, 2).notNullable().defaultTo(0).alter();
      table.check("balance >= 0", [], "balance_not_negative");
      table.jsonb("settings").defaultTo({});
      table.uuid("token").defaultTo(knex.fn.uuid());
      table.boolean("is_active").defaultTo(true);
      table.dropColumn("fax");
    })
    .alterTable("payments", (table) => {
      table.dropUnique("memo");
      table.setNullable("memo");
      table.renameColumn("memo", "note");
      table.datetime("paid_at");
    });

exports.down = (knex) => knex.schema.alterTable("payments", (table) => table.dropColumn("paid_at"));
