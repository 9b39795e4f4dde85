package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.HeldResult;
import turntable.proxy.dispatch.Invocation;
import turntable.proxy.dispatch.RerunException;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Result.Chunk;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.session.Planning.Confirmed;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.JoinedRows;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Runs a locking read over several tables. The statement locks the rows of the first, and those of
 * the others are locked here by key. If one of them has changed meanwhile, the statement runs
 * again, and keeps the locks that it has.
 */
record JoinedLocks(Session session, Planning planning, Queries queries) {
  /** About how much larger rows are as objects than as bytes. */
  private static final int DECODED_GROWTH = 6;

  Result run(Confirmed confirmed, Invocation invocation, List<JoinedRows> joined) {
    BoundStatement bound = confirmed.plan().bound();
    int shown = joined.getFirst().first();
    List<Boolean> binary =
        IntStream.range(0, bound.results().size())
            .mapToObj(i -> i >= shown || Call.isBinary(invocation.binary(), i))
            .toList();
    Confirmed inTransaction =
        new Confirmed(
            confirmed.plan(), session.transaction().work(), confirmed.point(), confirmed.entries());
    try (Result result =
        queries.dispatch(
            inTransaction,
            confirmed.plan().statement(),
            queries.invocation(invocation.parameters(), binary, null))) {
      List<@Nullable Object[]> rows = rows(result, binary.size());
      for (JoinedRows other : joined) {
        lock(other, rows, (Program.Write<Plan>) bound.program());
      }
      return new HeldResult(
          rows.isEmpty() ? List.of() : List.of(bytes(shown).encode(rows)),
          result.count(),
          result.engine());
    }
  }

  /** Leaves each value as it was sent. */
  private RowFormat bytes(int columns) {
    return new RowFormat(
        Collections.nCopies(columns, Field.of("", SqlType.of(TypeKind.BYTEA)).inFormat(true)),
        new StatementContext(session));
  }

  private List<@Nullable Object[]> rows(Result result, int columns) {
    RowFormat format = bytes(columns);
    List<@Nullable Object[]> rows = new ArrayList<>();
    long size = 0;
    for (Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
      size += (long) DECODED_GROWTH * chunk.dataRows().length;
      WorkMemory.expect(size);
      rows.addAll(format.decode(chunk));
    }
    return rows;
  }

  private void lock(JoinedRows other, List<@Nullable Object[]> results, Program.Write<Plan> write) {
    Relation relation = other.table();
    Definition.Table table = (Definition.Table) relation.definition();
    List<TableColumn> key =
        requireNonNull(table.primaryKey()).columnIds().stream().map(table::column).toList();
    Set<List<@Nullable Object>> read = new HashSet<>();
    List<List<@Nullable Object>> keys = new ArrayList<>();
    for (@Nullable Object[] result : results) {
      @Nullable Object[] row =
          Arrays.copyOfRange(result, other.first(), other.first() + table.columns().size());
      if (read.add(comparable(row))) {
        keys.add(
            key.stream()
                .<@Nullable Object>map(column ->
                    Types.codec(column.type())
                        .fromBinary((byte[]) requireNonNull(row[table.columns().indexOf(column)])))
                .toList());
      }
    }
    String clause =
        " FOR "
            + write.strength().name().replace('_', ' ')
            + (write.command() == Program.Command.LOCK_NOWAIT ? " NOWAIT" : "");
    List<String> names = key.stream().map(column -> Identifiers.quote(column.name())).toList();
    for (KeyList batch :
        new KeyList(key.stream().map(column -> column.type().unmodified()).toList(), keys)
            .batches()
            .toList()) {
      KeyList.Sql sql =
          batch.sql(
              "SELECT * FROM "
                  + Identifiers.quote(relation.schema(), relation.name())
                  + " WHERE "
                  + batch.matches(names)
                  + clause);
      Confirmed confirmed =
          planning.confirm(planning.plan(Planned.Recipe.of(sql.text(), sql.types())), false);
      if (!relation.equals(confirmed.plan().statement().target())) {
        throw new StalePlanException();
      }
      try (Result locked =
          queries.dispatch(
              confirmed,
              confirmed.plan().statement(),
              queries.invocation(sql.values(), List.of(true), null))) {
        rows(locked, table.columns().size()).forEach(row -> read.remove(comparable(row)));
      }
    }
    if (!read.isEmpty()) {
      throw new RerunException.JoinedRowChanged();
    }
  }

  private static List<@Nullable Object> comparable(@Nullable Object[] row) {
    return Stream.of(row)
        .<@Nullable Object>map(value -> value == null ? null : ByteBuffer.wrap((byte[]) value))
        .toList();
  }
}
