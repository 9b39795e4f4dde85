package turntable.proxy.ddl.table;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;

/** What a name in SET CONSTRAINTS means. */
public record NamedConstraints(
    List<Item> keys, List<KeyCopies.Copy> copies, List<Trigger> triggers) {
  /**
   * The deferrable constraints of this name in the first schema that has any constraint of it. With
   * {@code all}, there must be no others.
   */
  public static NamedConstraints deferrable(QualifiedName name, boolean all, Editor editor) {
    editor.requireSchemaOf(name);
    Entries entries = editor.entries();
    NameContext scope = editor.workspace().scope();
    Constraints constraints = new Constraints(editor);
    for (String each : name.schema() == null ? scope.searchPath() : List.of(name.schema())) {
      Item schema =
          entries.schema(
              each.equals(NameContext.TEMP) && scope.tempSchema() != null
                  ? scope.tempSchema()
                  : each);
      List<Item> members = schema == null ? List.of() : entries.dependents(schema.id()).toList();
      List<KeyCopies.Copy> copies =
          members.stream()
              .filter(member -> member.kind() == Entry.Kind.TABLE || member.partition() != null)
              .flatMap(member -> new KeyCopies(entries).of(member).stream())
              .filter(copy -> copy.name().equals(name.name()))
              .toList();
      List<Item> tables =
          members.stream()
              .filter(table ->
                  (table.kind() == Entry.Kind.TABLE
                          ? constraints.exists(table, name.name())
                          : table.partition() != null
                              && new ForeignKeys(editor).find(table, name.name()).isPresent())
                      && StoredTriggers.ofConstraint(table, name.name()).isEmpty())
              .toList();
      List<Trigger> triggers =
          members.stream().flatMap(member -> withCopies(member, name.name(), editor)).toList();
      if (tables.isEmpty() && copies.isEmpty() && triggers.isEmpty()) {
        continue;
      }
      List<Item> keys =
          tables.stream()
              .flatMap(table -> new ForeignKeys(editor).find(table, name.name()).stream())
              .filter(key -> key.foreignKey().rules().deferrable())
              .toList();
      List<KeyCopies.Copy> deferrable =
          copies.stream().filter(copy -> copy.key().foreignKey().rules().deferrable()).toList();
      if (all
          && (keys.size() + deferrable.size() < tables.size() + copies.size()
              || !triggers.stream().allMatch(Trigger::isDeferrable))) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name.name() + "\" is not deferrable");
      }
      return new NamedConstraints(keys, deferrable, triggers);
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT, "constraint \"" + name.name() + "\" does not exist");
  }

  private static Stream<Trigger> withCopies(Item relation, String constraint, Editor editor) {
    return StoredTriggers.ofConstraint(relation, constraint).stream()
        .flatMap(trigger ->
            new StoredTriggers(editor)
                .holders(relation, true).stream()
                    .flatMap(each -> StoredTriggers.find(each, trigger.name()).stream()));
  }
}
