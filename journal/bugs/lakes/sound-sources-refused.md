# New guards refused sound sources

Found by: a model tester of lakes.

**How it showed.** Seven sources that e0207af34 reads were refused. Five are cured:

| Source | Cause | Cure |
| --- | --- | --- |
| `month=01` after `month=12` | A number that only paths have had to print as it was written. | It may be padded if all of the column's texts, in this listing and the last, are digits of one width. No two of those have one value. |
| `day=20260105` over files that store the date | Only ISO's long form counted as a spelling. | The compact and unpadded forms count too. |
| A file that is written in place for over five seconds | A missing footer meant that the source had moved on. | If nothing else has changed, a file of the last minute that has Parquet's start and lacks its end is awaited, as a job is. |
| A year-old `_temporary` | The mark had no age. | A file that was written over a week after the job's last one is not the job's. |
| An empty metadata file from a crash | Any unreadable one counted as later. | It does not if both its time and its number are earlier. |

Skipping an unfinished file was rejected, because a truncated one would be left out for good. So was letting a job's mark expire, which would show half of a failed job.

**Still open.** The take-over of a copied Iceberg table knows only the current snapshot's files. A later metadata file that only adds a tag stops its table. A folder with a link that e0207af34 took over raised a false alarm once.

**Cost.** A listing keeps each file's time. A new file that is truncated stops reads after a minute, not after five seconds.

**Test.** `LaterFilesTest`, and in `FolderSourceTest`: `numbersOfOneWidthMayBePadded`, `aPathMayShortenAFilesDate`, `aNewFileWithoutAFooterIsAwaitedWhileNothingElseIsMissing` and `aJobThatFailedLongAgoHoldsBackOnlyWhatMayBeItsOwn`.
