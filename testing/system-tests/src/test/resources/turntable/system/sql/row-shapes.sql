SELECT DISTINCT ON (merchant_id) id, generate_series(1, 2) FROM payments ORDER BY merchant_id, id DESC
SELECT DISTINCT ON (merchant_id) id, generate_series(1, 2) AS g FROM payments ORDER BY merchant_id, id, g DESC
SELECT array_agg(id * 10 + g) FROM (SELECT id, generate_series(1, 2) AS g FROM (SELECT id FROM payments ORDER BY id DESC) s LIMIT 5) s
SELECT status AS x, status AS y, count(*) FROM payments GROUP BY x, ROLLUP (y)
SELECT status AS x, status AS y, status || '!', grouping(status) FROM payments GROUP BY y, ROLLUP (x)
SELECT cents + 1, cents + 1, count(*) FROM payments GROUP BY CUBE (1, 2)
SELECT v.* FROM balances b, LATERAL (VALUES (b.*), (7, 'USD', 1, 1)) v
SELECT v.* FROM balances b, LATERAL (VALUES (b.*), (7)) v
SELECT to_json(b)::text, (b).owner, (b).* FROM balances b(owner)
SELECT to_json(b)::text FROM (SELECT * FROM balances) b(owner)
SELECT (b).merchant_id FROM balances b(owner)
SELECT bool_or(a = b) FROM (SELECT max(random()) OVER () AS a, max(random()) OVER () AS b FROM payments) s
SELECT (SELECT count(min(p.cents)) FROM merchants) FROM payments p
SELECT (SELECT sum(min(p.cents) + id) FROM merchants) FROM payments p
SELECT id, ARRAY(SELECT ROW(p.id, p.amount) FROM payments p WHERE p.merchant_id = m.id ORDER BY p.id)::text FROM merchants m
SELECT interval '1 day -9223372036854775808 microseconds' < paid_at - paid_at FROM payments
WITH RECURSIVE seen AS (SELECT * FROM gone), gone AS (DELETE FROM balances WHERE merchant_id = 9 RETURNING total) SELECT * FROM seen
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM (VALUES (1::float8), ('Infinity'), ('-Infinity'), ('NaN'), (NULL)) v(x) ORDER BY x
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM (VALUES (1::numeric), ('Infinity'), ('-Infinity'), ('NaN'), (NULL)) v(x) ORDER BY x
