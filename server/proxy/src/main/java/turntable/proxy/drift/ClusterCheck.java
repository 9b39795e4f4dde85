package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.PlanHash;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.statement.Statement;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The witness check on the Spark cluster, which generates code and divides rows where an engine
 * node does neither. Few shapes ever go there, so each is checked only when the batch node asks.
 */
record ClusterCheck(
    Transport transport, Catalog catalog, WitnessCheck witnesses, Findings findings) {
  /** Each round is several of Spark's jobs, and the shape's text has passed them all already. */
  private static final int ROUNDS = 8;

  /** It holds only until the batch node restarts, perhaps with other settings. */
  record Outcome(Member node, @Nullable String limit) {}

  /** Tells the batch node whether it may run the statement. Throws RpcException if it is silent. */
  void run(Watch watch, Statement statement, ZoneId zone) {
    for (Member node : catalog.fleet().withRole(Member.Role.BATCH)) {
      BatchProtocol.Verdict verdict =
          new BatchProtocol.Verdict(
              PlanHash.of(Rewriter.rewrite(statement.shipped(), zone)),
              outcomeOn(node, watch).limit());
      Transport.await(
          transport.call(
              node.address(),
              BatchProtocol.CHECKED,
              verdict,
              Deadline.after(TimeLimits.DRIFT_CHECK)));
    }
  }

  private Outcome outcomeOn(Member node, Watch watch) {
    watch.checkingOnCluster.lock();
    try {
      Outcome known = watch.onCluster;
      if (known == null || !known.node().equals(node)) {
        known = check(node, watch);
        watch.onCluster = known;
      }
      return known;
    } finally {
      watch.checkingOnCluster.unlock();
    }
  }

  private Outcome check(Member node, Watch watch) {
    try {
      boolean agrees =
          new WitnessRuns(
                  watch, findings, request -> Stream.of(witnesses.onNode(node, watch, request)))
              .withAtMost(ROUNDS)
              .agree(requireNonNull(witnesses.rewrite(watch)));
      return new Outcome(node, agrees ? null : "it failed its witness check there");
    } catch (SqlException e) {
      if (e.state() != SqlState.BEYOND_ENGINE) {
        throw e;
      }
      return new Outcome(node, e.getMessage());
    }
  }
}
