package turntable.proxy.ddl.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.show.RoutineText;

/** Something that can be dropped. Its entry is as it was before the drop. */
sealed interface Part {
  /** The entry that it is, or is in. */
  Item item();

  record Whole(Item item) implements Part {}

  /** Of a stored table, and so of all its partitions. */
  record Column(Item item, TableColumn column) implements Part {}

  /** Of a table or one partition. An identity counts as its column's default. */
  record Default(Item item, TableColumn column) implements Part {}

  record Check(Item item, String name) implements Part {}

  /** With its copies in partitions. */
  record OwnTrigger(Item item, Trigger trigger) implements Part {}

  static Stream<Part> triggersOf(Item relation, Predicate<Trigger> test) {
    return relation.triggers().stream()
        .filter(each -> each.parentId() == 0 && test.test(each))
        .map(each -> new OwnTrigger(relation, each));
  }

  /**
   * Those of a relation's triggers' conditions, defaults, generated columns and checks that pass.
   */
  static List<Part> withExpression(Item user, Predicate<StoredTree> test) {
    boolean stored = user.kind() == Entry.Kind.TABLE;
    List<Part> parts = new ArrayList<>();
    triggersOf(user, each -> Stream.ofNullable(each.action().condition()).anyMatch(test))
        .forEach(parts::add);
    for (TableColumn column : Editor.columns(user)) {
      StoredTree tree = column.defaultExpression();
      if (tree != null && test.test(tree)) {
        if (!column.generated()) {
          parts.add(new Default(user, column));
        } else if (stored) {
          parts.add(new Column(user, column));
        }
      }
    }
    if (stored) {
      user.table().checks().stream()
          .filter(check -> check.isConstraint() && test.test(check.expression()))
          .forEach(check -> parts.add(new Check(user, check.name())));
    }
    return parts;
  }

  /** As messages name it. */
  default String describe(Editor editor) {
    String entry =
        item().noun()
            + " "
            + item().name()
            + (item().kind() == Entry.Kind.ROUTINE
                ? RoutineText.typeList(
                    item().routine().signature(), ",", editor.workspace().names())
                : "");
    return switch (this) {
      case Column(var _, var column) -> "column " + column.name() + " of " + entry;
      case Default(var _, var column) ->
          "default value for column " + column.name() + " of " + entry;
      case OwnTrigger(var _, var trigger) -> "trigger " + trigger.name() + " on " + entry;
      case Check(var _, var name) -> "constraint " + name + " on " + entry;
      case Whole(var key) when key.kind() == Entry.Kind.CONSTRAINT ->
          new Check(editor.get(key.foreignKey().child().tableId()), key.name()).describe(editor);
      case Whole(var key)
          when key.object() instanceof StoredObject.Index index && index.isConstraint() ->
          new Check(editor.get(index.tableId()), key.name()).describe(editor);
      case Whole _ -> entry;
    };
  }
}
