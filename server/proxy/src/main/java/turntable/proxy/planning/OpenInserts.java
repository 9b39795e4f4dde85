package turntable.proxy.planning;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned.Recipe;
import turntable.sql.SqlException;
import turntable.sql.parse.InsertedRow;
import turntable.sql.parse.Shape;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Gives inserts of one row the same plan whichever of their values are null; see {@link
 * InsertedRow}. Null says to plan the statement as it is written, which also reports any error.
 */
final class OpenInserts {
  private OpenInserts() {}

  static @Nullable Planned prepared(
      String text, List<SqlType> declared, Function<Recipe, CachedPlan> binder) {
    InsertedRow row = InsertedRow.of(text);
    if (row == null || declared.stream().anyMatch(type -> type.named() != null)) {
      return null;
    }
    try {
      List<SqlType> open = row.open(declared);
      CachedPlan plan = binder.apply(Recipe.of(text, open));
      List<SqlType> told = new ArrayList<>(plan.parameters());
      for (int i = 0; i < declared.size(); i++) {
        if (!declared.get(i).equals(SqlType.UNKNOWN)
            && !InsertedRow.agree(declared.get(i), told.set(i, declared.get(i)))) {
          return null;
        }
      }
      String shared = plan.statement().text();
      Planned planned = new Planned(shared, Recipe.of(shared, open), List.of(), plan);
      planned.standIn(Recipe.of(shared, declared), List.copyOf(told));
      return planned;
    } catch (SqlException _) {
      return null;
    }
  }

  static @Nullable Planned withLiterals(
      String text, Shape shape, Function<Recipe, CachedPlan> binder, Environment environment) {
    InsertedRow row = InsertedRow.of(shape.key().text());
    if (row == null) {
      return null;
    }
    try {
      InsertedRow.Opened opened = row.open(shape);
      Recipe recipe = Recipe.of(opened.key().text(), opened.key().types());
      CachedPlan plan = binder.apply(recipe);
      List<@Nullable Object> values =
          values(
              opened,
              opened.literals().stream().filter(Objects::nonNull).toList(),
              plan.parameters(),
              environment);
      return values == null ? null : new Planned(text, recipe, values, plan);
    } catch (SqlException _) {
      return null;
    }
  }

  /** Reads literals that stand where those of {@code opened} do, which leaves out its nulls. */
  static @Nullable List<@Nullable Object> values(
      InsertedRow.Opened opened,
      List<String> literals,
      List<SqlType> types,
      Environment environment) {
    List<@Nullable Object> values = new ArrayList<>(types.size());
    Iterator<String> rest = literals.iterator();
    try {
      for (SqlType type : types) {
        String literal = opened.literals().get(values.size()) == null ? null : rest.next();
        SqlType written = opened.written().get(values.size());
        if (!takes(type, written)) {
          return null;
        }
        if (literal != null && !written.equals(SqlType.UNKNOWN) && !written.equals(type)) {
          Types.codec(written).fromText(literal, environment);
        }
        values.add(literal == null ? null : Types.codec(type).fromText(literal, environment));
      }
      return Collections.unmodifiableList(values);
    } catch (SqlException _) {
      return null;
    }
  }

  /** An interval literal is read by its column's modifier, and a domain checks even a NULL. */
  private static boolean takes(SqlType type, SqlType written) {
    return type.kind() != TypeKind.INTERVAL
        && type.named() == null
        && (written.equals(SqlType.UNKNOWN)
            || InsertedRow.agree(written, type)
            || (InsertedRow.isInteger(written) && type.equals(SqlType.NUMERIC)));
  }

  /** Whether integers that were sent in wider types are in the ranges of these. */
  static boolean inRange(List<@Nullable Object> values, List<SqlType> types) {
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i) instanceof Long value
          && ((types.get(i).equals(SqlType.INT2) && value != value.shortValue())
              || (types.get(i).equals(SqlType.INT4) && value != value.intValue()))) {
        return false;
      }
    }
    return true;
  }
}
