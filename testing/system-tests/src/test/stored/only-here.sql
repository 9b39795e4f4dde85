ALTER TABLE books.payments SET ENGINE b;
ALTER TABLE "Odd Names"."order" SET ENGINE b;
ALTER TABLE books.accounts SET (merge_increments = on);
ALTER TABLE "Odd Names".twins SET (merge_increments = on, fillfactor = 70);
CREATE SCHEMA only_here;
CREATE VIEW only_here.merging AS SELECT table_name, merge_increments FROM turntable.routes;
CREATE VIEW only_here.routes AS SELECT * FROM turntable.routes;
ALTER ROLE clerk SET turntable.priority = low;
