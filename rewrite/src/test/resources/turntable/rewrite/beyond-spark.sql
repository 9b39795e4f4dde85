-- The stand-in must answer these as engine A does. Spark 4.1 cannot plan them, or never ends.
SELECT id, generate_series(1, id), unnest(tags) FROM merchants
SELECT id, (SELECT sum((SELECT l.id FROM limits l WHERE l.id = m.id) + p.id) FROM payments p) FROM merchants m
WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5
