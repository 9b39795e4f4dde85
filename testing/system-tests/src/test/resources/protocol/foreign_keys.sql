-- Checks on both sides.
CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE, n int DEFAULT 0);
CREATE TABLE c (id int PRIMARY KEY, p bigint REFERENCES p, code varchar(9) REFERENCES p (code) ON UPDATE CASCADE ON DELETE SET NULL);
INSERT INTO p VALUES (1,'a'),(2,'b'),(3,'c'),(4,NULL);
INSERT INTO c VALUES (1,1,'b'),(2,NULL,'c'),(3,1,NULL) RETURNING *;
\set VERBOSITY default
INSERT INTO c VALUES (4,1,'a'),(5,9,'a'),(6,2,'a');
UPDATE c SET code = 'z' WHERE id = 1;
DELETE FROM p WHERE id < 3;
UPDATE p SET id = 7 WHERE id = 1;
TRUNCATE p;
\set VERBOSITY sqlstate
UPDATE c SET p = 5000000000;
UPDATE p SET id = id, n = n + 1;
UPDATE p SET code = upper(code);
DELETE FROM p WHERE id = 3 RETURNING *;
SELECT * FROM c ORDER BY id;
COPY c FROM STDIN;
7	8	\N
\.
COPY c FROM STDIN;
7	2	A
\.
INSERT INTO c VALUES (7,1,NULL) ON CONFLICT (id) DO UPDATE SET p = 8;
INSERT INTO c VALUES (7,8,NULL) ON CONFLICT DO NOTHING;
INSERT INTO p VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 11;
MERGE INTO p USING (VALUES (1)) v (id) ON p.id = v.id WHEN MATCHED THEN DELETE;
MERGE INTO c USING (VALUES (8)) v (id) ON c.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (8,8);
WITH w AS (INSERT INTO c VALUES (8,8) RETURNING id) SELECT count(*) FROM w;
WITH w AS (DELETE FROM p RETURNING id) SELECT 1;
UPDATE c SET p = v.p FROM (VALUES (7,8)) v (id, p) WHERE c.id = v.id;
UPDATE c SET p = o.p + 0 FROM c o WHERE o.id = 1 AND c.id = 2;
UPDATE c SET p = o.id FROM c o WHERE o.id = 7 AND c.id = 2;
SELECT * FROM c ORDER BY id;

-- Another row may take a key over, except under RESTRICT.
CREATE TABLE q (id int PRIMARY KEY);
CREATE TABLE lax (q int REFERENCES q);
CREATE TABLE strict (q int REFERENCES q ON UPDATE RESTRICT ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
INSERT INTO q VALUES (1),(2);
INSERT INTO lax VALUES (1);
UPDATE q SET id = id - 1;
INSERT INTO strict VALUES (1);
INSERT INTO q VALUES (2);
DELETE FROM q WHERE id = 0;
UPDATE q SET id = id - 1;
TRUNCATE q CASCADE;
SELECT count(*) FROM lax;

-- Several columns, MATCH FULL and defaults.
CREATE TABLE m (a int, b numeric, PRIMARY KEY (a, b));
CREATE TABLE f (x numeric, y int, FOREIGN KEY (x, y) REFERENCES m (b, a) MATCH FULL ON DELETE CASCADE ON UPDATE SET NULL);
CREATE TABLE d (x int DEFAULT 1, y int DEFAULT 1, CONSTRAINT "Odd name" FOREIGN KEY (x, y) REFERENCES m ON DELETE SET DEFAULT (y) ON UPDATE SET DEFAULT);
INSERT INTO m VALUES (1,1),(1,2),(2,1.0),(2,3),(3,3);
INSERT INTO f VALUES (1.00,1),(1,1),(2,1),(3,2),(NULL,NULL),(3,3);
INSERT INTO f VALUES (3,1),(1,2);
INSERT INTO f VALUES (NULL,1);
INSERT INTO d VALUES (1,2),(2,3),(9,NULL),(3,3);
DELETE FROM m WHERE (a, b) IN ((1,2),(2,3));
UPDATE m SET b = 4 WHERE a = 3;
DELETE FROM m WHERE a = 1;
SELECT * FROM f ORDER BY 1, 2, x::text;
SELECT * FROM d ORDER BY 1, 2;

-- A table that refers to itself, and writes too large to hold.
CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE);
CREATE INDEX ON tree (up);
INSERT INTO tree SELECT g, nullif(g / 2, 0) FROM generate_series(70000, 1, -1) g;
INSERT INTO tree SELECT g, g + 1 FROM generate_series(100001, 170000) g;
UPDATE tree SET id = -id WHERE id IN (2, 4);
SELECT * FROM tree WHERE abs(id) < 10 ORDER BY id;
ANALYZE tree;
DELETE FROM tree WHERE id = 7;
SELECT count(*), sum(id) FROM tree;

-- Deferred checks.
CREATE TABLE late (id int PRIMARY KEY, q int CONSTRAINT late_q REFERENCES q DEFERRABLE INITIALLY DEFERRED, r int CONSTRAINT late_r REFERENCES q DEFERRABLE);
INSERT INTO late VALUES (1,1);
BEGIN; INSERT INTO late VALUES (1,1); INSERT INTO q VALUES (1); COMMIT;
BEGIN; INSERT INTO late VALUES (2,2); COMMIT;
BEGIN; INSERT INTO late VALUES (2,2); UPDATE late SET q = 1; COMMIT;
BEGIN; INSERT INTO late VALUES (3,3); UPDATE late SET id = 4 WHERE id = 3; COMMIT;
BEGIN; DELETE FROM q; INSERT INTO q VALUES (1); COMMIT;
BEGIN; DELETE FROM q; COMMIT;
BEGIN; SAVEPOINT s; INSERT INTO late VALUES (3,3); ROLLBACK TO s; COMMIT;
BEGIN; INSERT INTO late VALUES (3,3); SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; COMMIT;
BEGIN; INSERT INTO late VALUES (3,3); SAVEPOINT s; INSERT INTO q VALUES (3); SET CONSTRAINTS late_q IMMEDIATE; ROLLBACK TO s; COMMIT;
BEGIN; INSERT INTO late VALUES (3,1,3); ROLLBACK;
BEGIN; SET CONSTRAINTS late_r DEFERRED; INSERT INTO late VALUES (3,1,3); INSERT INTO q VALUES (3); COMMIT;
BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO lax VALUES (9); ROLLBACK;
BEGIN; SET CONSTRAINTS lax_q_fkey DEFERRED; ROLLBACK;
BEGIN; SET CONSTRAINTS missing IMMEDIATE; ROLLBACK;
BEGIN; INSERT INTO late VALUES (5,5); ALTER TABLE late DROP CONSTRAINT late_q; ROLLBACK;
BEGIN; INSERT INTO late VALUES (5,5); TRUNCATE late; ROLLBACK;
BEGIN; DELETE FROM q WHERE id = 1; ALTER TABLE late DROP CONSTRAINT late_q; ROLLBACK;
INSERT INTO late VALUES (5,5) \; SELECT 1;
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO late VALUES (6,1); DELETE FROM tree WHERE id = 5000; DELETE FROM q WHERE id = 1; COMMIT;
SELECT * FROM late ORDER BY id;
BEGIN; CREATE TABLE n1 (id int PRIMARY KEY); CREATE TABLE n2 (id int REFERENCES n1 ON DELETE CASCADE); INSERT INTO n1 VALUES (1),(2); INSERT INTO n2 VALUES (1),(2); DELETE FROM n1 WHERE id = 1; COMMIT;
TABLE n2;

-- Definitions that are refused.
CREATE TABLE bad (a int REFERENCES lax);
CREATE TABLE bad (a int REFERENCES p (n));
CREATE TABLE bad (a int REFERENCES m);
CREATE TABLE bad (a text REFERENCES p);
CREATE TABLE bad (a numeric REFERENCES p);
CREATE TABLE bad (a int REFERENCES missing);
CREATE TABLE bad (a int, FOREIGN KEY (b) REFERENCES p);
CREATE TABLE bad (a int, FOREIGN KEY (a, a) REFERENCES m (a, a));
CREATE TABLE bad (a int, b int REFERENCES p ON DELETE SET NULL (a));
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES p ON UPDATE CASCADE);
CREATE TABLE bad (a int CONSTRAINT k REFERENCES p, CONSTRAINT k CHECK (a > 0));
CREATE TABLE bad (a int REFERENCES p NOT DEFERRABLE INITIALLY DEFERRED);
CREATE TEMP TABLE bad (a int REFERENCES p);
CREATE TEMP TABLE own (id int PRIMARY KEY, up int REFERENCES own);
INSERT INTO own VALUES (1,2);
DISCARD TEMP;

-- Adding a key to rows that exist, and changing what it rests on.
CREATE TABLE o (a int, b text);
INSERT INTO o VALUES (1,'A'),(99,NULL);
ALTER TABLE o ADD FOREIGN KEY (a) REFERENCES p;
ALTER TABLE o ADD FOREIGN KEY (a) REFERENCES p NOT VALID, ADD FOREIGN KEY (b) REFERENCES p (code);
SELECT conname, pg_get_constraintdef(oid), convalidated FROM pg_constraint WHERE conrelid = 'o'::regclass ORDER BY 1;
UPDATE o SET b = 'A';
INSERT INTO o VALUES (98);
ALTER TABLE o VALIDATE CONSTRAINT o_a_fkey;
DELETE FROM o WHERE a = 99;
ALTER TABLE o VALIDATE CONSTRAINT o_a_fkey;
ALTER TABLE o ADD z int DEFAULT 77 REFERENCES p;
ALTER TABLE o ADD z int DEFAULT 2 REFERENCES p;
ALTER TABLE o RENAME CONSTRAINT o_z_fkey TO o_a_fkey;
ALTER TABLE o RENAME CONSTRAINT o_z_fkey TO zed;
ALTER TABLE o ALTER CONSTRAINT zed DEFERRABLE;
ALTER TABLE o ALTER a TYPE bigint USING a + 50;
ALTER TABLE o ALTER a TYPE text;
ALTER TABLE p ALTER id TYPE bigint USING id + 50;
ALTER TABLE p ALTER id TYPE bigint;
ALTER TABLE p RENAME id TO "Key";
ALTER TABLE p RENAME TO parent;
INSERT INTO o VALUES (97);
ALTER TABLE o DISABLE TRIGGER ALL;
INSERT INTO o VALUES (97);
ALTER TABLE o ENABLE TRIGGER ALL;
INSERT INTO o VALUES (96);
\d parent
\d o
\d d
\d f
SELECT conname, conrelid::regclass, confrelid::regclass, conindid::regclass, conkey, confkey, confdelsetcols, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, connoinherit FROM pg_constraint WHERE contype = 'f' AND connamespace = 'foreign_keys'::regnamespace ORDER BY 1;
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints WHERE constraint_schema = 'foreign_keys' ORDER BY 1;
SELECT constraint_name, t.constraint_type, t.is_deferrable, k.column_name, k.position_in_unique_constraint, u.table_name, u.column_name FROM information_schema.table_constraints t JOIN information_schema.key_column_usage k USING (constraint_schema, constraint_name) JOIN information_schema.constraint_column_usage u USING (constraint_schema, constraint_name) WHERE t.table_schema = 'foreign_keys' AND t.table_name IN ('f', 'late') ORDER BY 1, 4, 7;
DROP TABLE parent;
ALTER TABLE parent DROP code;
ALTER TABLE parent DROP CONSTRAINT p_pkey;
ALTER TABLE parent DROP CONSTRAINT p_code_key CASCADE;
ALTER TABLE o DROP z;
DROP TABLE c;
SELECT conname FROM pg_constraint WHERE confrelid = 'parent'::regclass;
DROP TABLE parent CASCADE;
INSERT INTO o VALUES (96);
DROP TABLE m, f, d;
CREATE UNIQUE INDEX o_a ON o (a);
CREATE TABLE e (a int REFERENCES o (a));
DROP INDEX o_a;
ALTER TABLE o ADD UNIQUE USING INDEX o_a;
INSERT INTO e VALUES (5);
ALTER TABLE e DROP CONSTRAINT e_a_fkey;
INSERT INTO e VALUES (5);

-- Checks and actions need no rights of their own.
CREATE ROLE keyholder;
GRANT USAGE, CREATE ON SCHEMA foreign_keys TO keyholder;
GRANT INSERT ON n2 TO keyholder;
GRANT DELETE ON n1 TO keyholder;
SET ROLE keyholder;
CREATE TABLE bad (a int REFERENCES n1);
INSERT INTO n2 VALUES (2);
\set VERBOSITY default
INSERT INTO n2 VALUES (3);
\set VERBOSITY sqlstate
DELETE FROM n1;
RESET ROLE;
TABLE n2;
REVOKE ALL ON n1, n2 FROM keyholder;
REVOKE ALL ON SCHEMA foreign_keys FROM keyholder;
DROP ROLE keyholder;

-- A write that sets no column of a key, beside ones that do.
CREATE TABLE rank (id int PRIMARY KEY);
CREATE TABLE ranked (id int PRIMARY KEY, rank int REFERENCES rank, points int);
INSERT INTO rank VALUES (1),(2);
INSERT INTO ranked VALUES (1,1,0);
BEGIN; UPDATE ranked SET points = points + 1 WHERE id = 1; UPDATE ranked SET rank = rank + 1 WHERE id = 1; COMMIT;
UPDATE ranked SET rank = rank + 1 WHERE id = 1;
TABLE ranked;
