package turntable.proxy.planning;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.parse.InsertedRow;
import turntable.sql.parse.Shape;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * Makes statements like one that was planned, for texts that differ from it only in their tables
 * and their lifted literals. It binds nothing. Safe for several threads.
 */
public final class StatementMould {
  private final CachedPlan plan;
  private final List<SqlType> bound;
  private final Planned.@Nullable Written written;
  private final boolean lifted;
  private final boolean keptAsItIs;

  /** Null unless it is an insert whose literals take their columns' types. */
  private final InsertedRow.@Nullable Opened opened;

  private StatementMould(Planned model, InsertedRow.@Nullable Opened opened) {
    this.plan = requireNonNull(model.plan());
    this.bound = model.recipe().declared();
    this.written = model.written();
    this.lifted = model.hasLiterals();
    this.keptAsItIs = Planning.isKeptAsItIs(model);
    this.opened = opened;
  }

  /** Null unless the statement is just its text. {@code shape} is its own, if it has literals. */
  public static @Nullable StatementMould of(Planned model, @Nullable Shape shape) {
    if (!model.isAsWritten()) {
      return null;
    }
    if (shape == null) {
      return model.hasLiterals() ? null : new StatementMould(model, null);
    }
    InsertedRow row = InsertedRow.of(shape.key().text());
    InsertedRow.Opened opened = row == null ? null : row.open(shape);
    if (opened != null
        && isBoundAs(opened.key(), model)
        && opened.literals().stream().filter(Objects::nonNull).toList().equals(shape.literals())) {
      return new StatementMould(model, opened);
    }
    return isBoundAs(shape.key(), model) ? new StatementMould(model, null) : null;
  }

  private static boolean isBoundAs(Shape.Key key, Planned model) {
    return model.recipe().equals(Recipe.of(key.text(), key.types()));
  }

  public boolean liftsLiterals() {
    return lifted;
  }

  /** Whether a Parse can keep it without looking at its literals. */
  public boolean isKeptAsItIs() {
    return keptAsItIs;
  }

  /** The types that its client gives in a Parse. */
  public List<SqlType> declared() {
    return lifted ? List.of() : written != null ? written.recipe().declared() : bound;
  }

  /** The plan's arguments for these literals. Null if one cannot be read so. */
  public @Nullable List<@Nullable Object> valuesOf(List<String> literals, Environment environment) {
    if (opened != null) {
      return OpenInserts.values(opened, literals, plan.parameters(), environment);
    }
    List<Object> values = Shape.values(literals, plan.parameters(), environment);
    return values == null ? null : Collections.unmodifiableList(values);
  }

  /** {@code boundText} has parameters in place of any literals. */
  public Planned make(
      String text,
      String boundText,
      List<@Nullable Object> literals,
      long[] tableIds,
      @Nullable List<Field> fields) {
    Planned made = new Planned(text, Recipe.of(boundText, bound), literals, plan, tableIds, fields);
    if (written != null) {
      made.standIn(Recipe.of(text, declared()), written.parameters());
    }
    return made;
  }

  /** Whether the client of a prepared statement knows it by the types and columns of such a one. */
  public boolean fits(Planned prepared, @Nullable List<Field> fields) {
    return prepared.hasLiterals() == lifted
        && (!lifted || prepared.recipe().declared().equals(bound))
        && prepared.hasTypes(plan.parameters(), fields);
  }
}
