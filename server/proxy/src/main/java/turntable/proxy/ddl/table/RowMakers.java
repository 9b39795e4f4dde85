package turntable.proxy.ddl.table;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.type.TypeUsers;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Nodes;
import turntable.sql.type.RecordLiteral;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * The stored casts to one relation's row type. They make a row field by field, so they gain and
 * lose fields with its table. Any role may write one, so none may stand in the way of that.
 */
final class RowMakers {
  private static final int NONE = -1;

  private final Editor editor;
  private final long rowType;
  private final int width;

  /** The place of the field that goes, or {@link #NONE} if one is added. */
  private final int dropped;

  private RowMakers(Item member, int dropped, Editor editor) {
    this.editor = editor;
    this.rowType = ObjectIds.rowType(member.id());
    this.width = Editor.columns(member).size();
    this.dropped = dropped;
  }

  /** For just before the table gains its column. */
  static void addField(Item table, Editor editor) {
    membersOf(table, editor).forEach(member -> new RowMakers(member, NONE, editor).follow());
  }

  /** For just before the table loses its column. */
  static void dropField(Item table, TableColumn column, Editor editor) {
    for (Item member : membersOf(table, editor)) {
      int place =
          Editor.columns(member).stream().map(TableColumn::name).toList().indexOf(column.name());
      if (place >= 0) {
        new RowMakers(member, place, editor).follow();
      }
    }
  }

  /** As in PostgreSQL, since a field's new type would give a stored cast another value. */
  static void requireNoneToRetype(Item table, Editor editor) {
    for (Item member : membersOf(table, editor)) {
      long type = ObjectIds.rowType(member.id());
      for (Item user : editor.entries().naming(type).toList()) {
        if (user.rel().trees().flatMap(StoredTree::rowTypes).anyMatch(id -> id == type)) {
          throw SqlException.unsupported(
              "changing the type of a column of a table whose row type %s uses"
                  .formatted(new Part.Whole(user).describe(editor)));
        }
      }
    }
  }

  private static List<Item> membersOf(Item table, Editor editor) {
    return new PartitionTree(editor.entries(), table).members().toList();
  }

  private void follow() {
    new TypeUsers(editor)
        .followAll(
            editor.entries().naming(rowType),
            object ->
                Nodes.map(
                    object,
                    StoredTree.class,
                    tree -> tree.map(Expression.Cast.class, this::following)));
  }

  private Expression following(Expression.Cast cast) {
    return cast.type().name().id() == rowType
        ? new Expression.Cast(
            following(cast.operand(), cast.type().array()), cast.type(), cast.position())
        : cast;
  }

  /** Any other operand has its fields only at run time, and fails then as in PostgreSQL. */
  private Expression following(Expression operand, boolean array) {
    return switch (operand) {
      case Expression.RowOf(var fields, int at) ->
          new Expression.RowOf(changed(fields, new Literal(LiteralKind.NULL, "", at)), at);
      case Expression.ArrayOf(var elements, int at) ->
          new Expression.ArrayOf(
              elements.stream().map(each -> following(each, false)).toList(), at);
      case Literal(var kind, String text, int at) when kind == LiteralKind.STRING ->
          new Literal(kind, followingText(text, array), at);
      default -> operand;
    };
  }

  private String followingText(String text, boolean array) {
    try {
      if (!array) {
        return RecordLiteral.join(changed(RecordLiteral.split(text, width), null));
      }
      TypeCodec texts = Types.codec(SqlType.TEXT.asArray());
      List<?> rows = (List<?>) texts.fromText(text, editor.workspace().environment());
      return texts.toText(
          SqlArrays.map(rows, row -> row == null ? null : followingText((String) row, false)),
          editor.workspace().environment());
    } catch (SqlException _) {
      // It never was a row of this type.
      return text;
    }
  }

  private <T extends @Nullable Object> List<T> changed(List<T> fields, T added) {
    List<T> all = new ArrayList<>(fields);
    if (dropped == NONE) {
      all.add(added);
    } else if (dropped < all.size()) {
      all.remove(dropped);
    }
    return all;
  }
}
