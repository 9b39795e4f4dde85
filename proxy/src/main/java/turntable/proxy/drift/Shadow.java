package turntable.proxy.drift;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Trial;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.Invocation;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;

/**
 * Runs a statement on both engines at one read point and clock, and compares. A write only says
 * what it would change.
 */
final class Shadow {
  private static final int MAX_ROWS = 100_000;

  private final Dispatcher dispatcher;
  private final Findings findings;

  Shadow(Dispatcher dispatcher, Findings findings) {
    this.dispatcher = dispatcher;
    this.findings = findings;
  }

  /** Whether running it again gives the same answer, and changes nothing. */
  static boolean repeatable(Statement statement, Invocation invocation, ReadPoint point) {
    return invocation.supplied() == null
        && statement.bound().volatility() != ScalarFunction.Volatility.VOLATILE
        && Arrays.stream(statement.tableIds()).allMatch(point.tables()::containsKey);
  }

  /** Reports a mismatch and returns false. Throws SqlException if an engine could not be asked. */
  boolean agree(
      Watch watch,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      DriftReport.Layer layer) {
    BoundStatement bound = statement.bound();
    Optional<Comparison.Difference> difference =
        Comparison.of(Trial.queries(bound.program()).getFirst(), bound.sources())
            .difference(
                answer(Engine.A, statement, invocation, point),
                answer(Engine.B, statement, invocation, point));
    difference.ifPresent(found ->
        findings.report(
            watch,
            new Watch.Example(statement, invocation.parameters(), invocation.zone()),
            layer,
            point,
            "",
            found));
    return difference.isEmpty();
  }

  /** The client's run, forced to one engine and beyond the reach of the client's cancel. */
  static Invocation on(Engine engine, Invocation client, List<Boolean> binary) {
    return new Invocation(
        client.parameters(),
        binary,
        client.zone(),
        client.transactionTime(),
        client.statementTime(),
        engine,
        new Cancellation(),
        null);
  }

  private Answer answer(Engine engine, Statement statement, Invocation client, ReadPoint point) {
    Invocation invocation = on(engine, client, List.of());
    List<List<String>> rows = new ArrayList<>();
    try (Result result = dispatcher.dryRun(statement, invocation, point)) {
      for (Result.Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        if (rows.size() > MAX_ROWS) {
          return Answer.STOPPED;
        }
        for (ByteBuf messages = Unpooled.wrappedBuffer(chunk.dataRows()); messages.isReadable(); ) {
          rows.add(row(messages));
        }
      }
      return Answer.of(rows);
    } catch (SqlException e) {
      if (Meter.isFault(e)) {
        throw e;
      }
      return e.state() == SqlState.BEYOND_ENGINE ? Answer.STOPPED : Answer.failed(e.state());
    }
  }

  private static List<String> row(ByteBuf messages) {
    List<String> row = new ArrayList<>();
    for (int left = messages.skipBytes(1 + Integer.BYTES).readShort(); left > 0; left--) {
      int length = messages.readInt();
      row.add(length < 0 ? Answer.NULL : messages.readString(length, UTF_8));
    }
    return row;
  }
}
