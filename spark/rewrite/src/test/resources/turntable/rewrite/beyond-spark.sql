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
