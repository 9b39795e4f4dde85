CREATE TABLE t (id int PRIMARY KEY, n numeric(6,2), w numeric(9,3));
CREATE TABLE u (id int PRIMARY KEY, n numeric(6,2), w numeric(9,3));
CREATE TABLE _u (id int);
INSERT INTO t VALUES (1, 1.5, 2), (2, NULL, 3);
INSERT INTO u VALUES (1, 1, 1);
CREATE VIEW v AS SELECT id, t FROM t;
SELECT t, ARRAY[t], CASE WHEN id = 1 THEN t END, coalesce(NULL, t), ROW(t.*), ARRAY(SELECT u FROM u) FROM t \gdesc
SELECT array_agg(t), (array_agg(t))[1], array_agg(t) || array_agg(t), unnest(array_agg(t)) FROM t \gdesc
SELECT t FROM t UNION SELECT t FROM t \gdesc
WITH RECURSIVE r AS (SELECT t, 1 AS i FROM t UNION ALL SELECT t, i + 1 FROM r WHERE i < 2) SELECT t FROM r \gdesc
WITH m AS MATERIALIZED (SELECT t FROM t) SELECT t, lag(t) OVER (), greatest(t, t), nullif(t, t) FROM m \gdesc
SELECT v, t, ARRAY[v] FROM v \gdesc
SELECT s FROM (SELECT * FROM t) s \gdesc
SELECT t FROM t GROUP BY t \gdesc
UPDATE t SET n = 1 RETURNING t, ARRAY[t] \gdesc
SELECT pg_typeof(t), pg_typeof(ARRAY[t]), pg_typeof(u) FROM t LEFT JOIN u USING (id) ORDER BY id;
SELECT (x).id, (x).n FROM (SELECT t AS x FROM t UNION SELECT t FROM t) s ORDER BY 1;
SELECT (CASE WHEN id = 1 THEN t END).*, ((ARRAY[t])[1]).w FROM t ORDER BY t.id;
SELECT array_agg(t ORDER BY id), bool_and(t = ROW(id, n, w)) FROM t;
SELECT t FROM t UNION ALL SELECT u FROM u;
SELECT t FROM t UNION ALL SELECT ROW(1, 2, 3);
SELECT CASE WHEN true THEN t ELSE u END FROM t, u;
SELECT ARRAY[t, u] FROM t, u;
SELECT t = u FROM t, u ORDER BY 1;
SELECT typname, typtype, typcategory, typelem::regtype, typarray::regtype, typrelid::regclass FROM pg_type WHERE typnamespace = 'row_types'::regnamespace AND typname LIKE '%t' ORDER BY 1;
SELECT typname, oid::regtype FROM pg_type WHERE typname IN ('_t', '__u') AND typnamespace = 'row_types'::regnamespace AND typelem IN ('t'::regtype, 'u'::regtype) ORDER BY 1;
SELECT 't[]'::regtype, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'v'::regclass AND attnum = 2;
-- A statement is described before its constants are worked out, and a table is made after.
SELECT CASE WHEN true THEN n ELSE w END AS c FROM t \gdesc
CREATE TABLE filled AS SELECT CASE WHEN true THEN n ELSE w END AS c FROM t;
CREATE TABLE unfilled AS SELECT CASE WHEN true THEN n ELSE w END AS c FROM t WITH NO DATA;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('filled'::regclass, 'unfilled'::regclass) AND attnum = 1 ORDER BY 1;
