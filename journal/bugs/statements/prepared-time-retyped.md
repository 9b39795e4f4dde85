# A prepared time was stored with other text once its column was a text

Found by a model tester of clients.

**Showed.** A prepared insert of `'2024-01-01 10:00'` stored it with seconds and a zone after the column became `text`.

**Cause.** A prepared statement keeps its times by spelling them out in full, and was bound again from that spelling.

**Fix.** If a literal's place has another type, the written text is read again.

**Test.** `cases/prepared-literals.txt`.
