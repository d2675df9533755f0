INSERT INTO accounts (email, balance) VALUES ('old@example.com', 100);
INSERT INTO payments (account_id, amount, memo) VALUES (1, 9.5, 'deposit');
