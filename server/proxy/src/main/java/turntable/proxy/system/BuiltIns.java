package turntable.proxy.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.FixedZone;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.ObjectIds;
import turntable.sql.type.Types;

/**
 * The catalog rows of the objects that are compiled into PostgreSQL 15. testing/list-built-ins
 * writes them, and each catalog is read when it is first needed.
 */
final class BuiltIns {
  static final List<String> CATALOGS =
      List.of(
          "pg_amop",
          "pg_amproc",
          "pg_cast",
          "pg_conversion",
          "pg_language",
          "pg_opclass",
          "pg_operator",
          "pg_opfamily",
          "pg_proc",
          "pg_range",
          "pg_ts_config",
          "pg_ts_dict",
          "pg_ts_parser",
          "pg_ts_template");

  private static final Map<String, Map<Long, Row>> LOADED = new ConcurrentHashMap<>();

  /** The first field is the object's id. */
  record Row(List<String> columns, List<String> fields) {
    long id() {
      return Long.parseLong(fields.getFirst());
    }

    @Nullable String find(String column) {
      int at = columns.indexOf(column);
      return at < 0 || fields.get(at).equals("\\N") ? null : fields.get(at);
    }

    String text(String column) {
      return requireNonNull(find(column), column);
    }

    long number(String column) {
      return Long.parseLong(text(column));
    }
  }

  private BuiltIns() {}

  static Contents<Row> contents(RelationInfo catalog) {
    Contents<Row> contents =
        new Contents<>(
            Contents.PER_SCHEMA,
            seek ->
                catalog.id() == StoredRoutines.CATALOG
                    ? functions(seek.directory())
                    : rows(catalog.name()));
    for (TableColumn column : catalog.columns()) {
      contents.with(column.name(), row -> value(row, column));
    }
    return contents;
  }

  /** With the stored ones. */
  static Stream<Row> functions(Directory directory) {
    return Stream.concat(rows("pg_proc"), new StoredRoutines(directory).rows());
  }

  private static @Nullable Object value(Row row, TableColumn column) {
    String text = row.find(column.name());
    if (column.name().endsWith("owner") && row.id() < ObjectIds.FIRST_STORED) {
      return Directory.SYSTEM_ROLE;
    }
    return text == null ? null : Types.codec(column.type()).fromText(text, FixedZone.UTC);
  }

  static Stream<Row> rows(String catalog) {
    return LOADED.computeIfAbsent(catalog, BuiltIns::read).values().stream();
  }

  static @Nullable Row find(String catalog, long id) {
    return LOADED.computeIfAbsent(catalog, BuiltIns::read).get(id);
  }

  private static Map<Long, Row> read(String catalog) {
    try (InputStream in = BuiltIns.class.getResourceAsStream("built-in/" + catalog + ".tsv")) {
      List<List<String>> lines =
          new String(in.readAllBytes(), UTF_8)
              .lines()
              .map(line -> Stream.of(line.split("\t", -1)).map(String::intern).toList())
              .toList();
      Map<Long, Row> rows = new LinkedHashMap<>();
      lines.stream()
          .skip(1)
          .map(fields -> new Row(lines.getFirst(), fields))
          .forEach(row -> rows.put(row.id(), row));
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
