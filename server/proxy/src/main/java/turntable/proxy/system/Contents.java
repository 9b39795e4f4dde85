package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * How one system relation gets its rows, and each column its value. Columns are named in lists
 * separated by spaces.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Contents<R> {
  /**
   * Sizes for the planner. They are fixed, and assume a large catalog, so that a cached plan stays
   * good as it grows.
   */
  static final long FEW = 50;

  static final long PER_SCHEMA = 1000;
  static final long PER_RELATION = 100_000;
  static final long PER_COLUMN = 1_000_000;

  @FunctionalInterface
  interface Getter<R> {
    @Nullable Object get(R row, Directory directory);
  }

  private final long estimate;
  private final Function<Seek, Stream<R>> rows;
  private final Map<String, Getter<R>> getters = new HashMap<>();
  private final Map<String, Seek.Key> keys = new HashMap<>();

  Contents(long estimate, Function<Seek, Stream<R>> rows) {
    this.estimate = estimate;
    this.rows = rows;
  }

  static Contents<Object> empty() {
    return new Contents<>(1, _ -> Stream.empty());
  }

  Contents<R> with(String columns, Getter<R> getter) {
    for (String column : columns.split(" ", -1)) {
      getters.put(column, getter);
    }
    return this;
  }

  Contents<R> with(String columns, Function<R, @Nullable Object> getter) {
    return with(columns, (row, _) -> getter.apply(row));
  }

  Contents<R> constant(String columns, Object value) {
    return with(columns, (_, _) -> value);
  }

  Contents<R> database(String columns) {
    return with(columns, (_, directory) -> directory.session().database());
  }

  /** Columns through which a scan can seek. */
  Contents<R> key(String columns, Seek.Key key, Function<R, @Nullable Object> getter) {
    return seeking(columns, key).with(columns, getter);
  }

  Contents<R> seeking(String columns, Seek.Key key) {
    for (String column : columns.split(" ", -1)) {
      keys.put(column, key);
    }
    return this;
  }

  /** The columns that hold a relation's schema name and name. */
  Contents<R> named(String schemaColumns, String nameColumns, Function<R, RelationInfo> relation) {
    return key(schemaColumns, Seek.Key.SCHEMA_NAME, row -> relation.apply(row).schema().name())
        .key(nameColumns, Seek.Key.NAME, row -> relation.apply(row).name());
  }

  /** A few other rows, and then these. */
  <T> Contents<Sided<T, R>> after(Contents<T> first) {
    Contents<Sided<T, R>> both =
        new Contents<>(
            estimate,
            seek ->
                Stream.concat(
                    first.rows.apply(seek).map(row -> new Sided<T, R>(row, null)),
                    rows.apply(seek).map(row -> new Sided<T, R>(null, row))));
    both.keys.putAll(keys);
    first.getters.forEach((column, getter) -> {
      Getter<R> own = requireNonNull(getters.get(column), column);
      both.with(
          column,
          (row, directory) ->
              row.first() != null
                  ? getter.get(row.first(), directory)
                  : own.get(requireNonNull(row.second()), directory));
    });
    return both;
  }

  record Sided<A, B>(@Nullable A first, @Nullable B second) {}

  Set<String> filledColumns() {
    return getters.keySet();
  }

  DataSource open(List<TableColumn> columns, Directory directory) {
    return new DataSource() {
      @Override
      public long estimatedRows() {
        return estimate;
      }

      @Override
      public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
        return List.of(
            batches(
                matching(columns, restrictions, directory),
                IntStream.of(fields).mapToObj(columns::get).toList(),
                directory));
      }
    };
  }

  private Iterator<R> matching(
      List<TableColumn> columns, List<Restriction> restrictions, Directory directory) {
    Map<Seek.Key, Restriction> byKey = new EnumMap<>(Seek.Key.class);
    Predicate<R> wanted = _ -> true;
    for (Restriction restriction : restrictions) {
      TableColumn column = columns.get(restriction.field());
      Seek.Key key = keys.get(column.name());
      if (key != null) {
        byKey.merge(
            key,
            restriction,
            (first, second) -> first instanceof Restriction.OneOf ? first : second);
      }
      Getter<R> getter = getter(column);
      TypeCodec order = Types.codec(column.type());
      wanted =
          wanted.and(row ->
              getter.get(row, directory) instanceof Object value
                  && Seek.admits(restriction, value, order));
    }
    return rows.apply(new Seek(directory, byKey)).filter(wanted).iterator();
  }

  private BatchStream batches(Iterator<R> source, List<TableColumn> columns, Directory directory) {
    List<SqlType> types = columns.stream().map(TableColumn::type).toList();
    List<Getter<R>> chosen = columns.stream().map(this::getter).toList();
    return () -> {
      List<@Nullable Object[]> batch = new ArrayList<>();
      while (batch.size() < Batches.ROWS && source.hasNext()) {
        R row = source.next();
        @Nullable Object[] values = new Object[chosen.size()];
        for (int i = 0; i < values.length; i++) {
          values[i] = chosen.get(i).get(row, directory);
        }
        batch.add(values);
      }
      return batch.isEmpty() ? null : Batches.of(types, batch);
    };
  }

  private Getter<R> getter(TableColumn column) {
    Getter<R> getter = getters.get(column.name());
    if (getter == null) {
      Object absent = column.notNull() ? zero(column.type()) : null;
      return (_, _) -> absent;
    }
    boolean yesOrNo = column.type().kind() == TypeKind.VARCHAR;
    boolean ids = column.type().kind() == TypeKind.OID || column.type().kind() == TypeKind.REGCLASS;
    return (row, directory) ->
        switch (getter.get(row, directory)) {
          case Long id when ids -> directory.entries().oidOf(id);
          case Integer number -> Long.valueOf(number);
          case Character letter -> letter.toString();
          case Boolean flag when yesOrNo -> flag ? "YES" : "NO";
          case Object value -> value;
          case null -> null;
        };
  }

  private static Object zero(SqlType type) {
    return type.array()
        ? List.of()
        : switch (type.kind()) {
          case BOOL -> false;
          case FLOAT4, FLOAT8 -> 0.0;
          case CHAR, NAME, TEXT -> "";
          default -> 0L;
        };
  }
}
