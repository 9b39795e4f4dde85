package turntable.system.transactions;

import turntable.system.ToleratesPauses;

/** Here real threads race, on several processors and real sockets. */
@ToleratesPauses
class RejectedCommitsOnThreadsTest extends RejectedCommits {
  RejectedCommitsOnThreadsTest() {
    super(500);
  }
}
