const { relations } = require("drizzle-orm");
const { boolean, index, integer, jsonb, numeric, pgTable, serial, text, timestamp } = require("drizzle-orm/pg-core");

const authors = pgTable("authors", {
  id: serial().primaryKey(),
  name: text().notNull().unique(),
  rating: numeric({ precision: 4, scale: 1 }).notNull().default("1.5"),
  createdAt: timestamp("created_at").notNull().defaultNow(),
});

const posts = pgTable(
  "posts",
  {
    id: integer().primaryKey().generatedAlwaysAsIdentity({ startWith: 100 }),
    authorId: integer("author_id")
      .notNull()
      .references(() => authors.id, { onDelete: "cascade" }),
    title: text().notNull(),
    isDraft: boolean("is_draft").notNull().default(false),
    metadata: jsonb(),
    publishedAt: timestamp("published_at", { withTimezone: true }),
  },
  (table) => [index("posts_author_index").on(table.authorId, table.publishedAt.desc())],
);

const authorRelations = relations(authors, ({ many }) => ({ posts: many(posts) }));
const postRelations = relations(posts, ({ one }) => ({
  author: one(authors, { fields: [posts.authorId], references: [authors.id] }),
}));

module.exports = { authors, posts, authorRelations, postRelations };
