# An upgrade broke stars over system views, and started the past late (B230)

**Showed.** A view with a star over `turntable.moves` gave `42P17` after the upgrade from c0b366e6. The first commit after `upgrade finalize` could not be undone.

**Cause.** The conversion expanded stars to today's columns, except for `routes`. The version was tested before the command that raises it applied.

**Fix.** The conversion hides each column that the `turntable` views gained afterwards. The past starts with the raising command. Views that were already converted stay broken, and the blockers that an upgrade forgets are still open.

**Cost.** None.

**Test.** `StoredStarsTest`, `StartOfThePastTest`.

Found by: a model tester of the operator's tools.
