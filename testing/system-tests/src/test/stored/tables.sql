CREATE SCHEMA books;
CREATE TABLE books.payments (
  id bigserial PRIMARY KEY,
  reference text NOT NULL UNIQUE,
  amount numeric(12, 2) CHECK (amount >= 0),
  paid_at timestamptz DEFAULT '2025-01-01 12:00+00',
  unused int);
INSERT INTO books.payments (reference, amount) SELECT 'p' || g, g / 4.0 FROM generate_series(1, 3000) g;
INSERT INTO books.payments (reference, amount) VALUES ('one row', NULL);
ALTER TABLE books.payments DROP COLUMN unused;
ALTER TABLE books.payments ADD COLUMN currency varchar(3) DEFAULT 'EUR';
CREATE INDEX by_time ON books.payments (paid_at);

CREATE TABLE books.types (
  a bool, b int2, c int4, d int8, e float4, f float8, g numeric, h text, i char(3), j bytea,
  k date, l time, m timestamp, n timestamptz, o interval, p uuid, q jsonb, r int[]);
INSERT INTO books.types VALUES (
  true, -32768, 2147483647, -9223372036854775808, 1.5, 'NaN', 123456789012345678901234567890.0123456789, 'naïve', 'x', '\x00ff',
  '1969-12-31', '23:59:59.999999', '2000-02-29 01:02:03.456', '2038-01-19 03:14:08+00', '1 mon 2 days 3 s',
  '00112233-4455-6677-8899-aabbccddeeff', '{"k": [1, null]}', '{1,NULL,3}');
INSERT INTO books.types DEFAULT VALUES;

CREATE VIEW books.totals AS SELECT currency, count(*) AS payments, sum(amount) AS amount FROM books.payments GROUP BY currency;
COMMENT ON VIEW books.totals IS 'By currency';
CREATE ROLE auditor;
GRANT USAGE ON SCHEMA books TO auditor;
GRANT SELECT ON books.totals TO auditor;
