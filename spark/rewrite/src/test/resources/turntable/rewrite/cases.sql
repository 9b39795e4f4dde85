-- One statement to a line. Each must give the same types, rows and errors on both engines.

-- Order and limits
SELECT id FROM payments ORDER BY amount, id
SELECT id FROM payments ORDER BY loose DESC, id
SELECT id FROM payments ORDER BY status DESC NULLS LAST, id
SELECT id, risk FROM payments ORDER BY risk, id
SELECT qty + 1 q, 5 FROM payments ORDER BY 2, -id
SELECT id FROM payments ORDER BY id LIMIT $1 OFFSET $2 -- with 3|2
SELECT id FROM payments ORDER BY id LIMIT $1 OFFSET $2 -- with NULL|NULL
SELECT id FROM payments ORDER BY id LIMIT $1 -- with -1
SELECT id FROM payments ORDER BY id OFFSET $1 -- with -1
SELECT id FROM payments ORDER BY id LIMIT 9000000000 OFFSET 8
WITH w AS (SELECT id FROM payments ORDER BY id DESC LIMIT $1) SELECT id, (SELECT count(*) FROM (SELECT 1 FROM merchants LIMIT $1 OFFSET 1) m) FROM w ORDER BY 1 -- with NULL
SELECT id FROM payments ORDER BY qty, id OFFSET 2 FETCH FIRST 9223372036854775807 ROWS WITH TIES
SELECT id FROM payments ORDER BY id LIMIT (SELECT max(id) + 9000000000 FROM merchants) OFFSET 9223372036854775807
SELECT id FROM payments ORDER BY id LIMIT 0
SELECT * FROM (SELECT id FROM payments ORDER BY id DESC LIMIT (SELECT count(*) FROM merchants) OFFSET 1) t
SELECT qty FROM payments ORDER BY qty OFFSET 1 FETCH FIRST 4 ROWS WITH TIES
SELECT qty FROM payments ORDER BY qty OFFSET 5 FETCH FIRST 0 ROWS WITH TIES
SELECT DISTINCT ON (merchant_id) merchant_id, id FROM payments ORDER BY merchant_id, paid_at DESC, id
SELECT DISTINCT ON (qty % 2) id FROM payments ORDER BY qty % 2, id LIMIT 2
SELECT DISTINCT ON (status) status FROM payments
SELECT DISTINCT status, captured FROM payments

-- Numbers
SELECT id, qty / 2, qty % -3, cents / 7, retries / 2::smallint, -retries, abs(qty) FROM payments
SELECT qty / retries FROM payments
SELECT qty % retries FROM payments
SELECT a.mid / b.mid FROM limits a, limits b WHERE a.id = 2 AND b.id = 3
SELECT a.big / b.big FROM limits a, limits b WHERE a.id = 2 AND b.id = 3
SELECT a.small / b.small FROM limits a, limits b WHERE a.id = 2 AND b.id = 3
SELECT a.big % b.big, a.mid % b.mid FROM limits a, limits b WHERE a.id = 2 AND b.id = 3
SELECT small + small FROM limits
SELECT -mid FROM limits
SELECT abs(big) FROM limits
SELECT big * 2 FROM limits
SELECT big::int FROM limits
SELECT whole + 1, whole * 0.5, big + 0.5, small + 1, whole = 0.5 FROM limits
SELECT sum(big), sum(mid), sum(small), sum(whole), avg(big) FROM limits
SELECT id, amount + fee, amount * fee, amount - 1, amount * qty, amount / 3, amount % 7, wide * fee FROM payments
SELECT id, round(amount), round(fee, 2), round(amount, 5), round(amount, -1), amount::int, fee::numeric(6,1), cents::numeric(20,2) FROM payments
SELECT amount::numeric(4,2) FROM payments
SELECT id, coalesce(fee, amount, 0), coalesce(amount, 0.00), CASE WHEN captured THEN amount END, greatest(amount, fee), least(qty, cents), nullif(amount, 80) FROM payments
SELECT id, amount + $1, amount > $1 FROM payments -- with 2.505
SELECT id, amount + $1, amount > $1 FROM payments -- with NaN
SELECT id, risk * 2, risk / 3, qty::float8, risk::text, risk::real < 1 FROM payments WHERE id <> 5
SELECT risk * 1e10 FROM payments
SELECT 1.5::float8, 'NaN'::float8, '-0'::float8, 1.1::real, 1e-320::float8, -2147483648, (-32768)::smallint, 0.00, 1e40, 'Infinity'::numeric, NULL::numeric, NULL

-- Text
SELECT id, status || '!', length(status), replace(status, 'a', 'xy'), replace(status, '', '-'), starts_with(status, 'pa'), qty::text, status::varchar(2) FROM payments
SELECT id, status LIKE '_aid', status NOT LIKE '%i%d', status LIKE '__', status LIKE '%\_\%', status ILIKE 'PA%', status LIKE status FROM payments
SELECT 'C:\new\u0041', 'it''s', E'a\nb\tc', '${java.home} :p0 ? `x` "y" -- z /* w', '\x00ff'::bytea
SELECT name, "Name" FROM merchants WHERE name > 'Z' OR "Name" = 'A'

-- Dates, times and zones
SELECT id, paid_at::timestamp, local_at::timestamptz, paid_at::date, local_at::date, booked_on::timestamptz, booked_on::timestamp FROM payments
SELECT id, local_at AT TIME ZONE 'Europe/London', local_at AT TIME ZONE 'America/New_York', paid_at AT TIME ZONE 'Australia/Lord_Howe', local_at AT TIME ZONE 'UTC-2' FROM payments
SELECT id, (local_at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo')::date, paid_at AT TIME ZONE $1 FROM payments -- with Europe/Paris
SELECT paid_at AT TIME ZONE 'Nowhere/Land' FROM payments
SELECT id, date_trunc('year', paid_at), date_trunc('quarter', paid_at), date_trunc('month', paid_at), date_trunc('week', paid_at), date_trunc('day', paid_at) FROM payments
SELECT id, date_trunc('hour', paid_at), date_trunc('minute', paid_at), date_trunc('second', paid_at), date_trunc('decade', paid_at), date_trunc('day', paid_at, 'Asia/Kolkata') FROM payments
SELECT id, date_trunc('week', local_at), date_trunc('hour', local_at), date_trunc('month', booked_on) FROM payments
SELECT id, extract(hour FROM paid_at), date_part('dow', paid_at), extract(year FROM paid_at), extract(epoch FROM paid_at), extract(week FROM booked_on), extract(minute FROM local_at), extract(quarter FROM local_at), extract(day FROM paid_at) FROM payments
SELECT extract(hour FROM booked_on) FROM payments
SELECT id, paid_at + interval '1 day', paid_at + interval '24 hours', paid_at + interval '1 month 1 day 00:30', paid_at - interval '1 day', to_char(paid_at, 'HH24:MI OF'), paid_at::text FROM payments
SELECT id FROM payments WHERE paid_at >= '2023-11-05 01:30' AND paid_at < now() AND booked_on < current_date
SELECT id FROM payments WHERE paid_at >= $1 AND booked_on <= $2 AND local_at < $3 -- with 2023-03-12 02:30|infinity|infinity
SELECT date '0001-01-01', date '0044-03-15 BC', timestamp '1582-10-10 01:02:03.000004', timestamptz 'infinity', time '12:00', interval '-1 day 2 hours'

-- Packed types
SELECT * FROM merchants
SELECT id FROM merchants ORDER BY terms, id
SELECT id FROM merchants ORDER BY tags DESC, id
SELECT id FROM merchants ORDER BY profile, id
SELECT id FROM merchants ORDER BY code, token, id
SELECT id FROM merchants ORDER BY logo, opens, id
SELECT count(DISTINCT terms), count(DISTINCT profile), count(DISTINCT code), max(terms - interval '1 hour' * id), min(opens) FROM merchants
SELECT a.id, b.id FROM merchants a JOIN merchants b ON a.terms = b.terms AND a.profile = b.profile AND a.code = b.code
SELECT count(*) FROM payments GROUP BY loose
SELECT id, code = 'al', code::text || '.', profile -> 'k', tags[1], ARRAY[id, parent_id], ROW(id, name), to_jsonb(m) FROM merchants m
SELECT id, 'a' = ANY (tags), 'b' <= ALL (tags), id = ANY ($1), name LIKE ANY (ARRAY['A%', '%m']) FROM merchants -- with {1,3,NULL}

-- Grouping
SELECT merchant_id, count(*), count(fee), sum(amount), sum(qty), sum(cents), avg(qty), min(status), max(paid_at), bool_and(captured), bool_or(captured) FROM payments GROUP BY 1
SELECT count(*), sum(amount), avg(amount), min(loose), string_agg(status, ',') FROM payments WHERE id < 0
SELECT sum(DISTINCT amount), avg(DISTINCT qty), count(DISTINCT status), sum(qty) FILTER (WHERE captured), avg(fee) FILTER (WHERE qty > 0) FROM payments
SELECT merchant_id, string_agg(status, '/' ORDER BY id DESC), array_agg(DISTINCT qty ORDER BY qty), jsonb_agg(paid_at ORDER BY id) FROM payments GROUP BY 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY qty), percentile_disc(0.3) WITHIN GROUP (ORDER BY amount DESC), mode() WITHIN GROUP (ORDER BY status), stddev(amount) FROM payments
SELECT qty % 2, sum(amount) / count(*) FROM payments GROUP BY 1 HAVING count(*) > 1 ORDER BY 2
SELECT 1 FROM payments HAVING true
SELECT 7, count(*) FROM payments GROUP BY 1
SELECT 7, count(*) FROM payments WHERE id < 0 GROUP BY 1
SELECT status, captured, grouping(status, captured), sum(qty), max(status) FROM payments GROUP BY CUBE (status, captured)
SELECT amount, count(*) FROM payments WHERE id < 0 GROUP BY ROLLUP (amount)
SELECT loose > 1, qty FROM payments GROUP BY GROUPING SETS ((1), (qty), (qty), (), ())
SELECT count(*) FROM payments GROUP BY ()
SELECT qty, array_agg(risk ORDER BY id) FROM payments GROUP BY GROUPING SETS ((qty), (captured), (), (qty))

-- Windows
SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(3) OVER w FROM payments WINDOW w AS (PARTITION BY captured ORDER BY qty, id)
SELECT id, count(*) OVER (), rank() OVER (), sum(amount) OVER (ORDER BY qty), avg(amount) OVER (PARTITION BY merchant_id), max(status) OVER (ORDER BY id ROWS 2 PRECEDING) FROM payments
SELECT id, lag(amount) OVER w, lead(amount, 2, 0) OVER w, lag(qty, 1, id) OVER w, lag(id, -1) OVER w, lead(id, retries) OVER w, lag(amount, 1, 1234567890123.00) OVER w FROM payments WINDOW w AS (ORDER BY id)
SELECT id, first_value(fee) OVER w, last_value(loose) OVER w, nth_value(status, 2) OVER w FROM payments WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING)
SELECT id, sum(id) OVER (ORDER BY qty GROUPS 1 PRECEDING), sum(id) OVER (ORDER BY qty RANGE BETWEEN 2 PRECEDING AND 5 FOLLOWING EXCLUDE TIES), count(*) FILTER (WHERE captured) OVER (ORDER BY id) FROM payments
SELECT id, count(*) OVER (ORDER BY paid_at RANGE interval '1 day' PRECEDING), sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING), sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM payments -- with 2
SELECT ntile(0) OVER () FROM payments
SELECT id, sum(fee) FILTER (WHERE captured) OVER (PARTITION BY id), avg(loose) OVER (PARTITION BY id) FROM payments
SELECT merchant_id, sum(sum(qty)) OVER (ORDER BY merchant_id) FROM payments GROUP BY 1

-- Joins and subqueries
SELECT p.id, m.name FROM payments p JOIN merchants m ON m.id = p.merchant_id WHERE p.captured OR m.id = 3
SELECT p.id, m.id, t.one FROM payments p FULL JOIN merchants m ON m.id = p.merchant_id LEFT JOIN (SELECT 1 one, id FROM limits) t ON t.id = m.id
SELECT a.id, b.id, c.id FROM limits a RIGHT JOIN (merchants b LEFT JOIN payments c ON c.id = b.parent_id) ON a.id = c.merchant_id
SELECT * FROM merchants JOIN limits USING (id)
SELECT m.id, l.id FROM merchants m LEFT JOIN limits l ON l.id = m.id AND m.parent_id NOT IN (SELECT id FROM limits WHERE id > 1) AND (m.id, m.parent_id) NOT IN (SELECT id, merchant_id FROM payments WHERE id > 3)
SELECT m.id, l.id FROM merchants m JOIN limits l ON l.id = (SELECT max(p.id) FROM payments p WHERE p.qty < m.id) AND m.parent_id NOT IN (SELECT id FROM limits WHERE id > 1)
SELECT m.id, t.* FROM merchants m LEFT JOIN LATERAL (SELECT p.id, m.name FROM payments p WHERE p.merchant_id = m.id ORDER BY p.id DESC LIMIT 2) t ON true
SELECT id, (SELECT count(*) FROM payments p WHERE p.merchant_id = m.id), (SELECT avg(amount) FROM payments p WHERE p.merchant_id = m.id), EXISTS (SELECT FROM payments p WHERE p.qty = m.id) FROM merchants m
SELECT (SELECT id FROM payments p WHERE p.merchant_id = m.id) FROM merchants m
SELECT id, (SELECT p.id FROM payments p WHERE p.merchant_id = m.id ORDER BY p.paid_at, p.id LIMIT 1) FROM merchants m
SELECT id FROM merchants WHERE id NOT IN (SELECT merchant_id FROM payments)
SELECT id FROM merchants WHERE id IN (SELECT merchant_id FROM payments) AND NOT EXISTS (SELECT FROM limits WHERE limits.id = parent_id)
SELECT id, parent_id IN (SELECT merchant_id FROM payments), id NOT IN (SELECT merchant_id FROM payments), parent_id IN (SELECT id FROM limits WHERE id < 0) FROM merchants
SELECT id, (id, parent_id) IN (SELECT qty, merchant_id FROM payments), id IN (SELECT loose FROM payments WHERE id <> 4) FROM merchants
SELECT id FROM merchants WHERE (id, parent_id) NOT IN (SELECT id, merchant_id FROM payments)
SELECT id, qty > ALL (SELECT id FROM limits), qty < ANY (SELECT parent_id FROM merchants), qty = ALL (SELECT 3), qty <> ANY (SELECT id FROM limits WHERE id < 0), loose >= ALL (SELECT fee FROM payments WHERE id < 4) FROM payments
SELECT id FROM merchants m WHERE id <> ANY (SELECT qty FROM payments p WHERE p.merchant_id = m.id) OR id >= ALL (SELECT id FROM limits)
SELECT id, ARRAY(SELECT p.id FROM payments p WHERE p.merchant_id = m.id ORDER BY p.id DESC) FROM merchants m

-- Sets, literal rows, common tables and functions in FROM
SELECT amount FROM payments UNION ALL SELECT qty FROM payments UNION ALL SELECT loose FROM payments
SELECT amount FROM payments UNION SELECT 80.00 UNION SELECT NULL
SELECT merchant_id FROM payments EXCEPT ALL SELECT parent_id FROM merchants
SELECT merchant_id FROM payments INTERSECT ALL SELECT parent_id FROM merchants UNION SELECT id FROM limits EXCEPT SELECT 2
(SELECT id FROM payments ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM merchants ORDER BY id LIMIT 1)
VALUES (1, 1.5, 'a', interval '1 day'), (NULL, 2.25, NULL, NULL), (3, NULL, $1, '2 hours') -- with z
SELECT id, v FROM merchants, LATERAL (VALUES (id), (parent_id), ((SELECT max(id) FROM limits))) t(v)
SELECT FROM merchants
SELECT 1 WHERE false
WITH t AS MATERIALIZED (SELECT id, amount FROM payments WHERE captured), u AS (SELECT * FROM t) SELECT * FROM t a JOIN u b ON a.id < b.id, u c WHERE c.id = 1
WITH RECURSIVE n(i, x) AS (SELECT 1, 1.0 UNION ALL SELECT i + 1, x * 1.5 FROM n WHERE i < 120) SELECT max(i), max(x) FROM n
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5
WITH RECURSIVE up(id) AS (SELECT id FROM merchants WHERE id > 3 UNION SELECT m.parent_id FROM merchants m JOIN up USING (id)) SELECT * FROM up
SELECT * FROM generate_series(1, 10, 4) WITH ORDINALITY
SELECT * FROM generate_series(timestamptz '2023-11-04', timestamptz '2023-11-07', interval '1 day')
SELECT id, generate_series(1, id) FROM merchants
SELECT id, tag FROM merchants LEFT JOIN LATERAL unnest(tags) tag ON true

-- Writes
INSERT INTO payments (id, amount, qty, status) VALUES (20, 1.005, 2.5, 'new'), (21, $1, $2, NULL) RETURNING *, qty / 2 -- with 7.777|3
INSERT INTO payments (id, amount) SELECT id + 100, cents FROM payments
INSERT INTO payments (id, status) VALUES (22, $1) -- with far too long for the column
INSERT INTO payments (id, amount) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET amount = payments.amount + excluded.amount WHERE payments.captured -- with 1|2.5
UPDATE payments SET amount = amount + $1, cents = cents - $2 WHERE id = $3 -- with 0.125|5|2
UPDATE payments p SET status = m.name, paid_at = local_at FROM merchants m WHERE m.id = p.merchant_id RETURNING p.id, m.terms
DELETE FROM payments WHERE merchant_id NOT IN (SELECT id FROM merchants) RETURNING id
SELECT id, amount FROM payments WHERE qty > 2 ORDER BY id LIMIT 2 FOR UPDATE
MERGE INTO limits l USING merchants m ON l.id = m.id WHEN MATCHED AND m.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET mid = m.parent_id WHEN NOT MATCHED THEN INSERT (id) VALUES (m.id)

-- Columns from two levels out, and cycles
SELECT id, (SELECT count(*) FROM payments p WHERE EXISTS (SELECT FROM limits l WHERE l.id = m.id AND l.mid > p.qty)) FROM merchants m
SELECT id, (SELECT (SELECT m.id + 1)) FROM merchants m
SELECT id FROM merchants m WHERE EXISTS (SELECT FROM payments p, LATERAL (SELECT l.id FROM limits l WHERE l.id = m.parent_id AND l.id < p.id) t)
WITH RECURSIVE n(i, x) AS (VALUES (1, 1.0), (1, 1.00) UNION SELECT i % 3 + 1, x * 1.0 FROM n) SELECT * FROM n

-- Only an aggregate reads the zone
SELECT json_agg(paid_at ORDER BY id), jsonb_object_agg(id, paid_at) FROM payments
SELECT json_agg(paid_at) OVER (ORDER BY id) FROM payments
SELECT generate_series(paid_at, paid_at + interval '50 hours', interval '1 day') FROM payments WHERE id = 8

-- Corners of the printed form
SELECT FROM payments HAVING true
SELECT EXISTS (SELECT FROM payments WHERE id < 0 GROUP BY ()), (SELECT count(*) FROM (SELECT UNION SELECT) t)
SELECT id FROM payments ORDER BY '2'::text::int, id DESC
SELECT DISTINCT ON ('7'::text::int) id FROM payments ORDER BY '7'::text::int, id DESC
SELECT id, rank() OVER (ORDER BY '2'::text::int) FROM payments
SELECT id, id, id AS same FROM payments GROUP BY id, id ORDER BY 3
SELECT a.x, b.x FROM (SELECT 1 x) a LEFT JOIN (SELECT 2 x FROM limits WHERE id < 0) b ON true
SELECT m.id, t.id FROM merchants m LEFT JOIN LATERAL (SELECT m.id FROM limits WHERE limits.id = m.parent_id) t ON true
SELECT lag(NULL::int, 1, 5) OVER (), lead(amount, 1, NULL) OVER (ORDER BY id), CASE WHEN captured THEN NULL::numeric END FROM payments
SELECT id, n FROM merchants m, generate_series(1, (SELECT max(l.id) FROM limits l WHERE l.id < m.id)) n
SELECT id, (SELECT m.parent_id FROM limits l ORDER BY l.id LIMIT 1) FROM (SELECT * FROM merchants ORDER BY parent_id DESC, id LIMIT 2) m

-- Each of these once went wrong on real Spark.
SELECT id, (SELECT p.id FROM payments p WHERE p.merchant_id = m.id ORDER BY p.paid_at DESC, p.id LIMIT $1) AS latest FROM merchants m ORDER BY id -- with 1
SELECT array_agg(DISTINCT qty), string_agg(DISTINCT status, ','), min(amount) FROM payments
SELECT m.id FROM merchants m WHERE EXISTS (SELECT FROM payments p WHERE p.merchant_id = m.id AND p.qty > $1) -- with 1
SELECT p.id, q FROM payments p, generate_series(1, $1) q WHERE $2 < ANY (SELECT x.amount FROM payments x WHERE p.captured) -- with 2|1.00
SELECT u.id, (SELECT count(*) FROM payments p WHERE p.merchant_id = u.id) FROM (SELECT id FROM merchants UNION ALL SELECT id FROM limits) u
SELECT m.id, p.id FROM merchants m LEFT JOIN payments p ON p.merchant_id = m.id AND p.qty >= (SELECT max(x.qty) FROM payments x WHERE x.merchant_id = m.id)
SELECT m.id, p.id FROM merchants m RIGHT JOIN payments p ON p.merchant_id = m.id AND EXISTS (SELECT FROM limits l WHERE l.id = m.id AND l.id <= p.id)
SELECT m.id, p.id FROM merchants m FULL JOIN payments p ON p.merchant_id = m.id AND p.qty IN (SELECT x.qty FROM payments x WHERE x.id > m.id)
SELECT m.id FROM merchants m ORDER BY (SELECT sum(p.qty) FROM payments p WHERE p.merchant_id = m.id), m.id
SELECT m.id, p.id FROM merchants m LEFT JOIN payments p ON (p.merchant_id, m.id) IN (SELECT l.id, l.id FROM limits l)
WITH RECURSIVE r(i) AS (SELECT a.id FROM payments a WHERE $1 > ANY (SELECT x.amount FROM payments x WHERE a.captured) UNION SELECT i + 1 FROM r WHERE i < 3) SELECT * FROM r -- with 0.5
SELECT m.id, ((SELECT min(p.id) FROM payments p WHERE p.merchant_id = m.id), m.id) IN (SELECT id, merchant_id FROM payments) FROM merchants m
SELECT m.id, p.id, l.id FROM merchants m, LATERAL (SELECT * FROM payments WHERE merchant_id = m.id) p RIGHT JOIN limits l ON l.id = p.id
SELECT id, avg(6 / (id - 2)) FILTER (WHERE id <> 2) OVER (ORDER BY id) FROM merchants
SELECT -x, abs(x), -amount FROM (SELECT amount, (wide * 0 - 1234567890123456789012345678.1234567891)::numeric(38,10) AS x FROM payments) p
SELECT m.id FROM merchants m JOIN payments p ON p.id = m.id WHERE 10 / (m.id - 7) < 0
