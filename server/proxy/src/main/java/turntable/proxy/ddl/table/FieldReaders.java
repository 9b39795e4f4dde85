package turntable.proxy.ddl.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.type.NamedType;

/** The stored expressions that read a column as a field of a row, as {@code (f()).b} does. */
final class FieldReaders {
  private FieldReaders() {}

  static List<Part> of(Item table, TableColumn column, Editor editor) {
    return new PartitionTree(editor.entries(), table)
        .members()
        .flatMap(member -> ofRowsOf(member, column, editor).stream())
        .toList();
  }

  /** An expression gets a relation's row as its own, by a cast, or from a routine of that type. */
  private static List<Part> ofRowsOf(Item relation, TableColumn column, Editor editor) {
    Entries entries = editor.entries();
    Predicate<StoredTree> reads =
        tree ->
            tree.all(Expression.FieldId.class)
                .anyMatch(
                    field -> field.relation() == relation.id() && field.column() == column.id());
    Stream<Item> callers =
        entries
            .naming(relation)
            .flatMap(each ->
                each.kind() == Entry.Kind.ROUTINE
                    ? Stream.concat(Stream.of(each), entries.naming(each))
                    : Stream.of(each));
    List<Part> parts = new ArrayList<>();
    for (Item user : Stream.concat(Stream.of(relation), callers).distinct().toList()) {
      if (user.kind() != Entry.Kind.ROUTINE && user.kind() != Entry.Kind.TYPE) {
        parts.addAll(Part.withExpression(user, reads));
      } else if (defaultsOf(user).anyMatch(reads)) {
        parts.add(new Part.Whole(user));
      }
    }
    return parts;
  }

  private static Stream<StoredTree> defaultsOf(Item item) {
    if (item.kind() == Entry.Kind.ROUTINE) {
      return item.routine().defaults();
    }
    return item.type().named() instanceof NamedType.Domain domain
        ? Stream.ofNullable(domain.defaultExpression())
        : Stream.empty();
  }

  /**
   * The checks to test again once the column has a new type. Any other reader refuses the change.
   */
  static List<Part.Check> checksToRetest(Item table, TableColumn column, Editor editor) {
    List<Part.Check> checks = new ArrayList<>();
    for (Part reader : of(table, column, editor)) {
      if (reader instanceof Part.Check check) {
        checks.add(check);
      } else {
        throw SqlException.unsupported(
            "changing the type of a column that " + reader.describe(editor) + " reads");
      }
    }
    return checks;
  }
}
