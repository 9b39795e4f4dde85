# Grouping by texts

Profiles of the slowest TPC-DS queries put most of the time in the key table. It had a dictionary for each column and one for each pair, so a key of five texts cost nine probes.

Two changes were measured together. A table's cell now holds a value's hash beside its id, so neither a miss nor growth reads a string. And keys of three or more columns are kept whole, in one table.
Processor milliseconds on TPC-H at scale 1, the least of six runs, with old and new in turn on three crowded cores:

| Grouping | Old | New |
| --- | --- | --- |
| 1.5 million rows by one text, which only the first change affects | 2,980 and 2,560 | 1,110 and 1,130 |
| 1.5 million joined rows by five texts | 5,610 and 6,460 | 2,330 |
| Q10 | 890 and 710 | 540 and 600 |
| Q16 | 170 and 170 | 180 and 240 |
| 6 million rows by three texts with few values | 230 and 340 | 840 |

The last line was a wrong guess: dictionaries work on a page's codes, and never look at such strings. So a table now goes back to dictionaries if its first batch has eight or more rows for each key.

Scans still make a string of every value. Text as bytes in the vectors is the next step, and a much larger one.
