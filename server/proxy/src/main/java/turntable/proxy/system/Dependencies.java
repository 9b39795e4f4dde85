package turntable.proxy.system;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import turntable.sql.schema.Definition;

/**
 * pg_depend, with the rules and the extension that its rows name. pg_dump orders its output by
 * these.
 */
final class Dependencies {
  private static final long DEFAULT_CATALOG = 2604;
  private static final long CONSTRAINT_CATALOG = 2606;
  private static final long RULE_CATALOG = 2618;
  private static final long EXTENSION_CATALOG = 3079;

  /**
   * Turntable's own schema is shown as part of a built-in extension, which keeps it out of a dump.
   */
  private static final String EXTENSION = "turntable";

  private static final long EXTENSION_ID = 14_999;

  private static final Pattern GROUPS = Pattern.compile("(?i)\\bgroup\\b");

  private record Row(long catalog, long id, long onCatalog, long onId, int onColumn, char kind) {}

  private Dependencies() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_depend",
        new Contents<>(Contents.PER_RELATION, Dependencies::rows)
            .with("classid", Row::catalog)
            .key("objid", Seek.Key.ID, Row::id)
            .with("refclassid", Row::onCatalog)
            .with("refobjid", Row::onId)
            .with("refobjsubid", Row::onColumn)
            .with("deptype", Row::kind));
    add.accept(
        "pg_rewrite",
        new Contents<>(
                Contents.PER_RELATION,
                seek -> seek.relations().filter(r -> r.definition() instanceof Definition.View))
            .key("oid", Seek.Key.ID, Dependencies::ruleOf)
            .key("ev_class", Seek.Key.ID, RelationInfo::id)
            .constant("rulename", "_RETURN")
            .constant("ev_type", '1')
            .constant("ev_enabled", 'O')
            .constant("is_instead", true));
    add.accept(
        "pg_extension",
        new Contents<>(1, _ -> Stream.of(EXTENSION_ID))
            .with("oid", id -> id)
            .constant("extname", EXTENSION)
            .constant("extowner", Directory.SYSTEM_ROLE)
            .constant("extnamespace", SchemaInfo.CATALOG_ID)
            .constant("extversion", "1"));
  }

  private static long ruleOf(RelationInfo view) {
    return ObjectIds.part(view.id(), 0);
  }

  private static Stream<Row> rows(Seek seek) {
    return Stream.concat(
        seek.schemasById()
            .filter(Dependencies::isOwn)
            .map(schema -> member(ObjectIds.NAMESPACE_CATALOG, schema.id())),
        seek.relations()
            .flatMap(relation ->
                relation.kind() == 'i' ? Stream.empty() : of(relation, seek.directory())));
  }

  private static boolean isOwn(SchemaInfo schema) {
    return schema.name().equals(EXTENSION);
  }

  private static Row member(long catalog, long id) {
    return new Row(catalog, id, EXTENSION_CATALOG, EXTENSION_ID, 0, 'e');
  }

  private static Stream<Row> of(RelationInfo relation, Directory directory) {
    return switch (relation.definition()) {
      case Definition.SystemView _ ->
          isOwn(relation.schema())
              ? Stream.of(member(ObjectIds.CLASS_CATALOG, relation.id()))
              : Stream.empty();
      case Definition.Sequence sequence ->
          Stream.ofNullable(directory.relation(sequence.ownerTableId()))
              .flatMap(ColumnInfo::of)
              .filter(column -> relation.equals(column.sequence(directory)))
              .map(column ->
                  new Row(
                      ObjectIds.CLASS_CATALOG,
                      relation.id(),
                      ObjectIds.CLASS_CATALOG,
                      column.relation().id(),
                      column.column().id(),
                      column.hasDefault() ? 'a' : 'i'));
      case Definition.Table _ ->
          ColumnInfo.of(relation)
              .filter(ColumnInfo::hasDefault)
              .flatMap(column ->
                  Optional.ofNullable(column.sequence(directory)).stream()
                      .map(sequence ->
                          new Row(
                              DEFAULT_CATALOG,
                              ObjectIds.part(relation.id(), column.column().id()),
                              ObjectIds.CLASS_CATALOG,
                              sequence.id(),
                              0,
                              'n')));
      case Definition.View view ->
          Stream.concat(
              Stream.of(
                  new Row(
                      RULE_CATALOG,
                      ruleOf(relation),
                      ObjectIds.CLASS_CATALOG,
                      relation.id(),
                      0,
                      'i')),
              view.dependencies().stream()
                  .flatMap(read -> Stream.ofNullable(directory.relation(read.id())))
                  .flatMap(read -> ofRule(ruleOf(relation), view, read, directory)));
    };
  }

  /**
   * A view that groups may lean on a primary key, which lets it select the table's other columns.
   */
  private static Stream<Row> ofRule(
      long rule, Definition.View view, RelationInfo read, Directory directory) {
    return Stream.concat(
        Stream.of(new Row(RULE_CATALOG, rule, ObjectIds.CLASS_CATALOG, read.id(), 0, 'n')),
        ConstraintInfo.of(read, directory)
            .filter(key -> key.kind() == 'p' && GROUPS.matcher(view.query()).find())
            .map(key -> new Row(RULE_CATALOG, rule, CONSTRAINT_CATALOG, key.id(), 0, 'n')));
  }
}
