package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.PackedValues;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.Offender;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EqualNulls;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.table.format.KeyLimit;

/** Checks NOT NULL and CHECK constraints, and words violations as PostgreSQL does. */
public final class Constraints {
  private Constraints() {}

  public static void check(WriteRun run, List<Proposal> proposals) {
    check(run, proposals, 0);
  }

  /** They follow {@code before} rows of the write. */
  static void check(WriteRun run, List<Proposal> proposals, long before) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Proposal proposal : proposals) {
      if (proposal.makesNewRow()) {
        checkNotNull(run, proposal.changed(), before + rows.size());
        rows.add(proposal.changed());
      }
    }
    checkConditions(run, rows, before);
    if (run.layout().computesKeys()) {
      proposals.stream()
          .filter(Proposal::makesNewRow)
          .forEach(proposal ->
              run.layout()
                  .keys(proposal.toRow(0, 0, run.layout()))
                  .forEach(key -> checkLength(run, key)));
    }
  }

  private static void checkLength(WriteRun run, RowKey key) {
    if (key.values() instanceof PackedValues packed
        && packed.bytes().length > KeyLimit.COMPRESSED_BYTES) {
      throw KeyLimit.tooLong(packed.bytes().length, asNamedNow(run, key));
    }
  }

  /** A writer outlasts the renaming of a key. */
  private static Definition.@Nullable Key asNamedNow(WriteRun run, RowKey key) {
    return new Layout((Definition.Table) run.table().definition()).constraint(key.constraint());
  }

  /** Whether rows that have no new nulls pass every check. */
  static boolean hold(WriteRun run, List<Proposal> proposals) {
    PlannedQuery violations = run.program().violations();
    return violations == null
        || firstName(
                run.execution()
                    .open(
                        violations,
                        Source.Role.CHANGED,
                        proposals.stream().map(Proposal::changed).toList()))
            == null;
  }

  /** The batch is laid out as the CHANGED slot, and follows {@code before} rows of the write. */
  public static void check(WriteRun run, Batch rows, long before) {
    List<Definition.TableColumn> columns = run.layout().definition().columns();
    for (int column = 0; column < columns.size(); column++) {
      Vector values = rows.columns()[column];
      for (int row = 0; columns.get(column).notNull() && row < rows.size(); row++) {
        if (values.isNull(row)) {
          checkNotNull(run, Batches.row(rows, row), before + row);
        }
      }
    }
    PlannedQuery violations = run.program().violations();
    if (violations != null
        && firstName(
                run.execution()
                    .open(violations, Source.Role.CHANGED, new MemorySource(List.of(rows))))
            != null) {
      checkConditions(run, Batches.rows(Batches.stream(List.of(rows))), before);
    }
  }

  private static void checkNotNull(WriteRun run, @Nullable Object[] row, long before) {
    List<Definition.TableColumn> columns = run.layout().definition().columns();
    for (int i = 0; i < columns.size(); i++) {
      if (row[i] == null && columns.get(i).notNull()) {
        requirePartitionFor(run, row, before);
        String name = columns.get(i).name();
        throw failingRow(
                run,
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \""
                    + name
                    + "\" of relation \""
                    + run.table().name()
                    + "\" violates not-null constraint",
                row,
                before)
            .with('c', name);
      }
    }
  }

  /** PostgreSQL looks for a row's partition before it looks for nulls. */
  private static void requirePartitionFor(WriteRun run, @Nullable Object[] row, long before) {
    PlannedQuery violations = run.program().violations();
    List<@Nullable Object[]> rows = Collections.singletonList(row);
    if (violations != null
        && run.layout().definition().isPartitioned()
        && Definition.Check.HAS_PARTITION.equals(
            firstName(run.execution().open(violations, Source.Role.CHANGED, rows)))) {
      checkConditions(run, rows, before);
    }
  }

  /**
   * Halves the rows until the first one at fault is alone, since the query names only the
   * constraint.
   */
  private static void checkConditions(WriteRun run, List<@Nullable Object[]> rows, long before) {
    PlannedQuery violations = run.program().violations();
    String name =
        violations == null || rows.isEmpty()
            ? null
            : firstName(run.execution().open(violations, Source.Role.CHANGED, rows));
    if (name == null) {
      return;
    }
    if (rows.size() > 1) {
      checkConditions(run, rows.subList(0, rows.size() / 2), before);
      checkConditions(run, rows.subList(rows.size() / 2, rows.size()), before + rows.size() / 2);
    }
    if (name.startsWith(Definition.Check.OF_PARTITION)) {
      throw Offender.remove(
          failingRow(run, SqlState.CHECK_VIOLATION, name.substring(1), rows.getFirst(), before));
    }
    throw failingRow(
            run,
            SqlState.CHECK_VIOLATION,
            "new row for relation \""
                + run.table().name()
                + "\" violates check constraint \""
                + name
                + "\"",
            rows.getFirst(),
            before)
        .with('n', name);
  }

  private static @Nullable String firstName(BatchStream names) {
    long mark = WorkMemory.mark();
    try (names) {
      Batch batch = names.next();
      return batch == null ? null : (String) batch.columns()[0].get(0);
    } finally {
      WorkMemory.forgetValuesSince(mark);
    }
  }

  private static SqlException failingRow(
      WriteRun run, SqlState state, String message, @Nullable Object[] row, long before) {
    String values =
        IntStream.range(0, run.layout().columns())
            .mapToObj(i -> text(run, i, row[i]))
            .collect(Collectors.joining(", "));
    return run.blame(
        violation(
            run,
            state,
            message,
            "Failing row contains (" + values + ").",
            Arrays.asList(row).subList(0, run.layout().columns())),
        before);
  }

  public static SqlException duplicate(WriteRun run, RowKey key) {
    String name = requireNonNull(asNamedNow(run, key)).name();
    List<Definition.TableColumn> parts = run.layout().keyParts(key.constraint());
    String names =
        parts.stream().map(Definition.TableColumn::name).collect(Collectors.joining(", "));
    boolean wrapped = EqualNulls.holdFor(requireNonNull(asNamedNow(run, key)));
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < parts.size(); i++) {
      SqlType type = parts.get(i).type();
      Object value = wrapped ? ((List<?>) key.values().get(i)).getFirst() : key.values().get(i);
      values.add(
          value == null
              ? "null"
              : Types.codec(wrapped ? type.element() : type)
                  .toText(value, run.execution().session()));
    }
    return violation(
            run,
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"" + name + "\"",
            "Key (" + names + ")=(" + values + ") already exists.",
            IntStream.range(0, parts.size()).<@Nullable Object>mapToObj(key.values()::get).toList())
        .with('n', name);
  }

  private static SqlException violation(
      WriteRun run, SqlState state, String message, String detail, List<@Nullable Object> values) {
    return inTable(run, new SqlException(state, message).with('D', detail), values);
  }

  /** {@code values} are as {@link Offender} has them. */
  public static SqlException inTable(
      WriteRun run, SqlException violation, List<@Nullable Object> values) {
    SqlException named = violation.with('s', run.table().schema()).with('t', run.table().name());
    return run.layout().definition().isPartitioned() ? Offender.add(named, values) : named;
  }

  private static String text(WriteRun run, int column, @Nullable Object value) {
    return value == null
        ? "null"
        : Types.codec(run.layout().fieldTypes().get(column))
            .toText(value, run.execution().session());
  }
}
