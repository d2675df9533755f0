INSERT INTO authors (name, rating) VALUES ('Ada', 4);
INSERT INTO posts (author_id, title) VALUES (1, 'Notes');
