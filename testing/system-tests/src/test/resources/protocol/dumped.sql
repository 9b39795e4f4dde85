CREATE SCHEMA books;
CREATE TABLE books.accounts (
  id serial PRIMARY KEY,
  name varchar(40) NOT NULL UNIQUE,
  kind char(3) DEFAULT 'std' CHECK (kind IN ('std', 'fee')),
  opened timestamptz DEFAULT now(),
  details jsonb
);
CREATE TABLE books."Entries" (
  id bigint GENERATED ALWAYS AS IDENTITY,
  account_id int NOT NULL,
  amount numeric(12,2) CHECK (amount <> 0),
  receipt bytea,
  token uuid,
  PRIMARY KEY (account_id, id)
);
CREATE INDEX ON books."Entries" (amount DESC) WHERE amount > 0;
CREATE UNIQUE INDEX one_token ON books."Entries" (token);
CREATE SEQUENCE books.invoice START 1000 INCREMENT 10;
CREATE VIEW books.balances AS
  SELECT a.name, sum(e.amount) AS balance, count(*) FILTER (WHERE e.amount < 0) AS debits
  FROM books.accounts a LEFT JOIN books."Entries" e ON e.account_id = a.id GROUP BY a.name;
COMMENT ON TABLE books.accounts IS 'Who holds money';
COMMENT ON COLUMN books.accounts.kind IS 'How it''s billed';
GRANT USAGE ON SCHEMA books TO PUBLIC;
GRANT SELECT ON books.balances TO PUBLIC;
INSERT INTO books.accounts (name, details) VALUES (E'Tab\tand\nline', '{"a": [1, null]}'), ('Zürich', NULL);
INSERT INTO books."Entries" (account_id, amount, receipt) VALUES (1, 10.5, '\x00ff'), (1, -3, NULL), (2, 7, '');
SELECT nextval('books.invoice');
SET search_path = books;
CREATE TABLE tags (id int PRIMARY KEY DEFAULT nextval('invoice'), label text, loud text GENERATED ALWAYS AS (upper(label)) STORED) WITH (fillfactor = 80);
INSERT INTO tags (label) VALUES ('one');
CREATE VIEW all_tags AS SELECT * FROM tags;
CREATE VIEW a_count (account, entries) AS SELECT accounts.name, count(e.id) FROM accounts LEFT JOIN "Entries" e ON e.account_id = accounts.id GROUP BY accounts.id;
CREATE VIEW a_few AS WITH few AS (SELECT all_tags.label FROM all_tags) SELECT * FROM few;
ALTER TABLE tags ADD added int DEFAULT 4;
ALTER TABLE tags RENAME label TO title;
ALTER TABLE tags RENAME TO labels;
ALTER TABLE labels ADD gone int;
ALTER TABLE labels ADD kept int, DROP gone;
CREATE TABLE books.payers (id int PRIMARY KEY, region text, code text, referrer int REFERENCES books.payers ON DELETE SET NULL, UNIQUE (region, code));
CREATE TABLE books.mandates (payer int REFERENCES books.payers ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED, region text, code text);
INSERT INTO books.payers VALUES (1, 'eu', 'a', 2), (2, 'us', 'b', NULL);
INSERT INTO books.mandates VALUES (1, 'eu', 'a'), (2, 'gone', 'x');
ALTER TABLE books.mandates ADD FOREIGN KEY (code, region) REFERENCES books.payers (code, region) MATCH FULL NOT VALID;
CREATE TYPE books.stage AS ENUM ('due', 'paid');
ALTER TYPE books.stage ADD VALUE 'held' BEFORE 'paid';
CREATE DOMAIN books.code AS char(3) NOT NULL DEFAULT 'EUR' CHECK (VALUE ~ '^[A-Z]{3}$');
CREATE DOMAIN books.an_open_stage AS books.stage CHECK (VALUE <> 'paid');
COMMENT ON TYPE books.stage IS 'Where a payout stands';
CREATE TABLE books.payouts (stage books.stage DEFAULT 'held', currency books.code, earlier books.an_open_stage);
CREATE INDEX ON books.payouts (currency) WHERE stage = 'due';
INSERT INTO books.payouts VALUES ('paid', 'USD', 'due'), ('held', DEFAULT, NULL);
CREATE MATERIALIZED VIEW books.staged AS SELECT stage, count(*) FROM books.payouts GROUP BY 1;
CREATE UNIQUE INDEX ON books.staged (stage);
CREATE TABLE books.lines (
  id serial,
  booked date,
  amount numeric(8,2) DEFAULT 1 CHECK (amount > 0),
  PRIMARY KEY (id, booked)
) PARTITION BY RANGE (booked);
CREATE TABLE books.a_half PARTITION OF books.lines FOR VALUES FROM ('2025-01-01') TO ('2025-07-01');
CREATE TABLE books.other_lines PARTITION OF books.lines DEFAULT;
CREATE INDEX ON books.lines (amount);
INSERT INTO books.lines (booked) VALUES ('2025-02-01'), ('2026-01-01');
CREATE TABLE books."écritures" (n int);
