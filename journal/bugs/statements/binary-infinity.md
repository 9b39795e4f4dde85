# An infinite numeric had other bytes than PostgreSQL's

Found by a model tester of clients.

**Cause and fix.** Its binary form has a scale that means nothing. That was 0, and is now PostgreSQL's 32. Both are read alike, by earlier releases too.

**Test.** `MessagesTest.details`.
