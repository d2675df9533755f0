const { DataTypes, Sequelize } = require("sequelize");

async function main() {
  const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
  const Note = sequelize.define("Note", { title: { type: DataTypes.STRING, unique: true } });
  await sequelize.authenticate();
  await sequelize.sync();
  await sequelize.transaction((transaction) => Note.create({ title: "first" }, { transaction }));
  console.log(await Note.findAll({ attributes: ["id", "title"], raw: true }));
  await sequelize.close();
}

main();
