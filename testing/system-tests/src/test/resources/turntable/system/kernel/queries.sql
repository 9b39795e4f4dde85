-- One query a line. PostgreSQL supplies each answer or error code.

-- Only the rows that reach an expression can make it fail.
SELECT id FROM medium WHERE j <> 0 AND 12 / j > 3 ORDER BY id
SELECT id FROM medium WHERE 12 / j > 3 AND j <> 0 ORDER BY id
SELECT id FROM medium WHERE j = 0 OR 12 / j > 3 ORDER BY id
SELECT id FROM medium WHERE 12 / j > 3
SELECT 10 / (5 - id) FROM medium ORDER BY id LIMIT 3
SELECT id FROM medium WHERE 10 / (5 - id) > 0 LIMIT 3
SELECT sum(12 / j) FILTER (WHERE j <> 0) FROM large
SELECT id, sum(12 / j) FILTER (WHERE j <> 0) OVER (ORDER BY id) FROM medium ORDER BY id
SELECT id, CASE WHEN id < 0 THEN (SELECT id FROM small) END FROM small ORDER BY id
SELECT id, (SELECT sum(10 / (m.id - 20)) FROM medium m WHERE m.id = s.id) FROM small s ORDER BY id
SELECT (SELECT id FROM small)
SELECT (SELECT k FROM large l WHERE l.id = s.id) FROM small s
SELECT id FROM small LIMIT -1
SELECT id FROM small OFFSET -1
SELECT id FROM small ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM small ORDER BY k, id LIMIT 9223372036854775807 OFFSET 3

-- Primitive loops end where the type does.
SELECT id * 100000000 FROM medium
SELECT id::int2 * 300::int2 FROM medium
SELECT id::int8 * 9223372036854775807 FROM small
SELECT (id - 2147483647 - 1) / -1 FROM small
SELECT -(id - 2147483647 - 1) FROM small
SELECT (id - 9223372036854775807 - 1) % -1 FROM small ORDER BY id
SELECT n * 9999999999999999 * 1000, n + 0.00000000000000000001, n::numeric(3,0), n::int, n::float8 FROM medium ORDER BY id
SELECT (n * 100)::numeric(4,1) FROM medium
SELECT sum(id::int8 * 40000000000000000), avg(id::int8 * 40000000000000000), sum(n * 5000000000000000) FROM large
SELECT id::float8 * 1e308 FROM small
SELECT id::float8 * 1e-308 * 1e-308 FROM small
SELECT 1 / id::float8 FROM small
SELECT sum(n::float8 / 3), avg(n::float8 / 3), sum(n::float4 / 3::float4) FROM large
SELECT x, count(*) FROM (VALUES (0::float8), ('-0'), ('NaN'), ('NaN'), (NULL)) v(x) GROUP BY x ORDER BY x

-- A numeric keeps its own scale.
SELECT j, sum(CASE WHEN j > 2 THEN n ELSE 0 END), avg(coalesce(n, 1)), sum(coalesce(n, 0) * k) FROM large GROUP BY j ORDER BY j
SELECT coalesce(n, 0), coalesce(n, 0) + 1, coalesce(n, 0) * coalesce(n, 1.5) FROM medium ORDER BY id
SELECT x, sum(y), min(y), max(y) FROM (VALUES (1.0, 1.0), (1.00, 1.00), (2, 'NaN'), (2, 3), (3, 'Infinity')) v(x, y) GROUP BY x ORDER BY x
SELECT x, (SELECT x::text FROM small WHERE id = 1) FROM (VALUES (1.0), (1.00)) v(x)
SELECT m.id, s.id FROM medium m JOIN small s ON m.n = s.j ORDER BY 1, 2

-- Groups
SELECT count(*), sum(n), max(s) FROM large WHERE false
SELECT count(*) FROM large HAVING false
SELECT j, count(*) FROM large WHERE id < 0 GROUP BY GROUPING SETS ((j), (), ())
SELECT string_agg(DISTINCT s, ','), array_agg(j ORDER BY id DESC), percentile_cont(0.3) WITHIN GROUP (ORDER BY n) FROM medium
SELECT count(DISTINCT id * 13 + k), count(DISTINCT (s, j)) FROM large
SELECT id * 13 + k, min(s), sum(n) FROM large GROUP BY 1 ORDER BY 1
SELECT min(id), max(id) FROM large
SELECT max(k), min(k) + 1 FROM large WHERE id = 7
SELECT max(id) FROM medium WHERE j = 99

-- Order that a key gives
SELECT id, k FROM large ORDER BY id DESC, k DESC LIMIT 700 OFFSET 3
SELECT id, k FROM large ORDER BY id DESC, k LIMIT 20
SELECT k FROM large WHERE id = 7 ORDER BY k DESC
SELECT id, k FROM large WHERE k = 3 ORDER BY k, id LIMIT 5
SELECT l.id, l.k, m.s FROM large l LEFT JOIN medium m ON m.id = l.j ORDER BY l.id, l.k LIMIT 500
SELECT l.id, l.k, m.s FROM large l JOIN medium m ON m.id = l.j ORDER BY l.id DESC, l.k DESC LIMIT 50

-- Joins too large for memory
SELECT count(*), sum(a.n), count(b.id) FROM large a FULL JOIN large b ON a.s = b.s AND a.k < b.k
SELECT count(*) FROM large a, large b WHERE a.n > b.n + 14

-- Shared and recursive queries
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT * FROM r LIMIT 5
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT * FROM (SELECT * FROM r LIMIT 2) a, (SELECT * FROM r LIMIT 3) b ORDER BY 1, 2
WITH RECURSIVE r(i) AS (SELECT id FROM small UNION SELECT m.k FROM r JOIN medium m ON m.id = r.i) SELECT * FROM r ORDER BY 1
SELECT id, (WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < s.id) SELECT sum(i) FROM r) FROM small s ORDER BY id
SELECT id, (WITH w AS MATERIALIZED (SELECT * FROM medium WHERE j = s.j) SELECT count(*) FROM w WHERE k > (SELECT avg(k) FROM w)) FROM small s ORDER BY id
WITH w AS (SELECT random() AS r) SELECT a.r = b.r FROM w a, w b
SELECT count(*) FROM (SELECT random() AS r FROM large) t WHERE r <> r
SELECT count(DISTINCT r) > 1 FROM (SELECT (SELECT random() WHERE s.j = s.j) AS r FROM large s WHERE j = 1) t
SELECT id, g, o FROM small LEFT JOIN generate_series(1, j) WITH ORDINALITY f(g, o) ON true ORDER BY 1, 2
SELECT id, (SELECT (SELECT count(*) FROM large l WHERE l.j = s.j AND l.k = m.j) FROM medium m WHERE m.id = s.k) FROM small s ORDER BY id

-- Frames
SELECT sum(j) OVER (ORDER BY id ROWS -1 PRECEDING) FROM small
SELECT sum(j) OVER (ORDER BY id ROWS NULL PRECEDING) FROM small
SELECT sum(j) OVER (ORDER BY id RANGE -1 PRECEDING) FROM small
SELECT ntile(0) OVER () FROM small
SELECT id, sum(n::float8) OVER w, string_agg(s, '') OVER w, bool_and(j > 0) OVER w FROM medium WINDOW w AS (ORDER BY id ROWS 3 PRECEDING) ORDER BY id
SELECT id, k, sum(n) OVER (), count(*) OVER (ORDER BY id, k ROWS BETWEEN 9223372036854775807 PRECEDING AND 5 FOLLOWING) FROM large ORDER BY id, k

-- A pattern's literal prefix restricts the scan.
SELECT id FROM medium WHERE s LIKE 's\1_' OR s LIKE 's2%' ORDER BY id
SELECT id FROM medium WHERE s LIKE 's\1' ORDER BY id

-- Running windows carry on from batch to batch.
SELECT id, k, row_number() OVER w, sum(n) OVER w, max(s) OVER w FROM large WINDOW w AS (ORDER BY id, k ROWS UNBOUNDED PRECEDING) ORDER BY id, k
SELECT id, k, rank() OVER w, dense_rank() OVER w, avg(n) FILTER (WHERE j > 0) OVER w FROM large WINDOW w AS (ORDER BY id) ORDER BY id, k
SELECT id, k, rank() OVER w, dense_rank() OVER w, count(*) OVER w FROM large WINDOW w AS (PARTITION BY id > 20 ORDER BY j) ORDER BY id, k
SELECT id, k, row_number() OVER w, sum(j) OVER w FROM large WINDOW w AS (PARTITION BY id ORDER BY k ROWS UNBOUNDED PRECEDING) ORDER BY id, k

-- What a correlated subquery reads again is kept in a hash table.
WITH w AS MATERIALIZED (SELECT * FROM large) SELECT id, (SELECT w.n FROM w WHERE w.id = m.k + 1 AND w.k > m.j ORDER BY w.k LIMIT 1) FROM medium m ORDER BY id
SELECT id, (SELECT max(r) / 1 FROM (SELECT j, (SELECT count(*) + l.j FROM small s WHERE s.j > l.j) AS r FROM large l ORDER BY id, k LIMIT 900) t WHERE t.j = m.j) FROM medium m ORDER BY id
SELECT id, (SELECT k FROM large l WHERE l.s = 'none' AND l.j = 1 / m.j) FROM medium m ORDER BY id
