# A small COPY was refused beside a rename

Found by a model tester of clients.

**Showed.** It got `40001` if another session renamed a key's index, or the table's schema, while the client sent its rows.

**Cause.** A load was bound again only to the same name and the very same definition.

**Fix.** It finds its table by id, and needs only the same columns.

**Test.** `SlowSendersTest.aCopyOutlastsWhatItsLockLetsPass`.
