# Old catalog disks passed unnoticed after further elections

**Showed.** While all other nodes were paused, the catalog came back with old disks and changed its leader three times. The nodes then accepted it, and answered from their caches.

**Cause.** A sighting was held only against the newest leader's first index.

**Fix.** A member remembers where each term began, and objects if a later one began short of a sighting. A node reports what it saw under the last leader until the new one has answered a heartbeat.

**Still open.** That memory does not reach behind the snapshot from which a member started. Nor does it tell a fork that used the seen term again and grew past the sighting in it. A full fix needs each leader's identity in the log, which is a new format.

**Test.** `OldDisksTest`.

Found by: a model tester of the fixes to storage.
