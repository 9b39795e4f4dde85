CREATE TABLE t (id serial, v smallint);
INSERT INTO t (v) VALUES (70000);
INSERT INTO t (v) VALUES (1), (1 / 0);
INSERT INTO t (v) VALUES (1) RETURNING id;

-- A savepoint's modes end with it.
BEGIN;
SAVEPOINT s;
SET TRANSACTION READ ONLY;
SAVEPOINT inner_one;
RELEASE inner_one;
SHOW transaction_read_only;
RELEASE s;
SHOW transaction_read_only;
COMMIT;

BEGIN DEFERRABLE;
SHOW transaction_deferrable;
COMMIT AND CHAIN;
SHOW transaction_deferrable;
SELECT 1;
SET TRANSACTION NOT DEFERRABLE;
ROLLBACK;
SHOW transaction_deferrable;
SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE;
SHOW transaction_deferrable;
RESET default_transaction_deferrable;

-- Some statements must have their transaction to themselves.
SELECT 1 \; CREATE INDEX CONCURRENTLY i ON t (v);
SELECT 1 \; VACUUM t;
SET application_name = 'x' \; VACUUM t;
BEGIN \; COMMIT \; VACUUM t;
CREATE INDEX CONCURRENTLY i ON t (v);
BEGIN;
DROP INDEX CONCURRENTLY i;
ROLLBACK;
DROP INDEX CONCURRENTLY i CASCADE;
DROP INDEX CONCURRENTLY i;
VACUUM t;

-- A read-only transaction draws from no sequence.
BEGIN READ ONLY;
SELECT nextval('t_id_seq') FROM t;
ROLLBACK;
SELECT nextval('t_id_seq');
