# Texts of the catalogs have the default collation

Found by a model developer of SQL.

**Open.** Nothing has been tried, and it has no test.

**Shows.** In the definition of a table made by `CREATE TABLE AS` from a catalog. PostgreSQL's have `C`, which sorts alike.
