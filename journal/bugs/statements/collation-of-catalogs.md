# Texts of the catalogs had the default collation

Found by a model developer of SQL.

**Showed.** In the definition of a table made by `CREATE TABLE AS` from a catalog. PostgreSQL's have `C`, which sorts alike.

**Cause.** The layouts of the system relations had no collations.

**Fix.** Names have `C`, and so do the texts of catalogs, of `information_schema`, and those that views pass on.

**Cost.** `CREATE OR REPLACE` may change a column's collation in a view that reads a catalog, so that a view made by fd38b102 can still be replaced. PostgreSQL refuses that.

**Test.** `cases/catalog-collations.txt`.
