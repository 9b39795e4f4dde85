# CONNECTION LIMIT counted on each proxy separately

Found by a model reading of the docs.

**Showed.** A role with a limit of one got one session on each proxy.

**Cause.** A proxy counted its own sessions.

**Fix.** At the login of a role that has a limit, it asks the others for theirs.

**Cost.** One request to each proxy at such a login, and up to two seconds if one is silent. A silent proxy's sessions are not counted, nor those of a node of fd38b102.

**Test.** `RoleLimitsTest.aConnectionLimitCountsOnAllProxies`.
