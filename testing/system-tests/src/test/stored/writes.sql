INSERT INTO books.payments (reference, amount) VALUES ('a new id', 1);
UPDATE books.payments SET amount = 0;
CREATE TABLE books.copy AS SELECT * FROM books.types;
