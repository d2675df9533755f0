ALTER TABLE "posts" DROP CONSTRAINT "posts_title_unique";--> statement-breakpoint
ALTER TABLE "authors" ALTER COLUMN "name" SET DATA TYPE text;--> statement-breakpoint
ALTER TABLE "authors" ALTER COLUMN "rating" SET DATA TYPE numeric(4, 1);--> statement-breakpoint
ALTER TABLE "authors" ALTER COLUMN "rating" SET DEFAULT '1.5';--> statement-breakpoint
ALTER TABLE "authors" ALTER COLUMN "rating" SET NOT NULL;--> statement-breakpoint
ALTER TABLE "posts" ADD COLUMN "is_draft" boolean DEFAULT false NOT NULL;--> statement-breakpoint
ALTER TABLE "posts" ADD COLUMN "metadata" jsonb;--> statement-breakpoint
ALTER TABLE "posts" ADD COLUMN "published_at" timestamp with time zone;--> statement-breakpoint
CREATE INDEX "posts_author_index" ON "posts" USING btree ("author_id","published_at" DESC NULLS LAST);