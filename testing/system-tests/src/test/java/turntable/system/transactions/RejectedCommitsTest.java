package turntable.system.transactions;

import turntable.system.simulation.InVirtualTime;
import turntable.system.simulation.StallsInRareCode;

/** Here threads stall in the steps that follow a rejection, and a failure repeats. */
@InVirtualTime
@StallsInRareCode
class RejectedCommitsTest extends RejectedCommits {
  RejectedCommitsTest() {
    super(300);
  }
}
