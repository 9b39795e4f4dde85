-- Run by fd38b102 on an empty cluster. It then wrote outputs.zip, a backup whose definitions spread a row
-- that is only one of a function's outputs.
CREATE TYPE account AS (id int, balance int);
CREATE FUNCTION due(n int) RETURNS TABLE (owner account, fee int) LANGUAGE sql AS 'SELECT (n, 500)::public.account, n + 6';
CREATE VIEW every_field AS SELECT * FROM due(1);
CREATE VIEW numbered AS SELECT d.* FROM (VALUES (2)) outputs (n) LEFT JOIN due(n) WITH ORDINALITY d (a) ON true;
CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(fee + balance) FROM due(1));
ALTER ROLE admin PASSWORD 'not a secret';
