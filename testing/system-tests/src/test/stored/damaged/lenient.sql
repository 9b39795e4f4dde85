-- Run by bb3bc28b on an empty cluster. It then wrote lenient.zip, a backup with texts that PostgreSQL rejects.
CREATE TYPE mood AS ENUM ('ok', 'sad');
CREATE DOMAIN feeling AS mood;
CREATE TABLE t (
  id int PRIMARY KEY,
  f feeling DEFAULT CASE WHEN 'ok'::feeling = 'ok' THEN 'ok'::mood END,
  j jsonb,
  path text,
  found boolean GENERATED ALWAYS AS (j @? path) STORED,
  CHECK (f <> 'sad' OR jsonb_path_exists(j, path)));
CREATE UNIQUE INDEX one_sad ON t (path) WHERE f = 'sad';
CREATE INDEX by_path ON t ((j @? path), (f IN ('ok')));
INSERT INTO t (id, f, j, path) VALUES (1, 'ok', '{"a": 1}', '$.b'), (2, 'sad', '{"a": 2}', '$.a');
CREATE VIEW v AS SELECT id, jsonb_path_query_first(j, path) AS item FROM t WHERE f = 'sad';
CREATE VIEW pairs AS SELECT count(*) FROM t JOIN t u USING (f);
CREATE MATERIALIZED VIEW m AS SELECT id FROM t WHERE f > 'ok' AND j @? path;
CREATE TABLE k AS SELECT indkey, indkey::int[] AS list FROM pg_index WHERE indexrelid = 't_pkey'::regclass;

ALTER ROLE admin PASSWORD 'not a secret';
