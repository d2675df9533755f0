const { DataSource, EntitySchema } = require("typeorm");

async function main() {
  const columns = { id: { type: Number, primary: true, generated: true }, title: { type: String } };
  const entities = [new EntitySchema({ name: "memo", columns })];
  const source = await new DataSource({ type: "postgres", url: process.env.DATABASE_URL, entities }).initialize();
  await source.synchronize();
  await source.getRepository("memo").save({ title: "first" });
  console.log(await source.getRepository("memo").findAndCount());
  await source.destroy();
}

main();
