-- Run by bb3bc28b after the upgrade. It then wrote bb3bc28b.zip, a backup with all that it had stored wrongly.
SET TIME ZONE 'UTC';

-- Indexes that were computed from the wrong columns, and a duplicate that one let in.
CREATE DOMAIN cents AS bigint;
CREATE TABLE payouts (id int PRIMARY KEY, amount cents, state int, fee int);
INSERT INTO payouts SELECT g, g, g % 2, 0 FROM generate_series(1, 5000) g;
CREATE INDEX open_payouts ON payouts (amount) INCLUDE (fee) WHERE amount > 0 AND state = 1;
CREATE DOMAIN email AS text;
CREATE TABLE users (id int PRIMARY KEY, mail email, active bool, verified bool);
CREATE UNIQUE INDEX active_mail ON users (mail) INCLUDE (verified) WHERE mail <> '' AND active;
INSERT INTO users SELECT g, 'u' || g, true, false FROM generate_series(1, 5000) g;
INSERT INTO users VALUES (0, 'u5', true, false);

-- An index whose condition came to depend on the time zone.
CREATE TABLE retyped (id int PRIMARY KEY, account int, at timestamp);
INSERT INTO retyped SELECT g, g % 1000, timestamp '2024-02-01' + g * interval '10 min' FROM generate_series(1, 6000) g;
CREATE INDEX early ON retyped (account) WHERE at < '2024-03-01';
ALTER TABLE retyped ALTER at TYPE timestamptz;

-- An index over an enum's text, after a label was renamed.
CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE moods (id int PRIMARY KEY, mood mood);
INSERT INTO moods SELECT g, CASE WHEN g = 7 THEN 'cross' ELSE 'calm' END::mood FROM generate_series(1, 5000) g;
CREATE INDEX quoted ON moods (quote_literal(mood));
ALTER TYPE mood RENAME VALUE 'cross' TO 'angry';

-- Dependencies that were recorded wrongly, or not at all.
CREATE TABLE old (id serial PRIMARY KEY, amount int);
CREATE TABLE new (LIKE old INCLUDING ALL);
INSERT INTO new (amount) VALUES (10), (20);
CREATE VIEW current AS SELECT id, amount FROM old;
CREATE VIEW report AS SELECT sum(amount) AS amount FROM current;
CREATE MATERIALIZED VIEW closed AS SELECT * FROM report;
CREATE OR REPLACE VIEW current AS SELECT id, amount FROM new;
REFRESH MATERIALIZED VIEW closed;

-- A view with a bare type name.
CREATE TABLE cards (who text, card text);
INSERT INTO cards VALUES ('reader', '1'), ('rival', '4111');
CREATE VIEW own_cards AS SELECT card FROM cards WHERE who::text = current_user::text;
CREATE ROLE reader;
GRANT SELECT ON own_cards TO reader;

ALTER ROLE admin PASSWORD 'not a secret';
