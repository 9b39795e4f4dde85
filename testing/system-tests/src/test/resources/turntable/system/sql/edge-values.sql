-- Two tables of one shape: t holds the edges of each type, and u holds ties, NULLs and small values that join.
CREATE TABLE t (id int PRIMARY KEY, k int, h smallint, g bigint, n numeric(12,2), w numeric(38,10), f float8, s text, v varchar(8), b boolean, d date, ts timestamp, tz timestamptz)
INSERT INTO t VALUES (1, 0, 0, 0, 0, 0, 0, '', '', false, '1970-01-01', '1970-01-01 00:00', '1970-01-01 00:00+00'), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO t VALUES (3, 1, 1, 1, 1.00, 1.0000000005, 1.5, 'a', 'A', true, '2024-02-29', '2024-03-10 02:30', '2024-03-10 07:00+00'), (4, -1, -1, -1, -0.01, -0.0000000001, -2.5, ' a b ', 'a_b%', false, '2023-12-31', '2024-11-03 01:30', '2024-11-03 05:30+00')
INSERT INTO t VALUES (5, 7, -3, 9007199254740993, 2.50, 12345678901234567890.1234567891, 0.1, 'Straße É😀', 'ｱｲ', true, '2021-01-03', '1969-12-31 23:59:59.5', '2024-11-03 06:30+00'), (6, -7, 2, -250, -2.50, -3.5, 1e15, 'it''s \ "x"', '12', NULL, '2024-01-31', '2024-01-31 23:59:59.999999', '2024-03-31 00:30+00')
INSERT INTO t VALUES (7, 2, 200, 100000, 9999999999.99, 0.3333333333, 1e-5, E'one\ntwo\t', ' 7 ', true, '1582-10-10', '2024-12-30 08:15:30.5', '2023-12-31 23:30+00'), (8, 3, 7, 3, 33.33, 2, 2.675, 'ab,cd,,ef', 'ab', false, '2024-12-30', '2000-02-29 12:00', '1900-03-01 12:00+00')
CREATE TABLE u (id int PRIMARY KEY, k int, h smallint, g bigint, n numeric(12,2), w numeric(38,10), f float8, s text, v varchar(8), b boolean, d date, ts timestamp, tz timestamptz)
INSERT INTO u SELECT id, k % 3, h % 2, g % 4, n % 2, w % 5, f, left(s, 1), left(v, 2), b, d, ts, tz FROM t WHERE id > 1
INSERT INTO u (id, k, h, n, s, v, b, d) VALUES (9, 1, 1, 1, 'a', 'ab', true, '2024-02-29'), (10, NULL, 1, 0.5, 'A', NULL, NULL, '2024-03-01'), (11, 2, NULL, NULL, NULL, 'A', false, NULL)
-- The limits, which make most arithmetic fail, are in a table that only single operations read.
CREATE TABLE e (id int PRIMARY KEY, k int, h smallint, g bigint, n numeric(12,2), w numeric(38,10), f float8, s text, v varchar(8), b boolean, d date, ts timestamp, tz timestamptz)
INSERT INTO e SELECT * FROM t
INSERT INTO e VALUES (9, 2147483647, 32767, 9223372036854775807, 9999999999.99, 9999999999999999999999999999.9999999999, 1e308, '2147483648', 'NaN', true, '9999-12-31', '9999-12-31 23:59:59.999999', '9999-12-30 12:00+00'), (10, -2147483648, -32768, -9223372036854775808, -9999999999.99, -9999999999999999999999999999.9999999999, 1e-300, '1e3', 'yes', false, '0001-01-01', '0001-01-01 00:00', '0001-01-02 00:00+00')
INSERT INTO e (id, k, h, g, n, f, s, v) VALUES (11, -2147483648, -1, -1, 0.5, 'NaN', '2024-02-30', '\'), (12, 0, 1, 2, -0.5, '-Infinity', '2024-1-5', '%')
