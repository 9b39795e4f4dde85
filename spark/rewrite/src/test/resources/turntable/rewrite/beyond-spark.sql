-- The stand-in must answer these as engine A does.

-- Spark 4.1 cannot plan them, or never ends.
SELECT id, generate_series(1, id), unnest(tags) FROM merchants
SELECT id, (SELECT sum((SELECT l.id FROM limits l WHERE l.id = m.id) + p.id) FROM payments p) FROM merchants m
WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5

-- A DECIMAL cannot hold NaN.
SELECT id, value + 1, value * 0, -value, abs(value), round(value), value::numeric(20,4), value > 1, greatest(value, 2.00), value::float8, value / 3 FROM readings ORDER BY 2
SELECT sum(value), min(value), max(value), avg(value), sum(value * id), sum(whole), max(tiny) FROM readings
SELECT id, sum(value) OVER (ORDER BY id ROWS 1 PRECEDING), whole + tiny, id::numeric(2,1), tiny::numeric(2,4) FROM readings
SELECT value::int FROM readings

-- Spark tests the cast on every row. The kernel tests it only on those that the key finds.
SELECT a.id FROM payments a WHERE a.amount > ALL (SELECT x.amount FROM payments x WHERE 3 = x.risk::int AND a.status || 'z' = x.status)

-- Spark would make a choice among ties again for each reader of a WITH query.
SELECT status, count(*) FROM (SELECT status FROM payments LIMIT 30) p GROUP BY ROLLUP (status)
SELECT id, qty > ALL (SELECT qty FROM payments WHERE qty = 3 LIMIT 1), qty IN (SELECT p.qty FROM payments p WHERE p.merchant_id = q.merchant_id LIMIT 30) FROM payments q
SELECT merchant_id, sum((SELECT m.id FROM merchants m WHERE m.id = p.merchant_id LIMIT 1)) FILTER (WHERE id > 1) FROM payments p GROUP BY CUBE (merchant_id)
SELECT m.id, l.id FROM (SELECT id FROM merchants LIMIT 30) m FULL JOIN (SELECT id FROM limits LIMIT 30) l ON l.id = m.id + 1 AND EXISTS (SELECT FROM payments p WHERE p.id = l.id AND p.merchant_id = m.id)

-- Spark would not draw it once.
SELECT id FROM payments ORDER BY id OFFSET 2 + floor(random()) LIMIT 3 + floor(random())
