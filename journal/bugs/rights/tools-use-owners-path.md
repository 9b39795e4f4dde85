# The dry run and the console called a database owner's functions (B302)

Found by a model tester of rights.

**Showed.** An owner set its database's `search_path` to `public, pg_catalog`, and made a `public.set_config`. The operator's dry run called it.

**Cause.** The tools logged in with the database's settings, and named functions without a schema.

**Fix.** The command line, the console and subscriptions log in with an empty path and no `turntable.as_of` (`Endpoint.forOwnStatements`). A login's settings outrank the database's, so no statement runs before they hold.
The dry run must set the path of the sessions that it checks, so its three statements under that path name every schema.
The console would have lost its verdicts on triggers, whose bodies have bare names. So a session with no path reads bodies under the database's.

**Cost.** None.

**Test.** `PlantedCodeTest`, for the dry run and the console.
