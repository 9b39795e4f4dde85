-- Run by 891571a, which recorded these indexes without building them.
CREATE TABLE zoned (id int PRIMARY KEY, paid timestamptz);
INSERT INTO zoned SELECT g, timestamptz '2020-01-01Z' + g * interval '1 hour' FROM generate_series(1, 6000) g;
CREATE INDEX zoned_date ON zoned ((paid::date));
CREATE INDEX zoned_day ON zoned (date_trunc('day', paid));
