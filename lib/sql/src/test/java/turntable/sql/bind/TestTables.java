package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** A few tables for binding against, each keyed by its first column. */
public final class TestTables implements Namespace {
  private final Map<String, Relation> tables = new HashMap<>();

  public TestTables() {
    add(
        "t",
        "id int",
        "n numeric(10,2)",
        "s text",
        "v varchar(5)",
        "b bool",
        "d date",
        "z timestamptz",
        "big bigint",
        "sm smallint",
        "f float8",
        "j json");
    add("u", "id int", "t_id int", "s text");
    add("g", "id int");
  }

  private void add(String name, String... definitions) {
    List<Definition.TableColumn> columns = new ArrayList<>();
    for (String definition : definitions) {
      String[] parts = definition.split(" ", 2);
      SqlType type = Binder.resolveType(Parser.parseTypeName(parts[1]));
      columns.add(
          new Definition.TableColumn(
              columns.size() + 1,
              parts[0],
              type,
              columns.isEmpty(),
              null,
              Definition.Identity.NONE,
              null));
    }
    Definition.Key key = new Definition.Key(name + "_pkey", List.of(1));
    tables.put(
        name,
        new Relation(
            tables.size() + 1,
            "public",
            name,
            new Definition.Table(columns, key, List.of(), List.of(), columns.size() + 1)));
  }

  /** Adds a barrier view with all the columns of {@code t}. */
  TestTables withBarrier(String name, String query) {
    var columns = ((Definition.Table) requireNonNull(tables.get("t")).definition()).columns();
    Definition.View view =
        new Definition.View(
            StoredTree.of(
                new Resolver(this, FixedZone.UTC, false)
                    .query(Parser.parseQuery(query), false)
                    .query()),
            searchPath(),
            columns,
            List.of(),
            null,
            List.of(),
            null,
            new Definition.View.Barrier(true, "true"));
    tables.put(name, new Relation(tables.size() + 1, "public", name, view));
    return this;
  }

  @Override
  public @Nullable Relation find(String schema, String name) {
    return schema.equals("public") ? tables.get(name) : null;
  }

  @Override
  public @Nullable Relation find(long id) {
    return tables.values().stream().filter(table -> table.id() == id).findFirst().orElse(null);
  }

  @Override
  public List<String> searchPath() {
    return List.of("pg_catalog", "public");
  }

  BoundStatement bind(String statement) {
    return Binder.bind((Statement.Plannable) Parser.parseStatement(statement), this, List.of());
  }
}
