SET TIME ZONE 'UTC';
SET client_encoding = 'UTF8';
SELECT * FROM books.payments WHERE id < 22 OR id > 2998 ORDER BY id;
SELECT md5(string_agg(id || reference || amount, ',' ORDER BY id)) FROM books.payments;
SELECT * FROM books.types ORDER BY a;
SELECT indexname FROM pg_indexes WHERE schemaname = 'books' ORDER BY 1;
SELECT obj_description('books.totals'::regclass, 'pg_class');
SET ROLE auditor;
SELECT * FROM books.totals ORDER BY currency;
