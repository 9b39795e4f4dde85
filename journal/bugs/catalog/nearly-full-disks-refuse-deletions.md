# Nearly full disks refused some deletions and schema changes

**Showed.** With 100 MB free, `53100` met a `DELETE` and a `TRUNCATE` in one transaction, a `MERGE` that only deletes, `DETACH PARTITION` and `ADD PRIMARY KEY`.

**Cause.** The leader went by the name of each part's operation. Mixed work and rewrites have other names.

**Fix.** It also goes by the count of rows, since it cannot read a change and a part has no room for a flag in the log's format. A part that leaves fewer rows goes on, and so does a commit that defines a table and adds no rows in all.

**Cost.** A transaction that deletes two rows of a table and inserts one now commits too. Such work ends when the rows run out.

**Test.** `FullDisksTest`.

Found by: a model tester of the catalog's members.
