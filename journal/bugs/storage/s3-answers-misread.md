# Two kinds of answer from S3 were misread

**Showed.** MinIO's full bucket and a disabled KMS key gave `40001`, which no retry cures. Behind a gateway that capitalises header names, no file could be read.

**Cause.** Lasting errors were a list, and every other answer counted as an outage. The SDK keeps a header's case in the keys of an object's metadata.

**Fix.** The list is turned round (`ErrorAnswers`): a 3xx or 4xx lasts unless it is known to pass. A longer list of lasting codes would have missed the next service's.
Header names are folded to lower case where they arrive.

**Test.** `S3StoreTest.onlyAnAnswerThatMayPassAsksForARetry` and `theCaseOfAHeadersNameMeansNothing`.
