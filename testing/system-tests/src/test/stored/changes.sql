UPDATE books.payments SET amount = amount + 1, currency = 'USD' WHERE id BETWEEN 10 AND 20;
UPDATE books.payments SET amount = amount * 2 WHERE id % 10 = 0;
DELETE FROM books.payments WHERE id = (SELECT min(id) FROM books.payments);
INSERT INTO books.types SELECT * FROM books.types;
