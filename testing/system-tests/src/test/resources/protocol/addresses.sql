CREATE TABLE logins (ip inet PRIMARY KEY, at timetz, seen inet[]);
CREATE INDEX ON logins (at);
INSERT INTO logins VALUES ('192.0.2.1', '12:00+02', '{10.0.0.1,::1/64}'), ('192.0.2.0/24', '10:00Z', NULL), ('192.0.2.129/25', '24:00:00-15:59', NULL), ('9.9.9.9/0', '00:00:00.25+05:30:15', NULL),
  ('2001:DB8:0:0:1:0:0:1', '9:30 -08', NULL), ('::ffff:1.2.3.4/120', NULL, NULL), ('::', NULL, NULL), ('::2', NULL, NULL), ('::1.2.3.4', NULL, NULL), ('1:0:2:3:4:5:6::/3', NULL, NULL), ('200.1.1.1/1', NULL, NULL);
INSERT INTO logins VALUES ('192.0.2.1/32');
INSERT INTO logins VALUES ('192.0.2.256');
INSERT INTO logins VALUES ('192.0.2.1/33');
INSERT INTO logins VALUES ('1::2::3');
INSERT INTO logins VALUES ('localhost');
INSERT INTO logins VALUES ('::9', '25:00+00');
INSERT INTO logins VALUES ('::9', '12:00+16');
SELECT *, ip::text, ip || '', host(ip), masklen(ip), family(ip), to_json(ip) FROM logins ORDER BY ip;
SELECT ip, ip << '192.0.2.0/24', ip <<= '192.0.2.0/24', ip >> '192.0.2.130', ip >>= '::2', ip && '128.0.0.0/1', '10.0.0.1' = ANY (seen) FROM logins ORDER BY ip DESC;
SELECT min(ip), max(ip), min(at), max(at), count(DISTINCT at) FROM logins WHERE ip > '9.9.9.9/0';
SELECT at, at::time, at::text, to_jsonb(at), at = '10:00+00' FROM logins WHERE at IS NOT NULL ORDER BY at;
UPDATE logins SET at = timestamptz '2024-07-01 12:00+00' WHERE ip = '::' RETURNING at;
SET TIME ZONE 'Asia/Kolkata';
UPDATE logins SET at = time '12:00' WHERE ip = '::' RETURNING at, '13:00'::timetz, (timestamptz '2024-07-01 20:00+00')::timetz;
\d logins
SELECT jsonb_path_query('[1, 5]', '$[*] ? (@ > $low)', vars => '{"low": 2}'), n FROM jsonb_path_query('{}', 'strict $.a', silent => true) n;
