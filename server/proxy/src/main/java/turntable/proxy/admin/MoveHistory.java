package turntable.proxy.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.controlapi.Flip;
import turntable.controlapi.Migration;
import turntable.controlapi.TableName;
import turntable.controlapi.Wave;
import turntable.metadata.Entries;
import turntable.proxy.drift.Naming;
import turntable.proxy.spi.SessionInfo;

/** The rows of turntable.moves. Each has the name that its table had at the move. */
record MoveHistory(SessionInfo session, Predicate<String> wantedName) {
  static final String COLUMNS =
      "migration int8, table_schema text, table_name text, engine text, moved_at timestamptz, moved_by text, evidence text, database text, schema_now text, name_now text";

  private record Move(@Nullable Long migration, Flip flip) {}

  Stream<@Nullable Object[]> rows(Entries entries) {
    List<Entry> records = MigrationProcedures.records(entries).toList();
    Map<Long, String> requesters =
        Migration.TYPE.readAll(records.stream()).stream()
            .collect(Collectors.toMap(Migration::id, Migration::requestedBy));
    return Stream.concat(
            Wave.TYPE.readAll(records.stream()).stream()
                .map(wave ->
                    moveOf(wave, requesters.getOrDefault(wave.migration(), Flip.AUTOMATIC))),
            Flip.TYPE.readAll(records.stream()).stream().map(flip -> new Move(null, flip)))
        .sorted(Comparator.comparingLong(move -> move.flip().atMillis()))
        .flatMap(this::rowsOf);
  }

  private static Move moveOf(Wave wave, String by) {
    return new Move(
        wave.migration(),
        new Flip(wave.to(), wave.atMillis(), wave.tableIds(), by, wave.evidence(), wave.names()));
  }

  /** A table has no name at all if it was dropped before moves were stored with names. */
  private Stream<@Nullable Object[]> rowsOf(Move move) {
    Flip flip = move.flip();
    Map<Long, TableName> recorded = flip.names() == null ? Map.of() : flip.names().byId();
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (long id : flip.tableIds()) {
      Optional<TableName> now = new Naming(session.entries()).of(id);
      Optional<TableName> then =
          Optional.ofNullable(recorded.get(id))
              .or(() -> now)
              .map(name -> name.namingFirstDatabase(session.firstDatabase()));
      if (isWanted(then) || isWanted(now)) {
        rows.add(
            ControlViews.row(
                move.migration(),
                then.map(TableName::schema).orElse(null),
                then.map(TableName::name).orElse(null),
                ControlViews.lowerCase(flip.to()),
                flip.atMillis() * 1_000,
                flip.by(),
                flip.reason(),
                then.map(TableName::database).orElse(null),
                now.map(TableName::schema).orElse(null),
                now.map(TableName::name).orElse(null)));
      }
    }
    return rows.stream();
  }

  private boolean isWanted(Optional<TableName> table) {
    return wantedName.test(table.map(TableName::name).orElse(""));
  }
}
