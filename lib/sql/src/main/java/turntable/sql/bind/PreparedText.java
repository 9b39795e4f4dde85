package turntable.sql.bind;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.TokenEdits;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * A statement whose times and enum labels keep the values that they had when it was prepared,
 * though it is bound again.
 */
public final class PreparedText {
  public record Value(Object value, SqlType type) {}

  private final String text;
  private final Map<Integer, Value> values = new HashMap<>();

  /** The session's, so that a time keeps its day and hour if its column loses the zone. */
  private final ZoneId zone;

  private PreparedText(String text, ZoneId zone) {
    this.text = text;
    this.zone = zone;
  }

  /** Makes it again from its parts. */
  public PreparedText(String text, ZoneId zone, Map<Integer, Value> values) {
    this(text, zone);
    this.values.putAll(values);
  }

  public ZoneId zone() {
    return zone;
  }

  /** By the literals' positions. */
  public Map<Integer, Value> values() {
    return Map.copyOf(values);
  }

  /**
   * Null if no literal could ever be read otherwise. A cursor also keeps what its {@code names}
   * mean.
   */
  public static @Nullable PreparedText of(
      String text,
      List<SqlType> declared,
      Namespace namespace,
      Environment session,
      boolean names) {
    Statement.Plannable tree = (Statement.Plannable) Parser.parseStatement(text);
    Runnable binding =
        WriteSteps.areNeeded(tree, namespace, declared)
            ? () -> WriteSteps.bind(tree, namespace, declared)
            : () -> Binder.bindAsWritten(tree, namespace, declared);
    PreparedText prepared = new PreparedText(text, session.timeZone());
    Literals.of(tree, binding)
        .forEach((literal, types) -> {
          SqlType type = types.getFirst();
          if (literal.kind() == Expression.LiteralKind.STRING
              && (mayChange(literal.text(), type) || (names && isName(type)))) {
            prepared.values.put(
                literal.position(),
                new Value(Types.codec(type).fromText(literal.text(), session), type));
          }
        });
    return prepared.values.isEmpty() ? null : prepared;
  }

  /** Whether a later reading gives each time and label the same type as this one does. */
  public boolean hasTypesOf(@Nullable PreparedText later) {
    return values.entrySet().stream()
        .allMatch(kept -> {
          SqlType type = kept.getValue().type();
          Value other = later == null ? null : later.values.get(kept.getKey());
          return isName(type) || (other != null && Types.oid(other.type()) == Types.oid(type));
        });
  }

  private static boolean isName(SqlType type) {
    return !type.array() && SessionValues.NAMES.contains(type.kind());
  }

  private static boolean mayChange(String literal, SqlType type) {
    Volatility volatility = Casts.literalVolatility(literal, type);
    return type.kind() == TypeKind.ENUM
        || ((volatility == Volatility.ZONED || volatility == Volatility.STABLE)
            && RowExpression.readsSession(session -> Types.codec(type).fromText(literal, session)));
  }

  /** {@code current} gives an enum as it is now. */
  public String text(UnaryOperator<SqlType> current) {
    Environment shown = new FixedZone(FixedZone.UTC, zone);
    Map<Integer, String> edits = new HashMap<>();
    values.forEach((position, kept) -> {
      try {
        edits.put(
            position,
            Identifiers.literal(
                isName(kept.type())
                    ? kept.value().toString()
                    : Types.codec(current.apply(kept.type())).toText(kept.value(), shown)));
      } catch (SqlException _) {
        // The label has gone, so it is read as it was written.
      }
    });
    return TokenEdits.replace(text, edits);
  }
}
