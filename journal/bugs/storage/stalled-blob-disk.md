# A blob node whose disk stalled ran out of memory

Found by a model tester of deployments.

**Cause.** Puts queued without bound, and each sender's own bound was given back at its time-out.

**Fix.** Once waiting puts hold a quarter of the heap, further ones fail at once.

**Cost.** A node that is only slow can miss third copies, which repair then makes.

**Test.** `StalledPutsTest`.
