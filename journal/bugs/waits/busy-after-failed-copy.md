# After a failed `COPY`, a session did not count as idle

B243. Found by a model tester of moving sessions.

**Showed.** It heard no notification, could not move, and had no idle time-out.

**Cause.** The client's last CopyData came after ReadyForQuery, and any message ended the idle state.

**Fix.** Such messages, and a lone Flush, leave an idle session idle.

**Cost.** None.

**Test.** `WholeRequestsTest`.
