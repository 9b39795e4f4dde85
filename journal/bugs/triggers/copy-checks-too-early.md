# COPY tested NOT NULL before its triggers

Not numbered. Found by a model tester of clients.

**Showed.** `23502` for an empty field that a trigger fills.

**Cause.** The parser tested it, to show the line.

**Fix.** With triggers, only the writer tests it.

**Cost.** That error then lacks the line's text.

**Test.** `HandlersTest`.
