-- Run by a4f7e0ac on an empty cluster. It then wrote hashes.zip, a backup whose indexes give one hash to many of these values.
CREATE TABLE charges (id int PRIMARY KEY, body jsonb UNIQUE, parts numeric[]);
CREATE INDEX by_parts ON charges (parts);
INSERT INTO charges SELECT i, jsonb_build_object('charge', 7300000000000000000 + i), ARRAY[(i * 2::numeric ^ 64)::numeric(38)] FROM generate_series(1, 3000) i;
ALTER ROLE admin PASSWORD 'not a secret';
