INSERT INTO projects (name, budget) VALUES ('website', 100);
INSERT INTO tickets (project_id, summary, priority) VALUES (1, 'Fix the logo', '02');
