-- One statement to a line, over the tables of edge-values.sql. Writes are rolled back.
SELECT * FROM t JOIN u USING (id, b) ORDER BY id
SELECT id, k FROM (SELECT id, k FROM t) x NATURAL FULL JOIN (SELECT id, g AS k FROM u) y ORDER BY 1, 2
SELECT j.id, count(*) FROM (t LEFT JOIN u USING (id)) j GROUP BY 1 ORDER BY 1
SELECT FROM t
SELECT id, s, n FROM t GROUP BY id ORDER BY id
SELECT id, s, grouping(b) FROM t GROUP BY id, ROLLUP (b) ORDER BY 1, 3
SELECT 'x' AS tag, count(*) FROM t GROUP BY ROLLUP (1) ORDER BY 1
SELECT count(*) FROM t WHERE false GROUP BY ()
SELECT k, b, count(*) FROM u WHERE false GROUP BY GROUPING SETS ((k), (), ())
SELECT k, b FROM u GROUP BY DISTINCT ROLLUP (k, b), ROLLUP (k) ORDER BY 1, 2
SELECT 1 FROM t HAVING true
SELECT k, (SELECT max(u.id) + count(*) FROM t WHERE t.k = u.k) FROM u GROUP BY k ORDER BY 1
SELECT k, sum(sum(id)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*)) FROM u GROUP BY k ORDER BY 1
SELECT string_agg(DISTINCT v, ',' ORDER BY v DESC), array_agg(DISTINCT k ORDER BY k) FROM u
SELECT id, sum(k) OVER w, sum(k) OVER (w ROWS 1 PRECEDING), count(*) OVER p FROM u WINDOW p AS (PARTITION BY b), w AS (p ORDER BY id) ORDER BY id
SELECT id, lag(k, h) OVER (ORDER BY id), lead(n, -1, 0) OVER (ORDER BY id) FROM u ORDER BY id
SELECT sum(k) OVER (ORDER BY id ROWS -1 PRECEDING) FROM t
SELECT k FROM u ORDER BY k FETCH FIRST 2 ROWS WITH TIES
SELECT id FROM t ORDER BY id LIMIT (SELECT max(k) FROM u) OFFSET NULL
SELECT id FROM t LIMIT -1
SELECT 'a', NULL, id FROM t ORDER BY n DESC, id LIMIT 2.5
SELECT DISTINCT ON (k % 2, b) k % 2, b FROM u
SELECT NULL UNION SELECT 1 UNION ALL SELECT 2.50 UNION SELECT '3' ORDER BY 1
(SELECT id FROM t ORDER BY id LIMIT 2) EXCEPT (SELECT id FROM u ORDER BY id LIMIT 1) UNION ALL VALUES (7) ORDER BY 1
VALUES (1, 'a'), (2.5, NULL) ORDER BY -column1
SELECT * FROM (VALUES (1, date '2024-01-01'), (2, '2024-02-02')) v(a, b) WHERE a > 1
SELECT t.id, v.* FROM t, LATERAL (VALUES (t.k), (t.h)) v(x) ORDER BY 1, 2
WITH c AS (SELECT random() AS r) SELECT a.r = b.r FROM c a, c b
WITH c AS (SELECT k FROM u) SELECT id, (SELECT count(*) FROM c WHERE c.k = t.k) FROM t ORDER BY id
SELECT id, (WITH c AS (SELECT k FROM u WHERE u.id > t.id) SELECT count(*) FROM c a, c b WHERE a.k = b.k) FROM t ORDER BY id
WITH RECURSIVE r(i, p) AS (SELECT 1, ARRAY[1] UNION ALL SELECT i + 1, p || (i + 1) FROM r WHERE NOT 4 = ANY (p)) SELECT * FROM r ORDER BY i
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT * FROM r LIMIT 3
WITH RECURSIVE a AS (SELECT i * 2 AS j FROM b), b(i) AS (VALUES (1) UNION SELECT (i + 1) % 3 FROM b) SELECT * FROM a ORDER BY 1
SELECT id, (k, s) IN ((1, 'a'), (2, NULL)), (k, h) < (1, 2), (k, h) IS DISTINCT FROM (1, 1), (k, h) IS NULL, (k, h) IS NOT NULL FROM u ORDER BY id
SELECT id, (k, h) = (SELECT k, h FROM u WHERE u.id = t.id), (k, h) < ALL (SELECT k, h FROM u WHERE id > 8), s LIKE ANY (SELECT s || '%' FROM u WHERE id > 8) FROM t ORDER BY id
SELECT id, k BETWEEN SYMMETRIC 3 AND 0, k = ANY (ARRAY[1, h]), v = ANY ('{A,ab}'), n > ALL ('{0,1}'), k <> ALL (ARRAY[]::int[]) FROM t ORDER BY id
SELECT ARRAY(SELECT s FROM u ORDER BY id DESC LIMIT 3), ARRAY(SELECT k FROM u WHERE false), (ARRAY[1, 2, 3])[2:], (ARRAY[1, 2, 3])[:2], ARRAY['1', '2']::int[]
SELECT count(u), count(DISTINCT (u.k, u.b)) FROM t LEFT JOIN u ON u.id = t.id + 5
SELECT (x.r).f1, (x.r).* FROM (SELECT ROW(id, s) AS r FROM t) x ORDER BY 1
SELECT ROW(id, s, n), ROW(x.*) FROM (SELECT id, s, n FROM t) x ORDER BY id
SELECT id, generate_series(1, k) AS g FROM u ORDER BY 1, 2
SELECT generate_series(1, 3), unnest(ARRAY['a', 'b'])
SELECT k, generate_series(1, count(*)) FROM u GROUP BY k ORDER BY 1, 2
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY x(a, b, n) ORDER BY n
SELECT id, w.* FROM t LEFT JOIN unnest(string_to_array(s, ',')) WITH ORDINALITY w ON true ORDER BY 1, 3
SELECT * FROM abs(-1) a, ROWS FROM (generate_series(1, 2), lower('A')) b ORDER BY 2
SELECT day::date FROM generate_series(date '2024-02-27', '2024-03-01', '1 day') day ORDER BY 1
SELECT count(*) FROM (SELECT CASE floor(random() * 3) WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END AS c FROM generate_series(1, 200)) x WHERE c IS NULL
SELECT id, CASE WHEN id > 100 THEN 'x'::text::int ELSE id END FROM t WHERE id < 0 OR true ORDER BY id
SELECT interval '1' day, interval '1:30' minute to second, '1.55'::interval(1), make_interval(days => 2, mins => 3)
SELECT s COLLATE "C" OPERATOR(pg_catalog.~) '^a', pg_catalog.length(s)::pg_catalog.int8, int8(k), text(k) FROM t ORDER BY id
SELECT (d, d + 3) OVERLAPS (date '2024-03-01', date '2024-04-01'), overlay(s PLACING 'X' FROM 2), s LIKE '!_%' ESCAPE '!', s SIMILAR TO '(a|S)%' FROM t ORDER BY id
SELECT id, s FROM t WHERE k > 0 ORDER BY n DESC LIMIT 2 FOR UPDATE
SELECT t.id, u.id FROM t JOIN u ON u.k = t.k ORDER BY 1, 2 FOR UPDATE OF u
SELECT id FROM t WHERE k = 3000000000 OR g = -250 OR n = '33.330' OR h = 7.0 OR v = 'much too long' ORDER BY id
SELECT id FROM t WHERE id = '1x'
INSERT INTO u VALUES (1) ON CONFLICT (s) DO NOTHING
INSERT INTO u VALUES (20, 1.5), (21, '2'), (22, DEFAULT) RETURNING id, k
INSERT INTO u (id, v) VALUES (20, 'much too long')
INSERT INTO u (id, s) VALUES (generate_series(20, 22), 'a')
INSERT INTO u (id, d, s) SELECT id + 20, '2024-01-01', NULL FROM t ORDER BY id LIMIT 2
INSERT INTO u (id, k) VALUES (2, 5), (20, 6) ON CONFLICT ON CONSTRAINT u_pkey DO UPDATE SET (k, s) = (excluded.k, (SELECT max(s) FROM t)) WHERE u.k IS NULL RETURNING *
WITH c AS (SELECT id, k FROM t) UPDATE u SET k = c.k FROM c WHERE c.id = u.id RETURNING c.*, u.h, (SELECT count(*) FROM c)
UPDATE u SET (k, s) = (SELECT k, s FROM t WHERE t.id = u.id + 3)
UPDATE u SET k = (SELECT max(k) FROM u) + id RETURNING (SELECT max(k) FROM u)
DELETE FROM u USING t WHERE t.id = u.k RETURNING t.s, u.id
MERGE INTO u USING t ON u.k = 1 WHEN MATCHED THEN UPDATE SET s = t.s
MERGE INTO u USING (VALUES (2, 'x'), (3, 'y'), (30, 'z'), (31, NULL)) v(i, s) ON u.id = v.i WHEN MATCHED AND u.k = 1 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET s = v.s WHEN NOT MATCHED AND v.s IS NOT NULL THEN INSERT (id, s) VALUES (i, s)
SELECT unnest(string_to_array(s, ',')) AS part, count(*), generate_series(1, 2) FROM t GROUP BY 1 ORDER BY 1, 3
SELECT generate_series(1, generate_series(1, 3)), generate_series(5, 6)
SELECT ARRAY[[1, 2], [3, k]], (ARRAY[ARRAY[1, 2], ARRAY[3, 4]])[2][1], ARRAY[['1']]::int[], 3 = ANY (ARRAY[[1], [3]]) FROM t ORDER BY id
SELECT id, count(*) OVER (ORDER BY g RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM e ORDER BY id
SELECT m[2][1], m[1:1][2:], m[2][1:1], (m[2:])[1][2], m[1] FROM (SELECT ARRAY[[1, 2], [3, 4]] AS m) x
SELECT right(s, k) FROM e WHERE k IS DISTINCT FROM -2147483648
SELECT id, (k, v) IN ((2, 'a'), (3, 'a'), (4, 'a'), (5, 'a'), (6, 'a'), (7, 'a'), (8, 'a'), (9, 'a'), (10, 'a'), (11, 'a'), (12, 'a'), (13, 'a'), (14, 'a'), (15, 'a'), (16, 'a'), (0, ''), (NULL, 'ab'), (3000000000, NULL)), (n, s) NOT IN ((2, 'a'), (3, 'a'), (4, 'a'), (5, 'a'), (6, 'a'), (7, 'a'), (8, 'a'), (9, 'a'), (10, 'a'), (11, 'a'), (12, 'a'), (13, 'a'), (14, 'a'), (15, 'a'), (16, 'a'), (1.0, 'a')) FROM u
DELETE FROM u WHERE (id, s) IN ((2, 'a'), (3, 'a'), (4, 'a'), (5, 'a'), (6, 'a'), (7, 'a'), (8, 'a'), (9, 'a'), (10, 'a'), (11, 'a'), (12, 'a'), (13, 'a'), (14, 'a'), (15, 'a'), (16, 'a'), (1, 'b')) OR (k, s) IN ((2, 'a'), (3, 'a'), (4, 'a'), (5, 'a'), (6, 'a'), (7, 'a'), (8, 'a'), (9, 'a'), (10, 'a'), (11, 'a'), (12, 'a'), (13, 'a'), (14, 'a'), (15, 'a'), (16, 'a'), (1.0, 'a'))
SELECT id FROM e WHERE NOT NULL > k * 2
UPDATE u SET s = 'taken' WHERE id IN (SELECT id FROM u WHERE k > 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id
DELETE FROM u WHERE id = (SELECT x.id FROM u x ORDER BY n, id LIMIT 1 FOR UPDATE) RETURNING *
WITH next AS (SELECT * FROM u WHERE b ORDER BY id LIMIT 1 FOR UPDATE NOWAIT) UPDATE u SET k = next.h FROM next WHERE next.id = u.id
WITH next AS (SELECT id FROM u ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) DELETE FROM u WHERE id IN (SELECT id FROM next)
WITH w AS (INSERT INTO u (id) VALUES (2), (40) ON CONFLICT DO NOTHING RETURNING id) SELECT id, true FROM w UNION ALL SELECT id, false FROM u WHERE id IN (2, 40)
WITH w AS (DELETE FROM u WHERE false RETURNING n) SELECT count(*), sum(n) FROM w
WITH c AS (SELECT id FROM t WHERE b), w AS (UPDATE u SET k = 9 FROM c WHERE c.id = u.id RETURNING u.id, u.k) SELECT * FROM w a JOIN w b USING (k) JOIN c ON c.id = a.id
WITH w AS (DELETE FROM u WHERE b) SELECT 1

-- An inner ORDER BY that the outer query relies on.
SELECT string_agg(s, ','), array_agg(id) FROM (SELECT * FROM t ORDER BY n DESC, id) x
SELECT b, array_agg(id) FROM (SELECT * FROM u ORDER BY n DESC, id) x GROUP BY b
SELECT id, row_number() OVER () FROM (SELECT * FROM t ORDER BY f) x
WITH c AS (SELECT * FROM t ORDER BY d DESC) SELECT id FROM c WHERE k > 0 LIMIT 2
SELECT DISTINCT ON (b) b, id FROM (SELECT * FROM u ORDER BY b, id DESC) x
SELECT array_agg(x) FROM (SELECT unnest(ARRAY[k, h, 9]) x FROM t ORDER BY id DESC) y

-- Expressions that must match each other.
SELECT (SELECT max(x.id) FROM t x WHERE x.k = u.k), count(*) FROM u GROUP BY 1
SELECT (SELECT max(x.id) FROM t x WHERE x.k = u.k), count(*) FROM u GROUP BY (SELECT max(x.id) FROM t x WHERE x.k = u.k)
SELECT DISTINCT EXISTS (SELECT FROM t WHERE t.k = u.k) FROM u ORDER BY EXISTS (SELECT FROM t WHERE t.k = u.k)
SELECT DISTINCT ON ((SELECT 1)) id FROM u ORDER BY (SELECT 1), id
SELECT u.k + 1, coalesce(v, 'x') || '!' FROM u GROUP BY k + 1, coalesce(u.v, 'x')
SELECT v::text, length(v) FROM u GROUP BY v::text
SELECT v::text = 'ab', k::bigint > 1, n::numeric + 1 FROM u GROUP BY v::text, k::bigint, n::numeric
SELECT k > 0 AND b AND h > 0 FROM u GROUP BY k > 0 AND b, h
SELECT id, count(*) FROM t FULL JOIN u USING (id) GROUP BY id
SELECT u::text FROM u GROUP BY u.id ORDER BY id
SELECT count(*) FROM u GROUP BY u

-- Expressions that are never evaluated.
SELECT CASE WHEN true THEN 1 ELSE 1 / 0 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1
SELECT id FROM t WHERE k / 0 = 1 AND false
SELECT id FROM t WHERE k / 0 = 1 OR true
SELECT a FROM (SELECT id AS a, 1 / (k - k) AS b FROM t) x
SELECT EXISTS (SELECT 1 / (k - k) FROM t)
SELECT id FROM t WHERE k <> 0 AND 10 / k > 1
SELECT id FROM t WHERE k = 0 OR 10 / k > 1

-- Odd corners of the grammar.
SELECT 1 AS "select", 2 "a""b", 3 value, 4 end, - - 5, 2 ^ 3 ^ 2, -2 ^ 2, 1 +- 2, 5 % -3, 1::text::int, NOT true IS NULL, 1 = 1 IS TRUE, 1 ISNULL, ~ 1 + 1, @ -1, 1 << 2 + 1
SELECT 1. + .5, 1.e2, 00012, 1e-3, -0, -0.0, -9223372036854775808, (-2147483648)::int, 'a' 'b'
SELECT 1. + .5, 1.e2, 00012, 1e-3, -0, -0.0, -9223372036854775808, $$a'b$$, N'x ', 'abc'::char(5) || 'd', 'ab '::char(3) = 'ab'
SELECT count(ALL k), count(*) FILTER (WHERE true) OVER () FROM ONLY t AS x LIMIT ALL OFFSET 0 ROWS
SELECT a.id FROM t a JOIN u b JOIN u c ON b.id = c.k ON a.id = b.id LEFT OUTER JOIN (u d CROSS JOIN (SELECT 1) o) ON d.id = c.id + 1
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY n), percentile_cont(0.5) WITHIN GROUP (ORDER BY ts - d) FROM u
SELECT json_agg(x ORDER BY id), to_jsonb(array_agg(x ORDER BY id)) FROM (SELECT id, s FROM u) x
SELECT t.id, row_to_json(x), x IS NULL FROM t LEFT JOIN (SELECT k, s FROM u WHERE id = 3) x ON x.k = t.k
SELECT e.key, e.value, ('{"a": [1, 2]}'::jsonb)['a'][1] FROM jsonb_each('{"a": 1}') e
SELECT value, x FROM jsonb_array_elements('[1, 2]') x

-- Defaults, checks, identities and views.
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, qty int DEFAULT 1 CHECK (qty > 0), code text UNIQUE, wait interval hour, CONSTRAINT short CHECK (length(code) < 3))
INSERT INTO orders DEFAULT VALUES RETURNING *
INSERT INTO orders (code) SELECT DISTINCT s FROM u ORDER BY s DESC
INSERT INTO orders (id, wait) VALUES (DEFAULT, '2') RETURNING *
INSERT INTO orders (id) VALUES (1)
INSERT INTO orders (id) OVERRIDING SYSTEM VALUE VALUES (100)
INSERT INTO orders (id) OVERRIDING USER VALUE VALUES (100)
INSERT INTO orders (qty) VALUES (0)
INSERT INTO orders (code) VALUES ('a'), ('a')
UPDATE orders SET id = 5
SELECT id, k IS DISTINCT FROM h AS "into" INTO TEMP TABLE picked FROM t WHERE b
SELECT * FROM picked
SELECT (SELECT 1 INTO nowhere)
CREATE TABLE numbered (id int GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME numbers START WITH 5 INCREMENT BY 2 NO MINVALUE CACHE 1))
SELECT nextval('numbers'), nextval('numbers'::regclass)
SELECT 1 FROM elsewhere.public.t
CREATE VIEW totals (key, total) AS SELECT k, sum(n) FROM u GROUP BY k
CREATE VIEW large AS WITH x AS (SELECT * FROM totals) SELECT * FROM x WHERE total > 0
SELECT a.key, b.total FROM totals a LEFT JOIN large b USING (key) ORDER BY 1
-- Constants fail before any row is read, unless another constant makes them needless.
SELECT 1/0 WHERE false
SELECT 1/0 FROM t WHERE id < 0
SELECT id FROM t WHERE id < 0 AND k = 1/0
SELECT id FROM t WHERE 1 = 0 AND k = 1/0
SELECT id FROM t WHERE k = 1/0 AND 1 = 0
SELECT id FROM t WHERE 5 / k > 0 AND 1 = 0
SELECT id FROM t WHERE 5 / k > 0 OR 1 = 1
SELECT id, 5 / k > 0 AND 1 > 2, 5 / k + nullif(1, 1) FROM t
SELECT CASE WHEN id > 0 THEN 1 ELSE 1/0 END FROM t
SELECT CASE WHEN 1 > 2 THEN 1/0 WHEN true THEN id ELSE 1/0 END FROM t
SELECT id FROM t WHERE k = CASE WHEN 0 = 0 THEN 1 ELSE (SELECT 7 / 0 FROM u LIMIT 1) END
SELECT coalesce(id, 1/0) FROM t
SELECT coalesce(1, 1/0) FROM t
SELECT id FROM (SELECT id, 1/0 AS unused FROM t) s
SELECT id FROM (SELECT id, 1/0 FROM t UNION ALL SELECT id, 2/0 FROM u) s
SELECT count(*) FROM (SELECT k, sum(1/0) FROM t GROUP BY k) s
SELECT EXISTS (SELECT 1/0 FROM t)
SELECT (SELECT 1/0 FROM u WHERE u.id = t.id) FROM t WHERE id < 0
SELECT 'x'::text::int FROM t WHERE id < 0
SELECT 'x'::text::date, to_date('x', 'YYYY'), concat('x')::int FROM t WHERE id < 0
SELECT 1/0 FROM t LIMIT 0
UPDATE t SET v = 'far too long' WHERE id < 0
UPDATE t SET h = 40000 WHERE id < 0
UPDATE t SET n = 1e20 WHERE id < 0
DELETE FROM t WHERE id < 0 RETURNING 1/0
INSERT INTO t (id, k) VALUES (100, 1) ON CONFLICT (id) DO UPDATE SET k = 1/0
INSERT INTO t (id, k) SELECT id, 1/0 FROM u WHERE id < 0
-- The first day that PostgreSQL has.
SELECT (timestamp '4714-11-24 BC' + id * interval '1 hour') AT TIME ZONE 'Asia/Tokyo' FROM t
SELECT x AT TIME ZONE 'Asia/Tokyo' FROM (VALUES (timestamp '4714-11-24 01:00 BC')) v (x)
SELECT x AT TIME ZONE 'Asia/Tokyo' FROM (VALUES (timestamp '4714-11-24 12:00 BC'), ('-infinity')) v (x)
SELECT x AT TIME ZONE 'America/New_York' FROM (VALUES (timestamptz '4714-11-24 01:00Z BC')) v (x)
SELECT date_trunc('month', x) FROM (VALUES (timestamp '4714-11-25 BC')) v (x)
SELECT date_trunc('week', x) FROM (VALUES (timestamp '4714-11-25 BC')) v (x)
SELECT date_trunc('day', x, 'America/New_York') FROM (VALUES (timestamptz '4714-11-24 01:00Z BC')) v (x)
SELECT date_trunc('hour', x, 'Asia/Kolkata') FROM (VALUES (timestamptz '4714-11-24 00:01Z BC')) v (x)
SELECT id, tz AT TIME ZONE 'Europe/Amsterdam', ts AT TIME ZONE 'Africa/Accra', date_trunc('day', tz, 'Europe/Oslo') FROM t
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY k) FROM t WHERE id < 0
-- Records keep their fields' names.
SELECT to_jsonb(r) FROM (VALUES ((SELECT x FROM (SELECT 1 AS one, 'a' AS two) x))) v (r)
SELECT row_to_json(r) FROM (SELECT x AS r FROM (SELECT id, s FROM t) x ORDER BY id LIMIT 3) v
SELECT to_json(r) FROM (SELECT id, k FROM t) x, LATERAL (VALUES (x)) v (r)
SELECT to_json(a) FROM (SELECT array_agg(x ORDER BY id) FROM (SELECT id, k FROM t) x) v (a)
UPDATE t SET s = (SELECT to_json(x)::text FROM (SELECT id, k FROM u WHERE id = 3) x) WHERE id < 3
UPDATE t SET s = to_json(r)::text FROM (SELECT x AS r, id FROM (SELECT id, k FROM u) x) v WHERE v.id = t.id RETURNING to_json(r)
UPDATE t SET s = to_json((SELECT x FROM (SELECT id, k FROM u WHERE id = 3) x))::text WHERE id < 3
-- Both engines read the same rows, and so meet the same errors.
SELECT a.id, b.id FROM t a LEFT JOIN LATERAL (SELECT * FROM u y WHERE 3 / (y.id - 9) < a.id ORDER BY y.id LIMIT 2) b ON false
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY k DESC, id) AS n FROM t) s WHERE n <= 3 AND id > 1
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY k DESC, id) AS n FROM t) s WHERE n <= -1
SELECT a.id, b.* FROM t a LEFT JOIN LATERAL (SELECT y.id, coalesce(y.k, 5) FROM u y WHERE y.h = a.h) b ON b.id > 3
SELECT a.id, b.* FROM t a LEFT JOIN LATERAL (SELECT y.id, a.k FROM u y WHERE y.h = a.h) b ON true
SELECT a.id FROM u a WHERE log((SELECT avg(x.n) FROM u x WHERE a.v = x.s)) = 0.5
SELECT id FROM (SELECT a.id, (SELECT min(x.k) FROM t x WHERE x.id = a.id) AS k FROM u a WHERE a.id > 1) s WHERE 7 / k = 1
SELECT a.id, b.id FROM u a LEFT JOIN t b ON EXISTS (SELECT 1 FROM t x WHERE x.k = b.h / a.h AND b.id IS NOT DISTINCT FROM a.g)
SELECT a.id, b.* FROM t a LEFT JOIN LATERAL (SELECT s.* FROM (SELECT y.id, a.k FROM u y) s WHERE s.id = a.h) b ON true
SELECT a.id, (SELECT count(b.k) FROM u x LEFT JOIN (SELECT y.id, a.k FROM t y) b ON b.id = x.id) FROM t a

-- A constant column of a plain subquery decides a CASE or COALESCE, or fails, as a literal does.
SELECT CASE WHEN a.h = 1 THEN a.id ELSE 1 / 0 END FROM (SELECT id, 1::smallint AS h FROM t) a
SELECT coalesce(a.c, 1 / 0), (SELECT coalesce(a.c, x.id, 1 / 0) FROM u x WHERE x.id = a.id) FROM (SELECT id, d + 1 AS c FROM (SELECT id, 2 AS d FROM t) y) a JOIN u b USING (id)
SELECT a.id / (v.c - 1), 1 / (v.c - 1) FROM t a, (VALUES (1)) v(c) GROUP BY 1, 2 LIMIT 0
SELECT sum(1 / a.c) FROM (SELECT id, 0 AS c FROM t) a WHERE a.id < 0
SELECT 1 / a.c FROM (SELECT id, 0 AS c FROM t LIMIT 5) a WHERE a.id < 0
SELECT 1 / a.c FROM (SELECT DISTINCT id, 0 AS c FROM t) a WHERE a.id < 0
SELECT 1 / a.c FROM (SELECT id, 0 AS c, random() FROM t) a WHERE a.id < 0
SELECT coalesce(b.c, 1 / 0) FROM t a LEFT JOIN (SELECT id, 1 AS c FROM u) b USING (id)
SELECT a.id, coalesce(b.c, 7), b.c IS NULL FROM t a LEFT JOIN (SELECT id, 1 AS c FROM u) b ON a.id = b.id AND (b.c = 1 OR 1 / 0 = 1)
SELECT coalesce(a.c, 7), coalesce(b.c, 7) FROM (SELECT id, 1 AS c FROM t) a FULL JOIN (SELECT id, 2 AS c FROM u) b USING (id)
SELECT coalesce(c, 7), count(*) FROM (SELECT 1 AS c FROM t) a GROUP BY ROLLUP (c)
SELECT coalesce(c, 7) FROM (SELECT 1 AS c UNION ALL SELECT NULL) a
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3) SELECT i + 1 FROM r
WITH c AS MATERIALIZED (SELECT 0 AS z FROM t) SELECT 1 / z FROM c, u WHERE u.id < z

-- A full join tests the rest of its condition only where the keys match.
SELECT a.id, b.id FROM (SELECT * FROM t WHERE k = 1) a FULL JOIN u b ON a.k = b.k AND (1 / b.k, b.s) IN (SELECT x.k, x.s FROM t x)
SELECT a.id, b.id FROM u a FULL JOIN (SELECT * FROM t WHERE k = 1) b ON a.k = b.k AND EXISTS (SELECT FROM t x WHERE x.id = 1 / a.k) AND (SELECT x.id FROM t x WHERE x.k = b.k) > 0
SELECT a.id, b.id FROM (SELECT * FROM t WHERE k = 1) a FULL JOIN u b ON a.k = b.k AND 1 / b.k = 1 AND EXISTS (SELECT FROM t x WHERE x.id = a.id AND x.h = b.h)
SELECT a.id, b.id FROM u a FULL JOIN (SELECT * FROM t WHERE k = 1) b ON a.k = b.k AND 1 / a.k = 1 AND EXISTS (SELECT FROM t x WHERE x.id = b.id AND x.h = a.h)
SELECT a.id, b.id, a.ts::text::numeric FROM t a FULL JOIN (SELECT y.id, 3 % y.k AS k, y.v FROM t y) b ON a.k = b.k AND EXISTS (SELECT FROM t x WHERE x.k = 3 AND x.v = b.v)
SELECT a.id, b.id FROM u a FULL JOIN (SELECT y.id, y.k, y.g / y.k = 1 AS b FROM t y) b ON a.k = b.k + 100 AND 3 = (SELECT max(x.k) FROM u x WHERE b.b) WHERE b.b IS NULL

-- So does a left join, though B's text has its condition inside the right side.
SELECT a.id, b.id FROM t a LEFT JOIN (SELECT * FROM t y WHERE y.f::int = 3 AND 'a'::text = '') b ON a.k = b.k AND a.b AND EXISTS (SELECT FROM t x WHERE x.d = b.d AND x.b)

-- A large value that may fail is computed where it is used, as a small one is.
SELECT a.c + a.c FROM (SELECT id, 1 / k + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id AS c FROM t) a JOIN u b ON a.id = b.id + 1

-- A count that is not a constant stops the rows as a constant does.
SELECT 1 / (3 - i) FROM generate_series(1, 5) i LIMIT (SELECT 2)
SELECT 1 / (3 - id) FROM t ORDER BY id LIMIT (SELECT 2)
SELECT 1 / (3 - id) FROM t ORDER BY id LIMIT (SELECT 1) OFFSET 1
SELECT 1 / (3 - id) FROM t ORDER BY id FETCH FIRST 1 ROW WITH TIES
SELECT (SELECT 1 / (5 - x.id) FROM t x WHERE x.id >= a.id ORDER BY x.id LIMIT 1 OFFSET 1) FROM t a WHERE a.id < 3
SELECT (SELECT 1 / (5 - x.id) FROM t x WHERE x.id > 1 LIMIT a.id) FROM t a WHERE a.id = 1
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 + 0 / (500000 - i) FROM r) SELECT i FROM r LIMIT (SELECT 3)
WITH RECURSIVE r(i) AS (SELECT 1 UNION SELECT i + 1 + 0 / (5000 - i) FROM r) SELECT i FROM r LIMIT 3
SELECT i FROM generate_series(1, 5) i WHERE 1 / (4 - i) >= 0 LIMIT (SELECT 1) OFFSET (SELECT 1)
SELECT id FROM t WHERE 1 / (5 - id) >= 0 ORDER BY id OFFSET 1 FETCH FIRST 1 ROW WITH TIES
SELECT id, k FROM (SELECT id, k, rank() OVER (ORDER BY k) AS r, row_number() OVER (ORDER BY k) AS n FROM u) a WHERE r <= 3 ORDER BY id
SELECT count(*) FROM (SELECT rank() OVER () AS r FROM u) a WHERE r <= 3

-- A limit that B spells by row numbers leads to the same order of joins.
SELECT a.id, b.id, c.id FROM t a LEFT JOIN LATERAL (SELECT * FROM u y WHERE a.b ORDER BY y.id LIMIT 2) b ON a.b LEFT JOIN (SELECT * FROM t y WHERE y.v > encode(y.s::bytea, 'hex')) c ON c.k = b.h WHERE a.v = a.s
SELECT n FROM (SELECT row_number() OVER (ORDER BY id) AS n FROM u) a WHERE n > 0 AND n <= (SELECT NULL::int)
SELECT n FROM (SELECT row_number() OVER (ORDER BY id) AS n FROM u) a WHERE n <= 2.5 AND n <= 3::smallint

-- An insert whose constant fails draws nothing from its sequence.
CREATE TABLE numbered (id serial PRIMARY KEY, v smallint)
INSERT INTO numbered (v) VALUES (70000)
INSERT INTO numbered (v) VALUES (1), (70000)
INSERT INTO numbered (v) VALUES (7) RETURNING id
-- A branch that constants choose keeps its modifier.
SELECT CASE WHEN true THEN n ELSE w END, CASE WHEN 1 > 2 THEN n ELSE w END, CASE WHEN b THEN n WHEN true THEN n ELSE w END, CASE WHEN b THEN n ELSE w END FROM t
SELECT CASE WHEN true THEN n::numeric ELSE w END, CASE WHEN true THEN 1.5::numeric(4,1) ELSE w END, CASE WHEN true THEN k ELSE w END, CASE 1 WHEN 1 THEN v END FROM t
SELECT coalesce(NULL, n), coalesce(NULL, n, w), coalesce(n, 1::numeric(12,2), w), coalesce(NULL::numeric(5,2), NULL::numeric(5,2)), greatest(CASE WHEN true THEN n END, n) FROM t
SELECT coalesce(CASE WHEN true THEN n END, n), CASE WHEN true THEN coalesce(NULL, v) END FROM t ORDER BY id LIMIT 3
SELECT CASE WHEN true THEN n END, count(*), CASE WHEN true THEN n END AS again FROM t GROUP BY 1 HAVING count(*) > 0
SELECT DISTINCT CASE WHEN true THEN n END FROM t
SELECT c, id, CASE WHEN flag THEN n ELSE w END FROM (SELECT *, CASE WHEN true THEN n END AS c, true AS flag FROM t) s
SELECT c, 1 FROM (SELECT CASE WHEN true THEN n END AS c FROM t ORDER BY id LIMIT 3) s
SELECT CASE WHEN true THEN n END FROM t UNION ALL SELECT CASE WHEN true THEN n END FROM u
UPDATE t SET k = 1 WHERE id = 3 RETURNING CASE WHEN true THEN n END
-- Row numbers that only stand for a limit.
SELECT a.id, b.id FROM t a, LATERAL (SELECT id FROM u y WHERE y.k <= a.k ORDER BY y.id DESC LIMIT 2 OFFSET 1) b
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id DESC) r FROM t) s WHERE r > 1 AND r <= 4 ORDER BY r
SELECT id, r FROM (SELECT id, row_number() OVER (ORDER BY id DESC) r FROM t) s WHERE r <= 4 ORDER BY r
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) r FROM t) s WHERE r <= 4 ORDER BY r DESC
