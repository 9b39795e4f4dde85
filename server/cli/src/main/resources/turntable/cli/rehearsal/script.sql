-- The statements of a rehearsal. A scene starts with "==" and its weight, and the first one makes the tables.
-- Each line is one request, and an indented line continues it. $s is a schema, and $e the engine of its tables.
-- Every ? of a scene is the same number, from 0 to 199.

== 0 tables
CREATE SCHEMA $s;
  CREATE TABLE $s.accounts (id bigint PRIMARY KEY, name text NOT NULL, kind varchar(12), balance numeric(18,2) NOT NULL CHECK (balance > -1e12),
  moves int NOT NULL DEFAULT 0, open boolean DEFAULT true, changed timestamptz DEFAULT now());
  CREATE TABLE $s.entries (id bigserial PRIMARY KEY, account bigint NOT NULL, amount numeric(18,2), fee bigint, rate float8, status text, day date, at timestamptz DEFAULT now());
  CREATE TABLE $s.holds (id bigserial PRIMARY KEY, account bigint REFERENCES $s.accounts ON DELETE CASCADE, token text UNIQUE);
  CREATE TABLE $s.events (account bigint, amount numeric(18,2), note text, at timestamp DEFAULT now());
  CREATE INDEX ON $s.entries (account);
  CREATE VIEW $s.open_accounts AS SELECT * FROM $s.accounts WHERE open
CREATE FUNCTION $s.pay(payer bigint, amount numeric) RETURNS numeric LANGUAGE plpgsql AS 'DECLARE account $s.accounts; BEGIN
  UPDATE $s.accounts SET balance = balance - amount WHERE id = payer RETURNING * INTO STRICT account;
  IF amount > 0 THEN INSERT INTO $s.events VALUES (payer, amount); END IF; RETURN account.balance; END'
INSERT INTO $s.accounts SELECT k, 'account ' || k, 'kind ' || k % 5, k * 10.5 FROM generate_series(0, 199) AS g (k)
INSERT INTO $s.entries SELECT -k, k % 200, k * 1.25, nullif(k % 7, 0), k / 3.0, 'status ' || k % 4, current_date - k % 30, now() - k * interval '1 minute'
  FROM generate_series(0, 1199) AS g (k)
ALTER TABLE $s.accounts SET ENGINE $e
ALTER TABLE $s.entries SET ENGINE $e
ALTER TABLE $s.holds SET ENGINE $e
ALTER TABLE $s.events SET ENGINE $e

== 120 a row by key
SELECT * FROM $s.accounts WHERE id = ?

== 120 a row from a file
SELECT id, amount, fee, status, at FROM $s.entries WHERE id = 0 - ?

== 40 a page
SELECT * FROM $s.entries WHERE id BETWEEN -200 - ? AND 0 - ? ORDER BY id DESC LIMIT 20

== 20 by index
SELECT id, amount, coalesce(fee, 0) / 2 FROM $s.entries WHERE account = ? ORDER BY at DESC, fee LIMIT 10

== 30 totals
SELECT status, count(*), sum(amount), max(at), sum(fee) FROM $s.entries WHERE account >= ? GROUP BY status ORDER BY status

== 15 totals by day
SELECT date_trunc('day', at), count(*) FILTER (WHERE fee IS NULL), round(avg(amount), 2), sum(CASE WHEN status = 'status 1' THEN amount ELSE 0 END)
  FROM $s.entries WHERE at > now() - interval '7 days' AND account <> ? GROUP BY 1 ORDER BY 1

== 10 a join
SELECT a.kind, count(DISTINCT e.status), sum(e.amount) FROM $s.open_accounts a LEFT JOIN $s.entries e ON e.account = a.id WHERE a.id < ? GROUP BY 1 ORDER BY 3 DESC LIMIT 5

== 5 subqueries
SELECT id, rank() OVER (ORDER BY balance) FROM $s.accounts a WHERE id IN (?, 1, 2) AND NOT EXISTS (SELECT FROM $s.holds WHERE account = a.id)
  UNION ALL SELECT count(*), (SELECT min(id) FROM $s.accounts WHERE name LIKE 'acc%') FROM $s.events

== 60 an update
UPDATE $s.accounts SET balance = balance + 1.5, moves = moves + 1 WHERE id = ?

== 20 an update that returns its row
UPDATE $s.entries SET status = 'status ' || ? % 4, at = now() WHERE id = 0 - ? RETURNING *

== 30 an insert and a delete
INSERT INTO $s.entries VALUES (1000000 + ?, ?, 12.5, 3, 0.5, 'new', '2024-02-29', '2024-02-29 12:00:00+00') ON CONFLICT DO NOTHING
DELETE FROM $s.entries WHERE id = 1000000 + ?

== 20 a serial key
INSERT INTO $s.entries (account, amount, status) VALUES (?, 9.99, 'new') RETURNING id

== 20 an upsert
INSERT INTO $s.accounts AS a (id, name, balance) VALUES (?, 'new', 1) ON CONFLICT (id) DO UPDATE SET balance = a.balance + excluded.balance

== 20 a transaction in steps
BEGIN
SELECT balance FROM $s.accounts WHERE id = ? FOR UPDATE
UPDATE $s.accounts SET balance = balance - 2, changed = now() WHERE id = ?
INSERT INTO $s.events VALUES (?, 2, 'paid')
SELECT balance FROM $s.accounts WHERE id = ?
COMMIT

== 20 a transaction in steps, on a busy row
BEGIN
UPDATE $s.entries SET fee = fee + 1 WHERE id = -500 - ?
UPDATE $s.entries SET fee = fee - 1 WHERE id = -1000
INSERT INTO $s.events VALUES (?, 1, 'fee', current_timestamp)
COMMIT

== 20 a transaction in one piece, on a busy row
BEGIN; UPDATE $s.entries SET amount = amount - 1 WHERE id = 0 - ?; UPDATE $s.accounts SET balance = balance + 1 WHERE id = 0; COMMIT

== 20 a payment in one piece
UPDATE $s.accounts SET balance = balance - 1 WHERE id = ? AND balance > -1e9 RETURNING balance;
  INSERT INTO $s.holds (account) VALUES (?), (?) RETURNING id; INSERT INTO $s.events SELECT id, balance FROM $s.accounts WHERE id = ?

== 5 a snapshot
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT sum(balance) FROM $s.accounts
SELECT count(*), string_agg(status, ',' ORDER BY id) FROM $s.entries WHERE account = ?
COMMIT

== 4 a foreign key
INSERT INTO $s.holds (account, token) VALUES (?, 'token ' || ?) ON CONFLICT (token) DO NOTHING
DELETE FROM $s.holds WHERE account = ?

== 3 locks and a savepoint
BEGIN; SELECT pg_advisory_xact_lock(?); LOCK TABLE $s.events IN ROW EXCLUSIVE MODE
SAVEPOINT attempt
UPDATE $s.accounts SET open = false WHERE id = (SELECT id FROM $s.accounts WHERE id >= ? ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
ROLLBACK TO attempt
ROLLBACK

== 2 writes that read
WITH gone AS (DELETE FROM $s.events WHERE account <= ? RETURNING amount) INSERT INTO $s.events SELECT 0, sum(amount), 'carried' FROM gone
MERGE INTO $s.accounts a USING (SELECT account, count(*) AS n FROM $s.entries WHERE account = ? GROUP BY 1) e ON a.id = e.account WHEN MATCHED THEN UPDATE SET moves = e.n

== 5 what drivers and pools ask
SET application_name = 'rehearsal'
SELECT 1
SELECT a.attname, format_type(a.atttypid, a.atttypmod) FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid WHERE c.oid = '$s.accounts'::regclass AND a.attnum > 0 ORDER BY a.attnum

== 1 copying
COPY (SELECT account, amount, status FROM $s.entries WHERE id <= 0) TO STDOUT
BEGIN
COPY $s.events (account, amount, note) FROM STDIN
ROLLBACK

== 1 a schema change
BEGIN; CREATE TEMPORARY TABLE work (id int PRIMARY KEY) ON COMMIT DROP; ALTER TABLE work ADD COLUMN note text
INSERT INTO work VALUES (1, 'one')
COMMIT

== 20 a function
SELECT $s.pay(?, 1.5)

== 2 flips
ALTER TABLE $s.accounts SET ENGINE a
ALTER TABLE $s.accounts SET ENGINE b
ALTER TABLE $s.accounts SET ENGINE $e
