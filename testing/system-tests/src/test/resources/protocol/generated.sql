CREATE TABLE invoices (
  id serial PRIMARY KEY,
  gross numeric(8,2) GENERATED ALWAYS AS (net * (1 + rate)) STORED CHECK (gross < 1000),
  net numeric(8,2) NOT NULL,
  rate numeric DEFAULT 0.2,
  code text GENERATED ALWAYS AS ('I' || lpad(id::text, 3, '0')) STORED UNIQUE
);
INSERT INTO invoices (net) VALUES (10), (0.03) RETURNING *;
INSERT INTO invoices VALUES (DEFAULT, DEFAULT, 5, NULL), (DEFAULT, DEFAULT, 6, 0) RETURNING *;
INSERT INTO invoices (net, gross) VALUES (1, 1);
INSERT INTO invoices (net, gross) OVERRIDING SYSTEM VALUE SELECT 1, 1;
INSERT INTO invoices (id, net) VALUES (50, 900);
INSERT INTO invoices (id, net) VALUES (1, 20) ON CONFLICT (code) DO UPDATE SET net = excluded.gross RETURNING *;
UPDATE invoices SET rate = 0.5, gross = DEFAULT WHERE gross < 20 RETURNING *;
UPDATE invoices SET gross = 1;
MERGE INTO invoices i USING (VALUES (1), (2), (9)) s (id) ON i.id = s.id
  WHEN MATCHED AND s.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 20 WHEN NOT MATCHED THEN INSERT (id, net) VALUES (s.id, 1);
COPY invoices FROM STDIN;
30	2	0.5
\.
COPY invoices (id, gross) FROM STDIN;
SELECT * FROM invoices ORDER BY id;
DELETE FROM invoices WHERE id <> 30;
COPY invoices TO STDOUT;

ALTER TABLE invoices ADD tax numeric GENERATED ALWAYS AS (round(net * rate, 1)) STORED NOT NULL;
ALTER TABLE invoices RENAME net TO base;
ALTER TABLE invoices ALTER tax TYPE numeric(6,3);
UPDATE invoices SET base = 4 RETURNING *;
SELECT column_name, column_default IS NULL, is_generated, is_identity FROM information_schema.columns WHERE table_name = 'invoices' AND table_schema = current_schema ORDER BY ordinal_position;
SELECT attgenerated, pg_get_expr(adbin, adrelid) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'invoices'::regclass AND attname = 'tax';
ALTER TABLE invoices ALTER base TYPE int;
ALTER TABLE invoices ALTER tax SET DEFAULT 1;
ALTER TABLE invoices ALTER base DROP EXPRESSION;
CREATE TABLE twin (LIKE invoices INCLUDING GENERATED);
INSERT INTO twin (id, base, rate) VALUES (1, 1, 1) RETURNING *;
ALTER TABLE invoices ALTER tax DROP EXPRESSION;
ALTER TABLE invoices DROP rate;
ALTER TABLE invoices DROP rate CASCADE;
UPDATE invoices SET base = 9 RETURNING *;

CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (b) STORED);
CREATE TABLE bad (a timestamptz, b date GENERATED ALWAYS AS (a::date) STORED);
CREATE TABLE bad (a int, b text GENERATED ALWAYS AS (concat(a)) STORED);
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS ((SELECT 1)) STORED);
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (sum(a)) STORED);
CREATE TABLE bad (a int, b int DEFAULT 1 GENERATED ALWAYS AS (a) STORED);
CREATE TABLE bad (a text, b int GENERATED ALWAYS AS (a) STORED);
