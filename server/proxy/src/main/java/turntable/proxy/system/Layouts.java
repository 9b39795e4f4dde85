package turntable.proxy.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.Identity;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The names, ids and columns of the system relations. PostgreSQL's own are listed in relations.txt.
 */
final class Layouts {
  /**
   * The texts that views pass on from a catalog. Those that they compute have the default
   * collation.
   */
  private static final Set<String> STORED_TEXTS =
      Set.of(
          "pg_roles.rolconfig",
          "pg_user.useconfig",
          "pg_policies.qual",
          "pg_policies.with_check",
          "pg_seclabels.objname",
          "pg_seclabels.provider",
          "pg_seclabels.label",
          "pg_user_mappings.umoptions");

  private final Map<String, NavigableMap<String, RelationInfo>> bySchema =
      new ConcurrentHashMap<>();
  private final NavigableMap<Long, RelationInfo> byId = new ConcurrentSkipListMap<>();

  Layouts() {
    String text =
        Stream.of(read().split("\n", -1))
            .filter(line -> !line.startsWith("#"))
            .collect(Collectors.joining("\n"));
    for (String entry : text.strip().split("\n(?! )", -1)) {
      String[] words = entry.split("[ .\n]+", 5);
      add(Long.parseLong(words[0]), words[1].charAt(0), words[2], words[3], words[4]);
    }
  }

  /** Adds a view to the turntable schema. */
  synchronized long addView(String name, String columns) {
    long id = byId.lastKey() + 1;
    add(id, 'v', "turntable", name, columns);
    return id;
  }

  private void add(long id, char kind, String schema, String name, String columnList) {
    List<TableColumn> columns = new ArrayList<>();
    for (String column : columnList.split(",", -1)) {
      String[] words = column.strip().split("[ !]", -1);
      SqlType type = Types.named(words[1], List.of());
      boolean collated =
          !schema.equals("turntable")
              && Types.category(type.element()) == 'S'
              && (kind == 'r'
                  || schema.equals("information_schema")
                  || type.kind() == TypeKind.NAME
                  || STORED_TEXTS.contains(name + "." + words[0]));
      columns.add(
          new TableColumn(
              columns.size() + 1,
              words[0],
              type,
              words.length > 2,
              null,
              Identity.NONE,
              null,
              collated ? "C" : null));
    }
    RelationInfo relation =
        new RelationInfo(
            id,
            requireNonNull(SchemaInfo.system(schema)),
            name,
            kind,
            new Definition.SystemView(List.copyOf(columns)),
            null,
            null);
    if (byId.put(id, relation) != null) {
      throw new IllegalStateException(name + " has another relation's id");
    }
    bySchema
        .computeIfAbsent(schema, _ -> new ConcurrentSkipListMap<>(Texts::compare))
        .put(name, relation);
  }

  @Nullable RelationInfo find(String schema, String name) {
    return in(schema).get(name);
  }

  @Nullable RelationInfo find(long id) {
    return byId.get(id);
  }

  /** In order of name. */
  Stream<RelationInfo> from(SchemaInfo schema, String lowest) {
    return in(schema.name()).tailMap(lowest).values().stream();
  }

  private NavigableMap<String, RelationInfo> in(String schema) {
    return bySchema.getOrDefault(schema, Collections.emptyNavigableMap());
  }

  private static String read() {
    try (InputStream in = Layouts.class.getResourceAsStream("relations.txt")) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
