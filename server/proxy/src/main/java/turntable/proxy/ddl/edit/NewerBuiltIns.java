package turntable.proxy.ddl.edit;

import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.QualifiedName;

/** Built-ins that a node of an earlier version lacks, so that it could not read a definition. */
final class NewerBuiltIns {
  private static final int SINCE_VERSION = 7;

  private static final Set<String> NAMES =
      Set.of(
          "adopted",
          "catalog_members",
          "character_sets",
          "evidence",
          "inet_client_addr",
          "inet_client_port",
          "inet_server_addr",
          "inet_server_port",
          "json_populate_record",
          "json_populate_recordset",
          "jsonb_populate_record",
          "jsonb_populate_recordset",
          "parse_ident",
          "pg_get_keywords");

  private NewerBuiltIns() {}

  static void requireKnownToAll(StoredTree tree, Workspace workspace) {
    Stream.concat(
            tree.all(Expression.FunctionCall.class).map(Expression.FunctionCall::name),
            tree.all(FromItem.Named.class)
                .map(FromItem.Named::name)
                .filter(name ->
                    "information_schema".equals(name.schema())
                        || "turntable".equals(name.schema())))
        .filter(name -> name.id() == 0)
        .map(QualifiedName::name)
        .filter(NAMES::contains)
        .forEach(name -> workspace.requireVersion(SINCE_VERSION, name + " in a definition"));
  }
}
