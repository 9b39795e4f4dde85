-- Beside edge-values.sql. Spark reads big in several splits, and takes any part of it for too large to broadcast until it has seen that part.
CREATE TABLE big (id int PRIMARY KEY, k int, h smallint, g bigint, n numeric(12,2), w numeric(38,10), f float8, s text, v varchar(8), b boolean, d date, ts timestamp, tz timestamptz)
INSERT INTO big SELECT i, nullif(i % 1999, 7), u.h, i % 3001 - 9, i % 997 * 0.25, u.w, u.f, u.s || i % 1500, u.v, u.b, u.d + i % 700, u.ts, u.tz FROM generate_series(1, 420000) i JOIN u ON u.id = 2 + i % 10
CREATE TABLE lines (id int PRIMARY KEY, doc int, line int, word text, f float8, items int[])
INSERT INTO lines SELECT i, i / 4, i * 7 % 4, chr(97 + i * 7 % 4), (ARRAY[1e16, 1, -1e16, 3])[1 + i * 7 % 4], ARRAY[5, 3, 8, 1, 7, 2, i % 9] FROM generate_series(0, 3999) i
