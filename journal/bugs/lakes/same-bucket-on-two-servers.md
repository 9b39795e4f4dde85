# A table showed another server's bucket of the same name

Found by: a model tester of lakes.

**How it showed.** After a folder was adopted from `s3://lake` on a second server, a table of the first showed the second's rows, and said `followed`.

**Cause.** A lake was named by its bucket alone, and each command replaced its endpoint. So did a command for a catalog with a wrong `--s3-endpoint`.

**Cure.** A new lake is named by its bucket and its server. An existing one gets another endpoint only if that has a file of each of its tables with the same size and ETag, so a server can still change its address.

**Cost.** A move makes one request for each table. Stored names stay valid.

**Test.** `LakeWritersTest.aBucketIsKnownByItsServer`.
