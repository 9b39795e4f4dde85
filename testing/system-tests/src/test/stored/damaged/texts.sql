-- Run by bb3bc28b on an empty cluster. It then wrote texts.zip, a backup with texts that are now refused or read
-- otherwise, and with objects that were made while another session renamed what they use.
CREATE DOMAIN list AS int[];
CREATE TABLE keyed (id int PRIMARY KEY, v list);
INSERT INTO keyed VALUES (1, '{1}'), (2, '{2}');
CREATE UNIQUE INDEX nested ON keyed ((ARRAY[v]));
CREATE TABLE checked (id int, v list, CONSTRAINT filled CHECK (cardinality(ARRAY[v]) > 0));
CREATE VIEW refused AS SELECT ARRAY[v] FROM checked;

CREATE TABLE pay (id int, amount int);
CREATE TABLE fee (fee int);
INSERT INTO pay VALUES (1, 500);
INSERT INTO fee VALUES (7);
CREATE VIEW whole AS SELECT * FROM unnest(ARRAY(SELECT pay FROM pay)) r, fee;
CREATE VIEW numbered AS SELECT n, 'fee'::regclass::text FROM unnest(ARRAY(SELECT pay FROM public.pay)) WITH ORDINALITY r (x, n);
CREATE VIEW routed AS SELECT r.*, fee FROM turntable.routes r, fee;
CREATE VIEW bare AS SELECT r::text FROM unnest(ARRAY[ROW(1, 2)]) r;
CREATE MATERIALIZED VIEW fees AS SELECT fee FROM whole;

CREATE TABLE sizes (id int PRIMARY KEY, n numeric(6, 2));
INSERT INTO sizes SELECT id, CASE id WHEN 1 THEN 2.5 ELSE 100 END FROM generate_series(1, 20000) id;
CREATE INDEX ON sizes (pg_size_pretty(n));
VACUUM sizes;

CREATE TYPE digit AS ENUM ('1');
CREATE SEQUENCE own;
CREATE TABLE parted (k int, a int, b bigint) PARTITION BY LIST (k);
CREATE TABLE part PARTITION OF parted DEFAULT;
CREATE INDEX part_a ON part (a);
ALTER TABLE part ALTER a SET DEFAULT '1'::digit::text::int, ALTER b SET DEFAULT nextval('own');

CREATE SCHEMA before;
CREATE SEQUENCE before.shared;
CREATE TABLE before.older AS SELECT 5 AS n;
BEGIN;
CREATE TABLE before.t (id serial, g int GENERATED ALWAYS AS IDENTITY, s int DEFAULT nextval('before.shared'), k int) PARTITION BY LIST (k);
CREATE TABLE before.t1 PARTITION OF before.t DEFAULT;
INSERT INTO before.t (k) VALUES (1);
CREATE VIEW before.v AS TABLE before.t;
CREATE MATERIALIZED VIEW before.m AS SELECT count(*) FROM before.t;
CREATE VIEW outside AS TABLE before.older;
\! psql -c 'ALTER SCHEMA before RENAME TO after'
COMMIT;
CREATE SCHEMA before;
CREATE TABLE before.older AS SELECT 6 AS n;

CREATE SEQUENCE q;
BEGIN;
ALTER SEQUENCE q RENAME TO renamed;
\! psql -c "CREATE TABLE lost (id bigint DEFAULT nextval('q'))"
COMMIT;

CREATE SCHEMA first;
CREATE TYPE first.mood AS ENUM ('calm');
BEGIN;
ALTER SCHEMA first RENAME TO second;
\! psql -c "CREATE TYPE first.late AS ENUM ('x'); CREATE TABLE first.typed (l first.late DEFAULT 'x' CHECK (l = 'x'))"
COMMIT;

ALTER ROLE admin PASSWORD 'not a secret';
