CREATE TABLE t (id int PRIMARY KEY, name varchar(12), at timestamptz, n numeric(5,1) DEFAULT 7);
COPY t FROM STDIN;
1	tab\there	2024-01-01 00:00+02	1.25
2	\N	\N	\N
3	\x41\101\\\n\q	\N	3
\.
COPY t (name, id) FROM STDIN (FORMAT csv, HEADER match);
name,id
"a,""b""",4
"two
lines",5
,6
"",7
"\.",8
\.
COPY t (id, name) FROM STDIN WITH DELIMITER ';' NULL 'none' CSV QUOTE '''' ESCAPE '\' FORCE NULL name;
9;'it\'s'
10;'none'
\.
COPY (SELECT * FROM t ORDER BY id) TO STDOUT;
COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (n));
COPY (SELECT name FROM t ORDER BY id) TO STDOUT (FORMAT csv, NULL 'it''s');
COPY (SELECT id, name FROM t ORDER BY id) TO STDOUT (DELIMITER ',', HEADER);
\set VERBOSITY default
COPY t (id, name) FROM STDIN;
20	fine
21	far too long a name
\.
COPY t (id, name) FROM STDIN (FORMAT csv);
20,fine
21,"fine
too"
x,bad
\.
COPY t (id, name) FROM STDIN;
20	a	b
\.
COPY t (id, name) FROM STDIN;
20
\.
COPY t (id, name) FROM STDIN (FORMAT csv, HEADER);
id,name
20,"two
more"
21,fine
20,again
\.
\set VERBOSITY sqlstate
COPY t (id) FROM STDIN;
20
1
\.
COPY t (id) FROM STDIN;
\N
\.
COPY t (id, name) FROM STDIN (FORMAT csv);
20,"open
\.
SELECT count(*) FROM t;
BEGIN;
CREATE TABLE fresh (a int);
COPY fresh FROM STDIN (FREEZE);
1
2
\.
SELECT sum(a) FROM fresh;
ROLLBACK;
COPY t (nosuch) TO STDOUT;
COPY t (id, id) TO STDOUT;
COPY t TO STDOUT (FORMAT nosuch);
COPY t TO STDOUT (QUOTE '"');
COPY t TO STDOUT (DELIMITER 'ab');
COPY t TO STDOUT (FORMAT csv, FORMAT text);
COPY nosuch TO STDOUT;
CREATE TABLE computed (g int GENERATED ALWAYS AS (1) STORED);
COPY computed FROM STDIN;


\.
SELECT count(*), sum(g) FROM computed;
\set VERBOSITY sqlstate
COPY (SELECT 1 AS a, 2 AS "*") TO STDOUT (FORMAT csv, FORCE_QUOTE ("*"));
COPY (SELECT 1 AS a, 2 AS b) TO STDOUT (FORMAT csv, FORCE_QUOTE *, HEADER 1);
COPY (SELECT 1 AS a) TO STDOUT (FORMAT csv, FORCE_QUOTE a);
COPY (SELECT 1 AS a) TO STDOUT (FORMAT csv, FORCE_QUOTE);
COPY (SELECT 1 AS a) TO STDOUT (FORMAT csv, FORCE_QUOTE (a, a));
COPY (SELECT 1 AS "1") TO STDOUT (FORMAT csv, FORCE_QUOTE (1));
COPY (SELECT 1 AS a) TO STDOUT (FORMAT csv, FORCE_NULL *);
COPY (SELECT 1 AS a) TO STDOUT CSV FORCE NOT NULL *;
COPY (SELECT 1) TO STDOUT (FREEZE maybe);
COPY (SELECT 1) TO STDOUT (HEADER '1');
COPY (SELECT NULL) TO STDOUT (NULL DEFAULT);
COPY (SELECT NULL) TO STDOUT (NULL (a, b));
COPY (SELECT 1) TO STDOUT ENCODING AS 'utf8';
