# A decimal column of NULLs was served with another scale

**Showed.** The Iceberg schema said `decimal(38, 20)`, and a file without a value in that column said `decimal(18, 18)`. A reader that checks scales failed.

**Cause.** With no value to go by, `ColumnEncoder` cut the declared scale to 18, so that the column would count as narrow.

**Fix.** It keeps the declared scale. A stored file with another scale was already served through a copy, which had the same fault and is now right.

**Test.** `ExporterTest.aDecimalWithoutAValueHasItsColumnsScale` and `aStoredFileWithAnotherScaleIsCopied`.
