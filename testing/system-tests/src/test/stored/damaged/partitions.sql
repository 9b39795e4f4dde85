-- Run by bb3bc28b on an empty cluster. It then wrote partitions.zip, a backup whose partitions have lost an index.
CREATE TABLE ledger (id int, part int) PARTITION BY LIST (part);
CREATE TABLE one PARTITION OF ledger FOR VALUES IN (1);
CREATE TABLE rest PARTITION OF ledger DEFAULT PARTITION BY LIST (id);
CREATE TABLE deep PARTITION OF rest DEFAULT;
CREATE UNIQUE INDEX old ON ledger (id, part);
CREATE UNIQUE INDEX new ON ledger (id, part);
DROP INDEX old;

ALTER ROLE admin PASSWORD 'not a secret';
