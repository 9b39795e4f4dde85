-- As ORMs write them.
SELECT "payments"."id", "payments"."amount" FROM "payments" WHERE ("payments"."status" = 'paid' AND "payments"."paid_at" >= '2024-01-01T00:00:00+00:00'::timestamptz) ORDER BY "payments"."id" DESC LIMIT 21
SELECT (1) AS "a" FROM "payments" WHERE UPPER("payments"."email"::text) LIKE UPPER('%example\_%') LIMIT 1
SELECT id FROM payments WHERE UPPER(email::text) = UPPER('ann@example.com')
SELECT id FROM payments WHERE EXTRACT(YEAR FROM paid_at AT TIME ZONE 'Europe/Berlin') = 2024 AND (paid_at AT TIME ZONE 'UTC')::date <= '2024-03-10'::date
SELECT id FROM payments WHERE EXTRACT('dow' FROM paid_at AT TIME ZONE 'UTC') + 1 = 1
SELECT id FROM payments WHERE (meta -> 'card' ->> 'brand') = 'visa' OR (meta #> ARRAY['items','0','sku']) = '"a"'::jsonb
SELECT id FROM payments WHERE (meta #>> '{card,last4}')::text LIKE '42%' AND meta ? 'risk' AND meta ?& ARRAY['card', 'items']
SELECT COUNT(*) FROM (SELECT DISTINCT payments.merchant_id AS col1 FROM payments) subquery
SELECT p1_0.id, p1_0.amount FROM payments p1_0 WHERE p1_0.status IN ('paid', 'failed') ORDER BY p1_0.id OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY
SELECT p1_0.id FROM payments p1_0 WHERE lower(p1_0.email) LIKE replace('%ann%', '\', '\\') ESCAPE ''
SELECT p1_0.id FROM payments p1_0 WHERE p1_0.id = 1 FOR NO KEY UPDATE
SELECT id FROM payments WHERE email ILIKE '%' || 'ANN' || '%' ESCAPE '/'
SELECT id FROM payments WHERE id IN (NULL) AND (1 != 1)
SELECT id FROM payments WHERE (merchant_id, currency) IN ((1, 'GBP'), (2, 'EUR'))
SELECT id FROM payments WHERE (merchant_id, currency) IN (VALUES (1, 'GBP'), (2, 'EUR'))
SELECT id FROM payments WHERE (paid_at, id) < ('2024-11-03 06:30+00', 6) ORDER BY paid_at DESC, id DESC LIMIT 2
SELECT id FROM payments WHERE id = ANY ('{1,3}'::bigint[]) AND status <> ALL (ARRAY['failed'::varchar])
SELECT EXISTS (SELECT 1 FROM payments WHERE token = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'::UUID) AS anon_1
SELECT m.id, COALESCE(t.data, '[]') FROM merchants m LEFT JOIN LATERAL (SELECT JSONB_AGG(JSONB_BUILD_OBJECT('id', p.id, 'amount', p.amount) ORDER BY p.id) AS data FROM payments p WHERE p.merchant_id = m.id) t ON true
SELECT m.id, (SELECT coalesce(json_agg(json_build_array(p.id, p.paid_at)), '[]'::json) FROM (SELECT * FROM payments WHERE merchant_id = m.id ORDER BY id LIMIT 2) p) FROM merchants m
SELECT coalesce(json_agg(_t), '[]')::character varying AS body, pg_catalog.count(_t) FROM (SELECT id, name FROM merchants ORDER BY id) _t
SELECT row_to_json((SELECT e FROM (SELECT m.id AS "id", m.name AS "name") AS e)) AS root FROM merchants m
SELECT to_jsonb(p) - 'meta' - 'raw' FROM payments p WHERE id = 1
SELECT * FROM unnest('{1,2}'::int[], '{a,b}'::text[]) AS x (id, code)
SELECT p.id FROM payments p JOIN unnest(ARRAY[3, 1]) WITH ORDINALITY AS w (id, place) USING (id) ORDER BY place
SELECT * FROM jsonb_to_recordset('[{"id": 1, "amount": 2.5, "at": "2024-01-02"}, {"id": 2, "tags": ["x"]}]') AS x (id int, amount numeric(8,2), at date, tags text[])
SELECT * FROM json_to_recordset('[{"id": 1, "more": {"a":  1}}, {"id": null}]') AS x (id bigint, more json)
SELECT p.id, c.* FROM payments p, jsonb_to_record(p.meta -> 'card') AS c (brand text, last4 int)
SELECT p.id, i.* FROM payments p CROSS JOIN LATERAL jsonb_to_recordset(p.meta -> 'items') AS i (sku varchar(3), qty smallint)
SELECT id FROM merchants WHERE tags && ARRAY['uk']::varchar[]::text[] OR 'food' = ANY (tags) OR array_length(tags, 1) IS NULL
SELECT jsonb_extract_path_text(meta, VARIADIC ARRAY['card', 'brand']) FROM payments
SELECT id FROM merchants ORDER BY name COLLATE "C", id
SELECT id FROM merchants ORDER BY name COLLATE "default", name COLLATE "POSIX", name COLLATE ucs_basic
SELECT id FROM merchants ORDER BY id USING >
INSERT INTO payments (id, merchant_id, amount) SELECT p0::BIGINT, p1::INTEGER, p2::NUMERIC(12, 2) FROM (VALUES (10, 1, 1.005, 0), (11, 2, 2, 1)) AS imp_sen (p0, p1, p2, sen_counter) ORDER BY sen_counter RETURNING id, amount, id AS id__1
INSERT INTO payments (id, merchant_id, amount) SELECT * FROM unnest(ARRAY[10, 11]::bigint[], ARRAY[1, 2], ARRAY[1.5, 2.5]) RETURNING *
INSERT INTO "payments" ("id", "merchant_id", "amount", "status") VALUES (10, 1, 5, DEFAULT) ON CONFLICT ("id") DO UPDATE SET "amount" = EXCLUDED."amount" RETURNING "id"
INSERT INTO balances AS b VALUES (1, 'GBP', 5) ON CONFLICT ON CONSTRAINT balances_pkey DO UPDATE SET total = b.total + excluded.total, version = b.version + 1 WHERE b.total IS DISTINCT FROM excluded.total RETURNING total, version
INSERT INTO balances (merchant_id, currency, total) SELECT merchant_id, currency, sum(amount) FROM payments GROUP BY 1, 2 ON CONFLICT (merchant_id, currency) DO UPDATE SET (total, version) = ROW(excluded.total, balances.version + 1)
INSERT INTO balances VALUES (1, 'GBP', 5), (1, 'GBP', 6) ON CONFLICT (merchant_id, currency) DO UPDATE SET total = excluded.total
INSERT INTO payments (id, merchant_id, amount, token) VALUES (20, 1, 1, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11') ON CONFLICT (token) DO NOTHING RETURNING id
INSERT INTO payments (id, merchant_id, amount) SELECT 20, 1, 1 WHERE NOT EXISTS (SELECT 1 FROM payments WHERE id = 20)
INSERT INTO payments (id, merchant_id, amount) VALUES (20, 1, 0)
INSERT INTO payments (id, merchant_id, amount, currency) VALUES (20, 1, 1, 'EURO')
INSERT INTO payments (id, merchant_id, amount, currency) VALUES (20, 1, 1, 'EU    ')
UPDATE payments SET status = (CASE WHEN (id = 1) THEN 'a' WHEN (id = 2) THEN 'b' ELSE NULL END)::text WHERE id IN (1, 2)
UPDATE payments AS p SET fee = v.fee::numeric FROM (VALUES (1, '0.5'), (3, NULL)) AS v (id, fee) WHERE p.id = v.id RETURNING p.id, p.fee, v.*
UPDATE payments SET meta = jsonb_set(coalesce(meta, '{}'), '{card,brand}', to_jsonb('mc'::text)) || '{"seen": true}'
UPDATE payments SET meta['risk'] = '0.5' WHERE id IN (1, 4)
UPDATE payments SET meta['card']['brand'] = '"mc"', meta['n'] = '1' WHERE id IN (1, 2, 4)
UPDATE merchants SET tags = array_append(tags, 'new'), settings = settings #- '{payout,min}'
UPDATE merchants SET tags[1] = 'first' WHERE id < 3
UPDATE balances b SET (total, version) = (SELECT coalesce(sum(amount), 0), count(*) FROM payments p WHERE p.merchant_id = b.merchant_id AND p.currency = b.currency)
UPDATE balances SET total = total - 10, version = version + 1 WHERE merchant_id = 1 AND currency = 'GBP' AND version = 3 AND total >= 10
UPDATE ONLY payments SET status = DEFAULT WHERE refunded
DELETE FROM payments WHERE id IN (SELECT id FROM payments WHERE status <> 'paid' ORDER BY id LIMIT 2)
DELETE FROM payments a USING payments b WHERE a.id > b.id AND lower(a.email) = lower(b.email) RETURNING a.id
WITH due AS (SELECT id FROM payments WHERE status = 'pending' ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED) UPDATE payments p SET status = 'sending' FROM due WHERE p.id = due.id RETURNING p.id
WITH made AS (INSERT INTO payments (id, merchant_id, amount) VALUES (1, 1, 1) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM made UNION ALL SELECT id FROM payments WHERE id = 1
MERGE INTO balances b USING (SELECT merchant_id, currency, sum(amount) s FROM payments GROUP BY 1, 2) p ON (b.merchant_id, b.currency) = (p.merchant_id, p.currency) WHEN MATCHED AND b.total = p.s THEN DO NOTHING WHEN MATCHED THEN UPDATE SET total = p.s WHEN NOT MATCHED THEN INSERT VALUES (p.merchant_id, p.currency, p.s, DEFAULT)
-- As dashboards write them.
SELECT DATE_TRUNC('week', (paid_at + INTERVAL '1 day')) + INTERVAL '-1 day' AS paid_at, COUNT(*) AS count FROM payments GROUP BY DATE_TRUNC('week', (paid_at + INTERVAL '1 day')) + INTERVAL '-1 day' ORDER BY 1 ASC
SELECT CAST(sum(amount) AS DOUBLE PRECISION) / NULLIF(CAST(count(*) AS float), 0), CAST(extract(quarter from min(paid_at)) AS integer) FROM payments
SELECT FLOOR(((amount - -10.0) / 250.0)) * 250.0 + -10.0 AS bin, count(*) FROM payments GROUP BY 1
SELECT floor(extract(epoch from paid_at) / 86400) * 86400 AS "time", avg(amount) FROM payments WHERE paid_at BETWEEN '2024-01-01T00:00:00Z' AND '2024-12-31T23:59:59.999Z' GROUP BY 1 ORDER BY 1
SELECT CAST(TRUNC(EXTRACT(YEAR FROM paid_at)) AS INTEGER) * 100 + CAST(TRUNC(EXTRACT(MONTH FROM paid_at)) AS INTEGER), SUM(1) FROM payments GROUP BY 1 HAVING (COUNT(1) > 0)
SELECT CAST(FLOOR((7 + EXTRACT(DOY FROM booked_on) - 1 + EXTRACT(DOW FROM DATE_TRUNC('YEAR', booked_on))) / 7) AS INTEGER) FROM payments
SELECT (CAST('1900-01-01' AS DATE) + CAST(TRUNC(amount) AS INTEGER) * INTERVAL '1 DAY') FROM payments
SELECT TO_CHAR(DATE_TRUNC('month', paid_at AT TIME ZONE 'America/Los_Angeles'), 'YYYY-MM'), TO_CHAR(paid_at, 'FMDay, FMDDth "of" FMMonth'), to_char(paid_at, 'YYYY-"Q"Q'), to_char(paid_at, 'YYYY-MM-DD"T"HH24:MI:SS.MSOF') FROM payments
SELECT (COALESCE(CAST((SUM(DISTINCT (CAST(FLOOR(COALESCE(amount, 0) * (1000000 * 1.0)) AS DECIMAL(65,0))) + id::numeric(65,0) * 1000000000000) - SUM(DISTINCT id::numeric(65,0) * 1000000000000)) AS DOUBLE PRECISION) / CAST((1000000 * 1.0) AS DOUBLE PRECISION), 0)) FROM payments
SELECT d::date, coalesce(sum(p.amount), 0) FROM generate_series('2024-01-29'::date, '2024-02-02', '1 day') d LEFT JOIN payments p ON p.booked_on = d::date GROUP BY 1 ORDER BY 1
SELECT m, count(p.id) FROM generate_series(timestamptz '2024-01-31', '2024-04-30', interval '1 month') m LEFT JOIN payments p ON p.paid_at >= m AND p.paid_at < m + '1 month' GROUP BY m
SELECT status, round(100.0 * count(*) / sum(count(*)) OVER (), 1) AS pct, sum(sum(amount)) OVER (ORDER BY status) FROM payments GROUP BY status
SELECT id, amount - lag(amount, 1, 0) OVER w, amount / nullif(lag(amount) OVER w, 0) - 1, avg(amount) OVER (w ROWS 2 PRECEDING) FROM payments WINDOW w AS (PARTITION BY merchant_id ORDER BY id)
SELECT id, count(*) OVER (PARTITION BY merchant_id ORDER BY paid_at RANGE BETWEEN '24 hours' PRECEDING AND CURRENT ROW) FROM payments
SELECT percentile_cont(ARRAY[0.5, 0.95]) WITHIN GROUP (ORDER BY amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY paid_at), round(percentile_cont(0.5) WITHIN GROUP (ORDER BY amount)::numeric, 2) FROM payments
SELECT round(avg(rate), 2) FROM payments
SELECT coalesce(currency, 'all'), CASE grouping(status) WHEN 1 THEN 'total' ELSE status END, sum(amount) FROM payments GROUP BY ROLLUP (currency, status) ORDER BY grouping(currency), 1, 2
SELECT merchant_id, status, count(*) FROM payments GROUP BY DISTINCT ROLLUP (merchant_id), ROLLUP (merchant_id, status)
SELECT m.*, count(p.id), string_agg(DISTINCT p.status, ', ' ORDER BY p.status) FROM merchants m LEFT JOIN payments p ON p.merchant_id = m.id GROUP BY m.id
SELECT (array_agg(status ORDER BY paid_at DESC NULLS LAST))[1], jsonb_object_agg(id, amount), array_agg(id ORDER BY id) FILTER (WHERE false) FROM payments
SELECT corr(amount, cents), regr_slope(amount, id), round(stddev_samp(amount), 4), variance(cents) FROM payments
SELECT exp(sum(ln(1 + fee))) - 1, sum(amount * rate::numeric), sum(cents) / 100, sum(cents) / 100.0, sum(cents)::float / 100 FROM payments
SELECT to_char(amount, 'FM$999,999,990.00'), to_char(amount, 'L999G990D00'), to_char(fee * 100, '990.0%'), to_char(id, 'FM000000'), to_char(id, 'RN') FROM payments
SELECT age(date '2025-01-01', booked_on), extract(year FROM age(date '2025-01-01', booked_on)) * 12 + extract(month FROM age(date '2025-01-01', booked_on)), date '2025-01-01' - booked_on FROM payments
SELECT (date_trunc('month', booked_on) + interval '1 month - 1 day')::date, booked_on - extract(isodow FROM booked_on)::int + 1, booked_on + make_interval(days => merchant_id) FROM payments
SELECT avg(paid_at - booked_on), extract(epoch FROM max(paid_at) - min(paid_at)) / 3600, justify_interval(max(paid_at) - min(paid_at)) FROM payments
SELECT timezone('UTC', paid_at), paid_at::time, date(paid_at), paid_at AT TIME ZONE 'PST', paid_at AT TIME ZONE INTERVAL '+05:30', "timestamp"(booked_on) FROM payments
SELECT to_timestamp(1700000000123 / 1000.0), to_timestamp('2024-03-10 02:30', 'YYYY-MM-DD HH24:MI'), 'epoch'::timestamptz + cents * interval '1 millisecond' FROM payments
SELECT id FROM payments WHERE (booked_on, booked_on + 30) OVERLAPS (date '2024-02-15', interval '1 week')
SELECT id FROM payments WHERE paid_at >= now() - interval '100 years' AND booked_on < current_date AND paid_at < current_timestamp(0) AND paid_at::date <> 'tomorrow'
SELECT split_part(email, '@', 2), substring(email FROM '@(.*)$'), regexp_replace(email, '(?<=.).(?=.*@)', '*', 'g'), position('@' IN email), trim(BOTH FROM email), email ~* '^[a-z0-9._%+-]+@[a-z0-9.-]+\.[a-z]{2,}$' FROM payments
SELECT 'INV-' || lpad(id::text, 6, '0'), repeat('*', 12) || right(meta #>> '{card,last4}', 4), initcap(status), currency || '|', length(currency), encode(sha256(email::bytea), 'base64') FROM payments
SELECT substring(name, 1, 3), substring(name FOR 2), substring(name SIMILAR '%#"e_#"%' ESCAPE '#'), name ^@ 'Ac', name LIKE '%\_100\%', name NOT ILIKE ALL (ARRAY['A%', 'z%']), bit_length(name) FROM merchants
SELECT U&'\00e4' = 'ä', $$it's$$, $q$a$$b$q$, E'a\tb\x41\101', 'a' 'b' IS NULL
SELECT U&'\00e4' = 'ä', $$it's$$, $q$a$$b$q$, E'a\tb\x41\101', N'text'
SELECT id, abs(hashtext(email)) % 4, hashint8(id), hashtext(status) FROM payments
SELECT p.id, i ->> 'sku', (i ->> 'qty')::int, n FROM payments p, jsonb_array_elements(p.meta -> 'items') WITH ORDINALITY AS e (i, n)
SELECT key, count(*), min(jsonb_typeof(value)) FROM payments, jsonb_each(meta) GROUP BY key
SELECT (meta -> 'risk')::numeric, (meta -> 'risk')::float8 FROM payments WHERE jsonb_typeof(meta -> 'risk') = 'number'
SELECT jsonb_pretty(settings), settings['payout']['days'], settings -> 'methods' ->> -1, jsonb_strip_nulls(jsonb_build_object('a', country)) FROM merchants
SELECT jsonb_exists_any(meta, ARRAY['card']), jsonb_exists_all(meta, ARRAY['card', 'x']), jsonb_concat(meta, '{}') FROM payments
WITH RECURSIVE tree AS (SELECT id, ARRAY[id] AS path, name::text AS label, 1 AS depth FROM merchants WHERE parent_id IS NULL UNION ALL SELECT m.id, path || m.id, label || ' > ' || m.name, depth + 1 FROM merchants m JOIN tree t ON m.parent_id = t.id WHERE NOT m.id = ANY (path)) SELECT * FROM tree ORDER BY path
WITH RECURSIVE loan(n, due) AS (VALUES (0, 1000.00::numeric) UNION ALL SELECT n + 1, round(due * 1.01 - 90, 2) FROM loan WHERE n < 12) SELECT * FROM loan
SELECT min(id), max(id) FROM (SELECT id, id - row_number() OVER (PARTITION BY status ORDER BY id) AS island, status FROM payments) s GROUP BY status, island
SELECT DISTINCT ON (merchant_id) merchant_id, id FROM payments ORDER BY merchant_id, paid_at DESC NULLS LAST, id
SELECT merchant_id, currency, b.total - p.total FROM balances b FULL JOIN (SELECT merchant_id, currency, sum(amount) total FROM payments GROUP BY 1, 2) p USING (merchant_id, currency) WHERE b.total IS DISTINCT FROM p.total
SELECT p.id, v.* FROM payments p CROSS JOIN LATERAL (VALUES ('amount', amount), ('fee', fee)) v (kind, value)
SELECT id, unnest(tags), generate_subscripts(tags, 1) FROM merchants
(SELECT id FROM payments ORDER BY id LIMIT 1) UNION ALL (SELECT NULL ORDER BY 1) ORDER BY 1 NULLS FIRST
SELECT 'total', sum(amount) FROM payments UNION SELECT status, amount FROM payments
SELECT width_bucket(amount, ARRAY[0, 10, 100]::numeric[]), sign(amount), div(cents, 7), cents % 7, round(amount, -1), ceil(amount / 5) * 5, amount::int, 10 ^ 2, power(10, -2), @ amount FROM payments
SELECT max(token::text), bool_and(refunded), count(*) FILTER (WHERE refunded IS NOT TRUE), sum(refunded::int), max(currency) FROM payments
SELECT max(token) FROM payments
SELECT int4(amount), float8(cents), text(id), "numeric"(id), int8(rate), bool(1), "varchar"(status) FROM payments
SELECT numeric '1.5' + int '2', decimal(5,1) '1.25', double precision '1e3', time '10:00' + interval '30' minute, interval '1-2' year to month, timestamp(0) with time zone '2024-01-01 10:00:00.6'
SELECT id FROM payments WHERE email ISNULL OR token NOTNULL AND NOT refunded IS TRUE
SELECT p IS NULL, p IS NOT NULL, (p).id, ROW(p.id, p.fee) IS NULL FROM payments p
SELECT id, pg_typeof(amount + fee), pg_typeof(cents / 2.0), pg_typeof(rate * amount)::text FROM payments
-- As migrations write them.
CREATE TABLE invoices (id bigint GENERATED BY DEFAULT AS IDENTITY (START WITH 100) PRIMARY KEY, net numeric(10,2) NOT NULL, note character varying(255) COLLATE pg_catalog."default" NULL, made timestamp(6) without time zone DEFAULT '2024-01-01', CONSTRAINT positive CHECK (net > 0)) WITH (fillfactor = 90) TABLESPACE pg_default
CREATE TABLE IF NOT EXISTS invoices (id int)
CREATE UNLOGGED TABLE scratch (LIKE invoices INCLUDING ALL)
CREATE INDEX CONCURRENTLY IF NOT EXISTS by_note ON invoices USING btree (note varchar_pattern_ops) INCLUDE (net)
CREATE UNIQUE INDEX one_made ON invoices (made, id)
ALTER TABLE invoices ADD CONSTRAINT one_made_key UNIQUE USING INDEX one_made
ALTER TABLE invoices ADD CONSTRAINT small CHECK (net < 1000) NOT VALID
ALTER TABLE invoices VALIDATE CONSTRAINT small
ALTER TABLE IF EXISTS ONLY invoices ADD COLUMN IF NOT EXISTS paid boolean DEFAULT false NOT NULL, ALTER COLUMN note TYPE text USING note::text
ALTER TABLE invoices ALTER COLUMN net SET DATA TYPE numeric(14,4), ALTER COLUMN net SET STATISTICS 500
ALTER TABLE invoices SET (autovacuum_vacuum_scale_factor = 0.01)
ALTER TABLE invoices RESET (fillfactor)
ALTER TABLE invoices ALTER COLUMN id RESTART WITH 500
ALTER TABLE invoices ALTER COLUMN id SET GENERATED ALWAYS
ALTER TABLE invoices DROP CONSTRAINT IF EXISTS nothing, DROP COLUMN IF EXISTS nothing CASCADE
ALTER TABLE invoices DISABLE TRIGGER ALL
ALTER TABLE invoices ADD COLUMN gross numeric GENERATED ALWAYS AS (round(net * 1.2, 2)) STORED
ALTER INDEX by_note RENAME TO invoices_by_note
DROP INDEX CONCURRENTLY IF EXISTS invoices_by_note
SET CONSTRAINTS ALL IMMEDIATE
CREATE SEQUENCE IF NOT EXISTS receipt AS integer INCREMENT BY 50 MINVALUE 1 NO MAXVALUE START 1 CACHE 1 NO CYCLE OWNED BY NONE
SELECT currval('receipt')
SELECT last_value, is_called FROM receipt
SELECT nextval('receipt'), currval('receipt'), lastval()
SELECT last_value, is_called FROM receipt
SELECT setval('receipt', 7)
SELECT nextval('receipt')
SELECT setval('receipt', 3, false)
SELECT nextval('receipt')
SELECT nextval('receipt')
ALTER SEQUENCE receipt AS bigint
ALTER SEQUENCE receipt RESTART WITH 1000
SELECT setval(pg_get_serial_sequence('invoices', 'id'), coalesce(max(id), 1), max(id) IS NOT NULL) FROM invoices
SELECT nextval(pg_get_serial_sequence('invoices', 'id'))
CREATE OR REPLACE VIEW settled AS SELECT id, amount FROM payments WHERE status = 'paid'
CREATE TABLE archive AS SELECT * FROM payments WITH NO DATA
CREATE TEMP TABLE staging (id int, amount numeric) ON COMMIT PRESERVE ROWS
TRUNCATE TABLE scratch, archive RESTART IDENTITY CASCADE
ANALYZE (SKIP_LOCKED) invoices (net)
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED
UNLISTEN *
SELECT hashtext(repeat('é1', n)), hashint8(-n * 3000000000), hashint4(-n), hashint2(n::int2) FROM generate_series(0, 14) n
SELECT * FROM jsonb_to_recordset('[{"a": "1.5", "b": [[1, 2], [3, null]], "c": "{x,y}", "d": "s", "e": null}]') AS (a numeric(3,0), b int[], c text[], d jsonb, e jsonb)
SELECT * FROM json_to_record('{"a": {"b":  1}, "t": true, "a": [1 ]}') x (a text, t boolean)
SELECT x FROM json_to_record('{"a": 1}') x (a int)
SELECT * FROM jsonb_to_record(NULL) x (a int)
SELECT * FROM jsonb_to_recordset(NULL) x (a int)
SELECT * FROM jsonb_to_record('[1]') x (a int)
SELECT * FROM jsonb_to_recordset('{}') x (a int)
SELECT * FROM jsonb_to_recordset('[1]') x (a int)
SELECT * FROM jsonb_to_record('{"a": 1.5}') x (a int)
SELECT * FROM jsonb_to_record('{"a": "long"}') x (a varchar(2))
SELECT * FROM jsonb_to_record('{"a": 1}') x (a int[])
SELECT * FROM jsonb_to_record('{"a": "2024-03-10 02:30"}') x (a timestamptz)
SELECT * FROM jsonb_to_record('{"a": 1}') x
UPDATE merchants SET settings['methods'][3] = '"cash"', settings['new'][1]['k'] = NULL
UPDATE merchants SET settings['methods'][-1] = '1' WHERE id = 1
UPDATE merchants SET settings['methods'][-1] = '1' WHERE id = 2
UPDATE merchants SET settings['methods']['x'] = '1' WHERE id = 1
UPDATE merchants SET settings['payout']['days']['x'] = '1' WHERE id = 1
UPDATE merchants SET settings[0] = '1' WHERE id > 2
UPDATE merchants SET settings['0']['1'] = '1' WHERE id > 2
UPDATE merchants SET settings[NULL] = '1'
UPDATE merchants SET tags[4] = name, tags[1] = NULL WHERE id < 3
UPDATE merchants SET tags[1] = 'a'
UPDATE merchants SET tags[1] = 'a', tags = '{}'
UPDATE merchants SET name[1] = 'a'
SELECT rank(10.00) WITHIN GROUP (ORDER BY amount), dense_rank(99.99) WITHIN GROUP (ORDER BY fee), percent_rank(10.5) WITHIN GROUP (ORDER BY amount), cume_dist(10) WITHIN GROUP (ORDER BY amount DESC) FROM payments GROUP BY merchant_id
SELECT jsonb_path_query_first(meta, '$.card.brand'), jsonb_path_query_array(meta, '$.items[*].sku'), jsonb_path_exists(meta, '$.items[*] ? (@.qty > 1)') FROM payments WHERE meta @? '$.risk ? (@ > 0.5)' OR meta @@ '$.risk < 0.5'
SELECT id, jsonb_path_query(meta, '$.items[*] ? (@.sku == $s).qty', '{"s": "a"}') FROM payments
