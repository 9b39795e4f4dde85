# An Iceberg reader got an empty table while a job swapped two by name

**Found by** a model tester of clients. One transaction swapped two tables' names and emptied the old one. PyIceberg got 0 of 100 rows in 3 and 7 of 76 swaps.

**Cause.** The port looked the name up at one position, and took that table's rows at a later one.

**Cure.** After each look at the table's log, it confirms that neither the table's entry nor its schema's has changed. Otherwise it looks the name and the rights up again. The check comes before the files are listed, so a long export is not thrown away.

**Test.** `SwappedTablesTest` commits a swap of tables, one of schemas, and a drop between the two steps. All three failed.

**Cost.** One or two more read points for each table that is loaded.
