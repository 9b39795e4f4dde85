# Two false errors, all open

No fix was tried, and none has a test yet.

| Showed | Suspected cause | Found by |
| --- | --- | --- |
| A binary array of an enum or a domain gets `42804` | `ArrayCodec.read` takes only one element type id | A model tester of clients |
| A row of 120 MB got `40001` after 9 s, four times in four on two cores | Its transfer passes for a silence | The same |
