-- Views, checks and defaults are shown in PostgreSQL's own layout.
SET TIME ZONE 'Europe/Lisbon';
CREATE TABLE shops (id int PRIMARY KEY, name varchar(20), tags text[], opened date DEFAULT current_date + 1);
CREATE TABLE sales (id bigint, shop int, amount numeric(8,2) DEFAULT -1, at timestamptz CHECK (at > '2020-07-01'), state text DEFAULT coalesce(NULL, 'new'),
  CHECK (CASE WHEN state IN ('new', 'paid') THEN amount BETWEEN -1 AND 99.5 ELSE amount IS DISTINCT FROM 0 END), CHECK (NOT state LIKE 'x%' OR -shop < 0));
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'sales'::regclass ORDER BY conname;
SELECT column_default FROM information_schema.columns WHERE table_schema = 'shown' AND column_default IS NOT NULL ORDER BY column_name;
CREATE VIEW totals AS SELECT s.name, count(*) FILTER (WHERE amount > 0), sum(amount * 2) AS twice, CASE s.id WHEN 1 THEN 'first' END AS place
  FROM shops s LEFT JOIN sales ON shop = s.id AND at >= '2024-07-01' WHERE 'a' = ANY (tags) GROUP BY ROLLUP (1, s.id) HAVING max(at) IS NOT NULL ORDER BY twice DESC NULLS LAST, 1 LIMIT 5 OFFSET 1;
CREATE VIEW ranked (sale, place) AS SELECT id, rank() OVER w, lag(amount) OVER (PARTITION BY shop ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW), extract(year FROM at AT TIME ZONE 'UTC'),
  (SELECT name FROM shops WHERE id = shop), NOT EXISTS (SELECT 1 FROM sales WHERE (id, shop) > (1, 2)) AS alone FROM sales WINDOW w AS (ORDER BY lower(state));
CREATE VIEW days AS WITH RECURSIVE d (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM d WHERE n < 3)
  SELECT n, t FROM d, shops, unnest(tags) t UNION SELECT '4', NULL EXCEPT SELECT * FROM (SELECT DISTINCT ON (shop) shop, state FROM sales) x ORDER BY n;
CREATE TABLE notes (id int, body text);
CREATE VIEW joined AS SELECT * FROM shops NATURAL JOIN notes;
CREATE VIEW merged AS SELECT id, body, other.body AS second FROM (shops FULL JOIN notes USING (id)) JOIN (SELECT 'x' AS body) other USING (body);
SELECT viewname, definition, pg_get_viewdef(viewname, true) FROM pg_views WHERE schemaname = 'shown' ORDER BY 1;
SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = 'joined'::regclass;
ALTER TABLE notes RENAME id TO shop;
ALTER TABLE notes ADD name text;
ALTER TABLE shops RENAME TO stores;
SELECT pg_get_viewdef('joined', true);
SELECT classid::regclass::text, refobjsubid, deptype FROM pg_depend WHERE refobjid = 'sales'::regclass AND classid <> 'pg_class'::regclass ORDER BY 1, 2, 3;
CREATE UNLOGGED TABLE pg_temp.brief (a int);
-- A check keeps its meaning when a column's type changes.
CREATE TABLE halves (n numeric CHECK (n / 2 > 1));
ALTER TABLE halves ALTER n TYPE int;
INSERT INTO halves VALUES (3);
-- A whole row has its table's type.
SELECT h, (SELECT h) AS again, ROW(n) FROM halves h \gdesc
SELECT 'halves'::regtype, reltype::regtype FROM pg_class WHERE oid = 'totals'::regclass;
SELECT relname FROM pg_class WHERE relname = 'absent' AND oid IN ('halves'::regclass, 'nosuch'::regclass);
SELECT n(h) FROM halves h;
CREATE SEQUENCE narrow AS smallint MINVALUE -32768;
ALTER SEQUENCE narrow AS int;
SELECT seqmin, seqmax FROM pg_sequence WHERE seqrelid = 'narrow'::regclass;
SET statement_timeout = '2min';
SELECT name, setting, unit, vartype, context, min_val, max_val, enumvals, boot_val, reset_val FROM pg_settings WHERE name IN ('statement_timeout', 'work_mem', 'temp_buffers', 'bytea_output', 'array_nulls') ORDER BY 1;
PREPARE kept (int) AS SELECT $1;
SELECT statement, from_sql FROM pg_prepared_statements;
BEGIN;
DECLARE plain CURSOR FOR SELECT g FROM generate_series(1, 3) g;
DECLARE onward NO SCROLL CURSOR WITH HOLD FOR SELECT * FROM halves;
SELECT statement, is_scrollable FROM pg_cursors ORDER BY name;
FETCH ALL plain;
FETCH BACKWARD 2 plain;
FETCH PRIOR onward;
ROLLBACK;
BEGIN;
TRUNCATE halves;
COPY halves FROM STDIN (FREEZE);
5
\.
SAVEPOINT later;
\copy halves FROM /dev/null (FREEZE)
ROLLBACK;
