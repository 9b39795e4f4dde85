package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.bind.MadeRows;
import turntable.sql.function.Functions;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Outline;
import turntable.sql.type.RecordLiteral;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Adds a NULL for each new column to the rows that one tree makes, or takes a dropped one away. */
final class FieldChange {
  static final int NONE = -1;

  /** {@code dropped} is the place of the field that goes, or {@link #NONE}. */
  record Shift(int width, int dropped, int added) {
    <T extends @Nullable Object> List<T> applyTo(List<T> fields, T absent) {
      List<T> all = new ArrayList<>(fields);
      all.addAll(Collections.nCopies(added, absent));
      if (dropped != NONE && dropped < all.size()) {
        all.remove(dropped);
      }
      return all;
    }
  }

  private final Object tree;
  private final MadeRows rows;

  /** By the id of the relation. */
  private final Map<Long, Shift> shifts;

  private final Editor editor;

  /**
   * The casts under IS NULL, and their rows. PostgreSQL goes on testing the fields that were
   * written, so these lose their cast and keep their fields.
   */
  private final Set<Object> tested = Collections.newSetFromMap(new IdentityHashMap<>());

  FieldChange(Object tree, MadeRows rows, Map<Long, Shift> shifts, Editor editor) {
    this.tree = tree;
    this.rows = rows;
    this.shifts = shifts;
    this.editor = editor;
    Nodes.all(Expression.Is.class, tree)
        .forEach(test -> {
          if (test.operand() instanceof Expression.Cast cast
              && !(cast.operand() instanceof Literal)
              && shiftOf(cast.operand()) != null) {
            tested.addAll(List.of(cast, cast.operand()));
          }
        });
  }

  static long relationOf(SqlType type) {
    return requireNonNull(type.named()).entryId();
  }

  private @Nullable Shift shiftOf(Object node) {
    SqlType type = rows.typeOf(node);
    return type == null || tested.contains(node) ? null : shifts.get(relationOf(type));
  }

  /** False if a dropped field cannot be found, or decides how many rows its query has. */
  boolean isSafe() {
    return rows.madeAtRunTime().stream()
            .map(shifts::get)
            .allMatch(shift -> shift == null || shift.dropped() == NONE)
        && Nodes.all(RowOf.class, tree)
            .noneMatch(row -> {
              Shift shift = shiftOf(row);
              return shift != null
                  && shift.dropped() != NONE
                  && Nodes.all(Expression.FunctionCall.class, row.fields().get(shift.dropped()))
                      .anyMatch(this::shapesQuery);
            });
  }

  private boolean shapesQuery(Expression.FunctionCall call) {
    return call.name().id() != 0
        ? editor.get(call.name().id()).routine().returnsSet()
        : Functions.kind(call.name().name()) != Functions.Kind.SCALAR;
  }

  Object apply() {
    return Nodes.map(
        tree,
        (node, copy) -> {
          Shift shift = shiftOf(node);
          if (shift == null) {
            return copy instanceof Expression.Cast cast && tested.contains(node)
                ? cast.operand()
                : copy;
          }
          if (copy instanceof Literal(var kind, String text, int at)) {
            boolean array = requireNonNull(rows.typeOf(node)).array();
            return new Literal(kind, shifted(text, array, shift), at);
          }
          List<Expression> fields =
              copy instanceof RowOf row ? row.fields() : columnsOf((ColumnId) copy);
          return new RowOf(shift.applyTo(fields, new Literal(LiteralKind.NULL, "", 0)), 0);
        });
  }

  /** A row that has no type of its own is no stored relation's, so its outline has all columns. */
  private List<Expression> columnsOf(ColumnId whole) {
    return Nodes.all(Outline.class, tree)
        .filter(outline -> outline.number() == whole.range())
        .limit(1)
        .flatMap(outline -> requireNonNull(outline.columns()).stream())
        .<Expression>map(Outline.Label::id)
        .toList();
  }

  private String shifted(String text, boolean array, Shift shift) {
    try {
      if (!array) {
        return RecordLiteral.join(shift.applyTo(RecordLiteral.split(text, shift.width()), null));
      }
      TypeCodec texts = Types.codec(SqlType.TEXT.asArray());
      List<?> all = (List<?>) texts.fromText(text, editor.workspace().environment());
      return texts.toText(
          SqlArrays.map(all, row -> row == null ? null : shifted((String) row, false, shift)),
          editor.workspace().environment());
    } catch (SqlException _) {
      // It never was a row of this type.
      return text;
    }
  }
}
