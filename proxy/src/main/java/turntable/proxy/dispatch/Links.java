package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What every part of a dispatcher uses to reach the rest of the cluster. */
record Links(
    Transport transport,
    Catalog catalog,
    IdSource ids,
    Address self,
    Nodes nodes,
    OpenWork open,
    Admission admission,
    Shipments shipments,
    ReadPointDelay delay) {
  /** A commit that takes longer is resolved, while there is time left to do so. */
  private static final Duration COMMIT_WAIT = Duration.ofSeconds(4);

  /** For a statement that has its read point. */
  Patience patienceLeft() {
    return new Patience(delay.recentNanos());
  }

  long newId() {
    try {
      return ids.next();
    } catch (RpcException failure) {
      throw unreachable(failure);
    }
  }

  ReadPoint readPoint(long[] tableIds, Patience patience) {
    try {
      long asked = System.nanoTime();
      ReadPoint point = Transport.await(catalog.readPoint(tableIds, patience.deadline()));
      delay.note(System.nanoTime() - asked);
      return point;
    } catch (RpcException failure) {
      throw unreachable(failure);
    }
  }

  private static SqlException unreachable(RpcException failure) {
    return Patience.refusal("the catalog did not answer in time")
        .with('D', String.valueOf(failure.getMessage()));
  }

  /** Submits an entry, and returns Committed or Rejected. */
  Outcome submit(
      CommitId id, Function<Deadline, CompletableFuture<Outcome>> entry, Patience patience) {
    if (patience.deadline().passed()) {
      throw Patience.refusal("the commit could not be made in time");
    }
    Outcome outcome = entry.apply(patience.deadline().atMost(COMMIT_WAIT)).join();
    return outcome instanceof Outcome.Unknown ? resolve(id, patience) : outcome;
  }

  /** Returns Committed, or Rejected once the id can never commit. */
  Outcome resolve(CommitId id, Patience patience) {
    Outcome outcome = catalog.resolve(id, patience.deadlineToResolve()).join();
    if (outcome instanceof Outcome.Unknown) {
      throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the commit is unknown")
          .with('H', "Check whether it took effect before you send it again.");
    }
    return outcome;
  }

  void flip(long[] tableIds, Engine to, boolean force, Patience patience) {
    while (true) {
      CommitId id = new CommitId(readPoint(new long[0], patience).position(), newId());
      if (submit(id, deadline -> catalog.flip(id, tableIds, to, force, deadline), patience)
          instanceof Outcome.Committed) {
        return;
      }
      patience.backOff("the flip could not be committed in time");
    }
  }
}
