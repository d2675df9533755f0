// A blog's queries and transactions. The argument names this run's rows.

const { execSync } = require("node:child_process");
const { and, avg, count, desc, eq, exists, ilike, inArray, lt, sql } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const schema = require("./schema");

const { authors, posts } = schema;
const database = drizzle(process.env.DATABASE_URL, { schema });
const label = process.argv[2];
const print = (value) => console.log(JSON.stringify(value));
const moveWriter = () => execSync(process.env.HANDOFF_COMMAND);

async function writeRows() {
  const rows = [{ name: label, rating: "3.25" }, { name: "guest" }];
  const [author, guest] = await database.insert(authors).values(rows).returning({ id: authors.id });
  await database.transaction(async (transaction) => {
    await transaction.select().from(authors).where(eq(authors.id, author.id)).for("update");
    const newPosts = [
      { authorId: author.id, title: 'On "quotes"', metadata: { tags: ["a", "b"] }, publishedAt: new Date(1.7e12) },
      { authorId: author.id, title: "Draft", isDraft: true },
      { authorId: guest.id, title: "Hello" },
    ];
    print(await transaction.insert(posts).values(newPosts).returning());
    moveWriter();
    await transaction.update(authors).set({ rating: sql`${authors.rating} + 1` });
    await transaction
      .transaction((savepoint) => savepoint.update(authors).set({ name: "same" }))
      .catch((error) => print(error.cause.code));
  });
  const upsert = database.insert(authors).values({ id: 1, name: "Ada" });
  await upsert.onConflictDoUpdate({ target: authors.id, set: { rating: "5" } });
  print((await database.delete(authors).where(eq(authors.id, guest.id))).rowCount);
}

async function runQueries() {
  const isOwnPost = eq(posts.authorId, authors.id);
  const selectAuthors = (fields) => database.select({ name: authors.name, ...fields }).from(authors).orderBy(authors.id);
  const isMatch = and(ilike(posts.title, "%QUOTES%"), lt(posts.publishedAt, new Date()));
  print(await database.select().from(posts).where(isMatch).orderBy(desc(posts.id)).limit(5));
  print(await selectAuthors({ postCount: count(posts.id) }).leftJoin(posts, isOwnPost).groupBy(authors.id));
  print(await selectAuthors().where(exists(database.select().from(posts).where(and(isOwnPost, posts.isDraft)))));
  print(await database.select({ rating: avg(authors.rating) }).from(authors).where(inArray(authors.id, [1, 2])));
  print(await database.$count(posts));
  const author = { columns: { createdAt: false } };
  print(await database.query.posts.findMany({ with: { author }, orderBy: posts.id }));
  const latestPosts = { orderBy: desc(posts.id), limit: 2, with: { author } };
  print(await database.query.authors.findMany({ ...author, with: { posts: latestPosts }, orderBy: authors.id }));
  print(await database.query.authors.findFirst({ ...author, with: { posts: true }, where: eq(authors.id, 1) }));
}

writeRows()
  .then(runQueries)
  .finally(() => database.$client.end());
