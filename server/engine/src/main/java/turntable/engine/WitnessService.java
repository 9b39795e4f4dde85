package turntable.engine;

import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.engine.run.Compiled;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Trial;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Rewritten;

/** Engine B's part in drift checks. */
public final class WitnessService {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessService.class);

  /** For an engine that is slow to start a query, as a statement may be waiting for the check. */
  private static final int ROUNDS_AT_ONCE = 4;

  private WitnessService() {}

  static void serve(Transport transport, QueryEngine engine, Costs costs) {
    long version = engine.version();
    transport.serve(Trial.BUILD, _ -> CompletableFuture.completedFuture(version));
    transport.serve(
        Trial.RUN,
        request -> costs.witness(() -> answers(engine, request.statement(), request.trial())));
  }

  public static Trial.Answers answers(QueryEngine engine, Rewritten statement, Trial trial) {
    try {
      Compiled compiled =
          engine.compile(PlanHash.of(statement), new StatementText.Spark(statement));
      return new Trial.Answers(
          compiled.program().queries().stream()
              .flatMap(query ->
                  trial
                      .run(
                          query,
                          query.types(),
                          compiled.sources(),
                          ZoneOffset.UTC,
                          engine.computesElsewhere() ? ROUNDS_AT_ONCE : 1)
                      .stream())
              .toList(),
          null);
    } catch (SqlException e) {
      return e.state() == SqlState.BEYOND_ENGINE
          ? new Trial.Answers(List.of(), e.getMessage())
          : new Trial.Answers(
              Collections.nCopies(
                  statement.program().queries().size() * trial.rounds().size(),
                  Answer.ofWitness(e)),
              null);
    } catch (RpcException fault) {
      // It is no verdict, so the proxy will ask again.
      throw fault;
    } catch (RuntimeException | StackOverflowError bug) {
      if (!Answer.isBug(bug)) {
        throw new RpcException(RpcException.Reason.HANDLER_FAILED, bug.toString());
      }
      LOG.error("a witness check failed", bug);
      return new Trial.Answers(List.of(), "its check on engine B failed: " + bug);
    }
  }
}
