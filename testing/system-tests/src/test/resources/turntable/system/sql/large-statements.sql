-- Over large-tables.sql. These rely on an order that PostgreSQL keeps.
SELECT doc, string_agg(word, ''), json_agg(line), sum(f) FROM (SELECT * FROM lines ORDER BY doc, line) l GROUP BY doc
SELECT doc, array_agg(word) FROM (SELECT * FROM lines ORDER BY line) l GROUP BY doc
SELECT doc, sum(f) FROM (SELECT * FROM lines ORDER BY line) l GROUP BY doc
SELECT k, string_agg(id::text, ',') FROM (SELECT * FROM big WHERE id % 53 = 0 ORDER BY k, id DESC) l GROUP BY k
SELECT string_agg(word, ''), count(DISTINCT line), sum(f) FROM (SELECT * FROM lines ORDER BY doc DESC, line) l
SELECT id, array_agg(x) FROM lines, unnest(items) x GROUP BY id
SELECT id, ARRAY(SELECT x * 2 FROM unnest(items) x) FROM lines
SELECT id, ARRAY(SELECT (SELECT max(s) FROM t WHERE t.id = x) FROM unnest(items) x) FROM lines /* or refused */
SELECT id, ARRAY(SELECT word FROM lines l WHERE l.doc = a.k ORDER BY line DESC) FROM big a WHERE id % 211 = 0
SELECT string_agg(word, '') FROM (SELECT k FROM big WHERE id % 211 = 0 ORDER BY id) a, LATERAL (SELECT word FROM lines l WHERE l.doc = a.k ORDER BY line LIMIT 3) l
SELECT string_agg(word, '') FROM (SELECT k FROM big WHERE id % 211 = 0 ORDER BY id) a, LATERAL (SELECT word FROM lines l WHERE l.doc = a.k ORDER BY line) l
SELECT string_agg((SELECT word FROM lines l WHERE l.id = a.k), '') FROM (SELECT k FROM big WHERE id % 211 = 0 ORDER BY id DESC) a
SELECT string_agg((SELECT max(s) FROM big WHERE big.id = l.id * 99), '') FROM (SELECT id FROM lines ORDER BY line, id DESC) l
SELECT array_agg(x) FROM (SELECT unnest(items) x FROM (SELECT * FROM lines ORDER BY id DESC LIMIT 300) l) s
SELECT id, unnest(items) FROM lines ORDER BY id DESC LIMIT 10
SELECT id, unnest(ARRAY[5, k, 3, 9, 1, 4]) FROM big WHERE id % 53 = 0 ORDER BY g DESC, id LIMIT 15 OFFSET 2
SELECT id, generate_series(1, k % 9) FROM big WHERE id % 211 = 0 ORDER BY s, id
SELECT * FROM (SELECT id, unnest(items) x FROM lines ORDER BY id DESC OFFSET 27990) s
SELECT id, x, row_number() OVER () FROM (SELECT id, unnest(items) x FROM lines ORDER BY id DESC) s LIMIT 30
SELECT id, row_number() OVER (), lag(id) OVER (), (SELECT word FROM lines l WHERE l.id = a.k) FROM (SELECT * FROM big WHERE id % 211 = 0 ORDER BY g, id) a /* or refused */
SELECT string_agg(s, ',') FROM (SELECT max(s) s FROM big UNION ALL SELECT 'x' UNION ALL (SELECT word FROM lines ORDER BY id LIMIT 9) UNION ALL SELECT 'y') l
SELECT * FROM (SELECT max(id) FROM big WHERE k = 5 UNION ALL SELECT 1 UNION ALL SELECT 2) l LIMIT 1
WITH RECURSIVE p(id, word) AS (SELECT 3999, '' UNION ALL SELECT l.doc, l.word FROM p JOIN lines l USING (id) WHERE p.id > 0) SELECT string_agg(word || id, '/') FROM p
SELECT string_agg(word, '') FILTER (WHERE EXISTS (SELECT FROM u WHERE l.line <> 3)) FROM (SELECT * FROM lines ORDER BY id DESC) l
UPDATE lines l SET word = o.word FROM (SELECT doc, string_agg(word, '') word FROM (SELECT * FROM lines ORDER BY doc, line) s GROUP BY doc) o WHERE o.doc = l.doc
-- These have one answer, whatever they draw or choose.
SELECT id, (SELECT word FROM lines l WHERE l.id = a.id + floor(a.r)::int) FROM (SELECT id, random() r FROM lines) a /* or refused */
SELECT id, (SELECT word FROM lines l WHERE l.id = a.r) FROM (SELECT id, id + floor(random())::int r FROM lines) a
SELECT id, (SELECT min(t.id) FROM t WHERE t.id >= r) FROM (SELECT id, random() r FROM lines) a /* or refused */
SELECT id FROM (SELECT id, random() r FROM lines) a WHERE EXISTS (SELECT FROM t WHERE t.id >= r GROUP BY k) /* or refused */
SELECT id FROM (SELECT id FROM lines WHERE random() < 0.5 OFFSET 0) a WHERE (SELECT count(*) FROM t WHERE t.id <= a.id + 1) = 0 /* or refused */
WITH d AS (SELECT a.id, random() r FROM big a JOIN big b ON b.id = a.id + b.h * 0 AND b.s = a.s AND b.w = a.w AND b.g = a.g WHERE a.k < 5) SELECT id > 0 FROM d WHERE r = (SELECT max(r) FROM d) /* or refused */
SELECT length(m), (SELECT count(*) > 0 FROM t WHERE t.id <= a.g + 1) FROM (SELECT 999 - doc g, max(word) m FROM lines GROUP BY 1 LIMIT 3) a /* or refused */
SELECT count(DISTINCT doc), regr_count(doc, line), count(f), count(items), sum(f) FROM lines WHERE doc + line = -1
