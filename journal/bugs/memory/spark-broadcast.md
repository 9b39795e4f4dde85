# A join with wide text killed a Spark node

Reading the code suggested it, and one try showed it. On a node of 1 GB, two million narrow rows were joined with 190,000 rows of 6.4 kB of text.
The node died of `OutOfMemoryError` after 8 seconds.

Spark broadcasts a side that it guesses to be under 10 MB, and guesses 20 bytes for each text. It builds the broadcast in the driver's heap, outside its own memory manager.

| Option | Why not, or result |
| --- | --- |
| Report the files' sizes to Spark | They are compressed, and say nothing about a text that the query computes. Not built. |
| Never broadcast | Every join with a small table would sort the large one. `NOT IN` and joins with no equality broadcast anyway. Not built. |
| Weigh the rows under each broadcast, and run again with merge joins once they pass a 64th of the heap | Chosen. The same join answers, and the node lives. |

A broadcast that Spark cannot do without may take a tenth of the heap. Past that the statement is a blocker, as `NOT IN` over the same texts now is.
