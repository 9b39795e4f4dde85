\set home :DBNAME
CREATE TABLE only_here (a int);
CREATE TABLE in_both (id serial);
CREATE DATABASE second ENCODING 'UTF8' TEMPLATE template0;
CREATE DATABASE second;
CREATE DATABASE odd COLOUR red;
BEGIN;
CREATE DATABASE third;
ROLLBACK;
\set QUIET on
\connect second
SELECT current_database(), to_regclass('databases.only_here'), to_regnamespace('databases');
CREATE SCHEMA databases;
CREATE TYPE databases.kind AS ENUM ('a');
CREATE TABLE only_here (b text PRIMARY KEY, k kind DEFAULT 'a', id serial);
CREATE TABLE in_both (id serial);
ALTER SEQUENCE in_both_id_seq RENAME TO other_seq;
ALTER SEQUENCE other_seq RENAME TO in_both_id_seq;
DROP TABLE in_both;
CREATE TABLE child (b text REFERENCES only_here);
CREATE VIEW v AS SELECT * FROM only_here;
CREATE TEMP TABLE passing AS SELECT 1 AS n;
INSERT INTO only_here VALUES ('x');
SELECT * FROM only_here;
SELECT * FROM second.databases.v, passing;
SELECT table_catalog, table_schema, table_name FROM information_schema.tables WHERE table_schema !~ '^(pg_|information|turntable)' ORDER BY 2, 3;
SELECT datname FROM pg_stat_activity WHERE pid = pg_backend_pid();
SELECT pg_try_advisory_lock(1), has_database_privilege('second', 'CONNECT'), pg_database_size('second') > 0;
DROP DATABASE second;
\connect :home
SELECT * FROM only_here;
INSERT INTO in_both DEFAULT VALUES RETURNING id;
SELECT to_regtype('kind'), (SELECT count(*) FROM pg_class WHERE relname = 'only_here');
ALTER DATABASE second SET statement_timeout = '90s';
ALTER DATABASE second SET app.tenant TO 'north';
ALTER DATABASE second SET statement_timeout = 'soon';
ALTER DATABASE nowhere SET statement_timeout = 0;
SHOW statement_timeout;
ALTER DATABASE second RENAME TO renamed;
SELECT setrole, unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = 'renamed' ORDER BY 2;
\connect renamed
SELECT setting, source, current_setting('app.tenant') FROM pg_settings WHERE name = 'statement_timeout';
ALTER DATABASE renamed RESET ALL;
\connect :home
SELECT datname FROM pg_database WHERE datname IN ('second', 'renamed');
\connect renamed
SELECT * FROM v;
SHOW statement_timeout;
\connect :home
DROP DATABASE renamed WITH (FORCE);
DROP DATABASE renamed;
DROP DATABASE IF EXISTS renamed;
