-- A pgbench script for false-alarms.sh: ties, limits without an order, float sums, clocks and chance.
\set t random(0, 1)
\set id random(1, 2000)
\set kind random(1, 6)
SELECT id, kind FROM open_:t ORDER BY kind LIMIT 5;
SELECT id FROM open_:t WHERE kind = :kind LIMIT 3 OFFSET 2;
SELECT sum(rate), avg(rate), stddev(rate) FROM open_:t WHERE id > :id;
SELECT kind, sum(rate * amount) FROM open_:t GROUP BY kind;
SELECT DISTINCT ON (kind) kind, note FROM open_:t ORDER BY kind;
SELECT id, row_number() OVER (ORDER BY amount) FROM open_:t WHERE id BETWEEN :id AND :id + 120;
SELECT kind, string_agg(note, ',') FROM open_:t WHERE id BETWEEN :id AND :id + 40 GROUP BY kind;
SELECT array_agg(id ORDER BY kind) FROM open_:t WHERE id BETWEEN :id AND :id + 40;
SELECT count(*), now() - max(at) FROM open_:t WHERE at < now();
SELECT id, clock_timestamp() FROM open_:t WHERE random() < 0.002;
SELECT sum(amount) FROM (SELECT amount FROM open_:t ORDER BY note LIMIT 10) firsts;
UPDATE open_:t SET at = now(), rate = rate * 1.0001 WHERE id = :id;
UPDATE open_:t SET rate = random() WHERE id = :id RETURNING rate;
UPDATE open_:t SET note = 'n' || :kind WHERE id IN (SELECT id FROM open_:t WHERE kind = :kind LIMIT 1);
INSERT INTO open_:t AS t (id, amount) VALUES (:id, 1) ON CONFLICT (id) DO UPDATE SET amount = t.amount + 1 RETURNING amount;
