INSERT INTO books.payments (reference, amount) VALUES ('a new id', 1);
UPDATE books.payments SET amount = 0;
CREATE TABLE books.copy AS SELECT * FROM books.types;
INSERT INTO books.accounts (name) VALUES ('A new account');
UPDATE books.accounts SET balance = balance + 1 WHERE id = 1;
INSERT INTO books.payouts_2024 (id, account, amount, due) VALUES (5000, 1, 5, '2024-02-29');
DELETE FROM books.accounts WHERE id = 3;
REFRESH MATERIALIZED VIEW books.most_owed;
