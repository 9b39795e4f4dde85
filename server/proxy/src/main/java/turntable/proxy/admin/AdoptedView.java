package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Adoption;
import turntable.controlapi.TableName;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.drift.Naming;
import turntable.proxy.spi.SessionInfo;

/** The rows of turntable.adopted. Only the controller knows how each source is doing. */
final class AdoptedView {
  static final String COLUMNS =
      "table_schema text, table_name text, state text, source text, snapshot_id int8, error text, database text, lag_seconds float8";

  /** A new controller has to read each table, and must not seem stuck meanwhile. */
  private static final int TABLES_PER_REQUEST = 500;

  private static final Duration LONGEST_SOUND_ANSWER = Duration.ofSeconds(2);

  private AdoptedView() {}

  static Stream<@Nullable Object[]> rows(
      SessionInfo session, Optional<long[]> named, ControllerClient controller) {
    Entries entries = session.entries();
    return named
        .map(some -> ControlViews.tables(some, entries))
        .orElseGet(() -> Adoption.KINDS.stream().flatMap(entries::ofKind))
        .filter(table -> Adoption.KINDS.contains(table.kind()) && Adoption.of(table.rel()) != null)
        .gather(Gatherers.windowFixed(TABLES_PER_REQUEST))
        .map(some -> some.stream().mapToLong(Item::id).toArray())
        .flatMap(ids -> ask(controller, ids).stream())
        .map(status -> row(status, session));
  }

  /** Each answer is progress, so many of them may together take longer than a statement waits. */
  private static List<Adoption.Status> ask(ControllerClient controller, long[] ids) {
    try (RetryBudget budget = RetryBudget.resume()) {
      long start = System.nanoTime();
      List<Adoption.Status> answer = controller.ask(Adoption.STATUS, ids).all();
      budget.noteWork(Math.min(System.nanoTime() - start, LONGEST_SOUND_ANSWER.toNanos()));
      return answer;
    }
  }

  private static @Nullable Object[] row(Adoption.Status status, SessionInfo session) {
    Item table = requireNonNull(session.entries().byId(status.tableId()));
    Adoption adoption = requireNonNull(Adoption.of(table.rel()));
    TableName name =
        new Naming(session.entries())
            .of(table.id())
            .orElseThrow()
            .namingFirstDatabase(session.firstDatabase());
    return ControlViews.row(
        name.schema(),
        name.name(),
        adoption.taken() != null ? "taken over" : status.error() == null ? "followed" : "stopped",
        adoption.source(),
        status.snapshotId() == 0 ? null : status.snapshotId(),
        status.error(),
        name.database(),
        adoption.taken() != null ? null : status.lagSeconds());
  }
}
