-- The times lie around clock changes in New York, London, Havana and Lord Howe Island.
CREATE TABLE payments (id integer, merchant_id integer, amount numeric(12,2), fee numeric(10,4), wide numeric(38,10), loose numeric,
  cents bigint, qty integer, retries smallint, risk float8, status varchar(12), captured boolean,
  booked_on date, local_at timestamp, paid_at timestamptz);
INSERT INTO payments VALUES
  (1, 1, 80.00, 1.2500, 1.5, 1.0, 8000, 7, 2, 0.25, 'paid', true, '2023-11-05', '2023-11-05 01:15', '2023-11-05 05:15+00'),
  (2, 1, -3.50, -0.0050, -2.5, 1.00, -350, -7, -2, -1.5, 'Paid', false, '2023-03-12', '2023-03-12 02:15', '2023-11-05 06:15+00'),
  (3, 2, 0.50, 0.5000, 0.0000000001, 0.333333333333333333333333333333333333333333, 50, 0, 0, 0, 'void', true, '2024-02-29', '2023-10-29 01:45', '2023-03-12 07:00+00'),
  (4, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
  (5, NULL, 80.00, 99.9999, 123456789012345678.5, -1e40, 922337203685477, 40000, 300, 1e300, '', NULL, 'infinity', 'infinity', 'infinity'),
  (6, 3, 7654321.99, NULL, 7, 0, 1, 3, 1, 'NaN', 'é😀', false, '-infinity', '-infinity', '-infinity'),
  (7, 3, 0.00, 0.0001, 0, 12.5, 0, 3, 5, 2.5, 'a\b_%', true, '0044-03-15 BC', '1883-11-18 12:01:30.25', '1850-06-01 03:00:00.5+00'),
  (8, 1, 19.95, 2.0000, 19.95, 19.950, 1995, 12, NULL, -0.125, 'paid', true, '2021-01-03', '2023-11-05 00:30', '2023-11-04 04:30+00'),
  (9, 9, 2.50, 2.5000, -0.5, -0.5, -1, -1, 1, 3, 'laid', true, '2023-10-01', '2023-04-02 01:45', '2023-04-01 14:45+00'),
  (10, 2, -0.01, 7.1234, 3, 100, 77, 2, 3, 7, 'void', false, '12345-01-31', '2023-10-01 02:15', '2023-10-05 05:30+00');

CREATE TABLE merchants (id integer, name text, "Name" text, code char(4), parent_id integer, terms interval, tags text[], profile jsonb, token uuid, logo bytea, opens time);
INSERT INTO merchants VALUES
  (1, 'Alder', 'A', 'al', NULL, '1 day', '{b,a}', '{"n": 1.0, "k": [1, "x"]}', '00000000-0000-0000-0000-000000000002', '\x00ff', '09:00'),
  (2, 'birch', NULL, 'al  ', 1, '24 hours', '{b,NULL}', '{"n": 1.00, "k": [1, "x"]}', 'ffffffff-0000-0000-0000-000000000001', '\x80', '08:30:00.5'),
  (3, 'Çedar', 'c', 'b', 1, '-1 month 2 days', '{}', '[null, true]', NULL, '', NULL),
  (4, NULL, 'd', NULL, 3, NULL, NULL, NULL, '7fffffff-0000-0000-0000-000000000001', NULL, '23:59'),
  (5, 'elm', 'E', 'AL', 5, '29 days 25:00', '{{b},{a}}', '"text"', NULL, '\x01', '00:00');

CREATE TABLE limits (id integer, small smallint, mid integer, big bigint, whole numeric(38,0));
INSERT INTO limits VALUES
  (1, 32767, 2147483647, 9223372036854775807, 99999999999999999999999999999999999999),
  (2, -32768, -2147483648, -9223372036854775808, -1),
  (3, -1, -1, -1, 0),
  (4, 0, 0, 9223372036854775807, 1);

CREATE TABLE readings (id integer, value numeric(12,2), whole numeric(5,0), tiny numeric(3,5));
INSERT INTO readings VALUES (1, 'NaN', 1250, 0.00123), (2, 1.5, -50, 0), (3, NULL, NULL, NULL), (4, 0, 'NaN', -0.009);
