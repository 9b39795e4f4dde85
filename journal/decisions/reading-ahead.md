# Reading ahead in a slow store

A scan waited for each file in turn. From a slow store it also fetched each file whole to save a request, so choosing columns saved no bytes.

Once a scan has read 16 pages in a row, it now has the next eight files' columns loaded into the cache. The cache counts that memory, and a scan that is dropped leaves nothing to free.
Keeping the bytes in the cursor was not built, for those two reasons.

One thread read one column of four million rows, from a store in memory that added 30 ms to each request. Four runs each, on three crowded cores:

| | Milliseconds | Fetched |
| --- | --- | --- |
| Before | 3,408, 2,831, 2,297, 2,215 | 68 MB |
| After | 1,522, 917, 638, 661 | 8 MB |

Its 61 files take two requests each, eight at a time, so the floor is about 460 ms. A store that answers within 5 ms is read as before.
