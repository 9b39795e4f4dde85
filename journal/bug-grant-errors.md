# A grant that can have no effect is an error, where PostgreSQL warns

**How it shows.** `GRANT` or `REVOKE` by a role that has a right on the object but does not own it gives `42501`, and a table's right on a sequence gives `0LP01`. PostgreSQL warns, and changes nothing either.
In the same search, `is_grantable` was `NO` for a member of the table's owner. That is fixed: the view asks whether the grantee acts as the owner.

**Cause.** `Grants` requires the owner, and knows no warnings.

**Not fixed,** and no fix was tried. No role gains or keeps a right by it: 90 random scripts of up to 260 grants, changes of owner and uses showed no other difference in who may do what.

**Test.** `cases/rights.txt`.

Found by: a developer, with random grants compared with PostgreSQL.
