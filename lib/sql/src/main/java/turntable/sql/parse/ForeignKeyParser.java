package turntable.sql.parse;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.KeyRules.Timing;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange.ForeignKeyConstraint;

/** REFERENCES and all that may follow it. */
final class ForeignKeyParser {
  private ForeignKeyParser() {}

  static ForeignKeyConstraint references(Tokens in, @Nullable String name, List<String> columns) {
    in.expect("references");
    QualifiedName parent = in.qualifiedName();
    List<String> parentColumns = in.columnNames();
    if (in.at("match", "partial")) {
      throw in.unsupported("MATCH PARTIAL");
    }
    boolean full = in.accept("match") && in.expectAny("full", "simple").equals("full");
    Action onUpdate = onUpdate(in);
    Action onDelete = in.accept("on", "delete") ? action(in) : null;
    List<String> cleared =
        onDelete == Action.SET_NULL || onDelete == Action.SET_DEFAULT
            ? in.columnNames()
            : List.of();
    if (onUpdate == null) {
      onUpdate = onUpdate(in);
    }
    boolean notValid = in.accept("not", "valid");
    KeyRules rules =
        new KeyRules(
            full,
            Objects.requireNonNullElse(onUpdate, Action.NO_ACTION),
            Objects.requireNonNullElse(onDelete, Action.NO_ACTION),
            timing(in));
    return new ForeignKeyConstraint(
        name,
        columns,
        parent,
        parentColumns,
        rules,
        cleared,
        notValid || in.accept("not", "valid"));
  }

  private static @Nullable Action onUpdate(Tokens in) {
    Action action = in.accept("on", "update") ? action(in) : null;
    if (action != null && in.at("(")) {
      throw in.unsupported("a column list for ON UPDATE " + action.sql());
    }
    return action;
  }

  private static Action action(Tokens in) {
    return switch (in.expectAny("no", "restrict", "cascade", "set")) {
      case "restrict" -> Action.RESTRICT;
      case "cascade" -> Action.CASCADE;
      case "set" ->
          in.expectAny("null", "default").equals("null") ? Action.SET_NULL : Action.SET_DEFAULT;
      default -> {
        in.expect("action");
        yield Action.NO_ACTION;
      }
    };
  }

  static Timing timing(Tokens in) {
    int position = in.position();
    Boolean deferrable = deferrable(in);
    boolean deferred =
        in.accept("initially") && in.expectAny("deferred", "immediate").equals("deferred");
    if (deferrable == null) {
      deferrable = deferrable(in);
    }
    if (deferred && Boolean.FALSE.equals(deferrable)) {
      throw Tokens.syntaxError(
          "constraint declared INITIALLY DEFERRED must be DEFERRABLE", position);
    }
    return deferred
        ? Timing.INITIALLY_DEFERRED
        : Boolean.TRUE.equals(deferrable) ? Timing.INITIALLY_IMMEDIATE : Timing.NOT_DEFERRABLE;
  }

  private static @Nullable Boolean deferrable(Tokens in) {
    return in.accept("deferrable")
        ? Boolean.TRUE
        : in.accept("not", "deferrable") ? Boolean.FALSE : null;
  }
}
