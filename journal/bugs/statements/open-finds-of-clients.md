# A false error, still open

No fix was tried, and it has no test yet.

| Showed | Suspected cause | Found by |
| --- | --- | --- |
| A row of 120 MB got `40001` after 9 s, four times in four on two cores | Its transfer passes for a silence | The same |
