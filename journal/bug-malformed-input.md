# Some texts that PostgreSQL reads were errors

**Showed.** The interval `1-`, the timestamp `20240210T1294`, the date `2024-Jan-005` and the address `::ffff:1.2.34` were errors. Comparing mutated texts then
found two wrong values: `1011 2.5` as a timestamp, and the interval `P1.2M`, which PostgreSQL takes for a month, 5 days and 24 hours.

**Cause.** The readers followed the documented forms, and PostgreSQL's take more.

**Fix.** One rule for each kind that was found: a clock without colons carries over, a part of a date may have a fraction, any letters may name a POSIX zone,
a date may precede a time that ends with a zone, missing months and octets are zero, an ISO unit may repeat, and an ISO number is read as one float.

**Left.** A text with several mistakes may get the SQLSTATE of another of them.

**Test.** "a malformed time or address" in `cases/edge-values.txt`.

Found by: a developer, by comparing mutated texts with PostgreSQL.
