package turntable.proxy.dispatch.fleet;

import turntable.catalog.api.Horizons;
import turntable.engineapi.Reply;
import turntable.net.RpcException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Overdue;

/**
 * Tells why work missed a file. Clean-up passes open work only if its proxy has long been out of
 * touch, which is a failure like any other. Otherwise the file is lost, and no retry would help.
 */
final class MissingFile {
  private MissingFile() {}

  static Reply explain(Links links, Reply.Failed failed, long owner, RetryBudget budget) {
    try {
      Horizons horizons = Overdue.await(links.catalog().advanceHorizons(0, budget.deadline()));
      return links.open().isPassedBy(horizons, owner)
          ? Reply.Failed.of(RetryBudget.refusal("clean-up has passed the snapshot"))
          : failed;
    } catch (RpcException _) {
      return new Reply.Again(Reply.Why.UNAVAILABLE);
    }
  }
}
