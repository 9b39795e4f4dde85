# A horizon for each database

One idle `REPEATABLE READ` transaction stopped clean-up everywhere. Another database's files grew from 59 to 189 MB in four minutes, and nothing showed why.

| Option | Verdict |
| --- | --- |
| One horizon passes old readers, and clean-up keeps their files as an exception | Rejected. The horizon also fences commits. An old transaction names its files by its snapshot, so its large writes would be refused. |
| A horizon for each table | Rejected. A snapshot may read any table of its database later. |
| A horizon for each database | Chosen. |

A proxy knows the database of work that a session's own thread opens. Any other work holds back all databases, and so does a heartbeat from or through an older release.
The catalog fences each file by its table's horizon, and tells that horizon with the table's log. A file behind it that this log does not reach can therefore never be committed.

Times, replaced definitions and dropped sequences are still forgotten by the least horizon, within their own bounds. So are the files of a table whose database no entry shows:
its creation is not committed, or its drop has been forgotten. `turntable.as_of` already goes by the retention, and not by the horizon.

`ForgottenReaderTest` has the reader in either database. It checks both databases' files, the fence, `check`, the metric, and that the reader can still read and make a large write.
