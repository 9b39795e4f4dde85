# Commits over many tables filled a catalog member's memory

**Showed.** By reading, and then in a test: 300 flips of 40,000 tables left 96 MB behind. Commits to a hundred partitions could leave 400 MB.

**Cause.** Each outcome was kept for 500,000 positions, with a version for each of its tables.

**Fix.** Outcomes of over eight tables share 32 MB. An older one is remembered as unknown, so its id is still never applied again, and members of two releases keep the same tables.

**Cost.** A commit that is asked about after four million later table versions gets `08007`.

**Test.** `IdMemoryTest`.

Found by: a model tester of the catalog and storage.
