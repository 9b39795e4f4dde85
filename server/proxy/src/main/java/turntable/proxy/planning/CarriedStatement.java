package turntable.proxy.planning;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.bind.PreparedText;
import turntable.sql.parse.Parser;
import turntable.sql.type.SqlType;

/**
 * A prepared statement as it goes to another proxy. No plan goes along, so any build can run it.
 */
public sealed interface CarriedStatement {
  /** Anything but a query or a write. */
  record Text(String text, List<SqlType> parameters) implements CarriedStatement {}

  /** All that a {@link Planned} keeps between runs, with the types that its client relies on. */
  @SuppressWarnings("ArrayRecordComponent")
  record Bound(
      String text,
      Planned.Recipe recipe,
      byte[] literals,
      boolean query,
      long[] tableIds,
      List<SqlType> boundParameters,
      @Nullable List<Field> fields,
      Planned.@Nullable Written written,
      @Nullable Literals prepared,
      boolean described)
      implements CarriedStatement {}

  /** A {@link PreparedText}. */
  record Literals(String zone, Map<Integer, Literal> values) {
    static Literals of(PreparedText text) {
      Map<Integer, Literal> values = new HashMap<>();
      text.values()
          .forEach((position, kept) ->
              values.put(position, new Literal(Values.encode(List.of(kept.value())), kept.type())));
      return new Literals(text.zone().getId(), values);
    }

    PreparedText in(String text) {
      Map<Integer, PreparedText.Value> kept = new HashMap<>();
      values.forEach((position, literal) ->
          kept.put(
              position,
              new PreparedText.Value(
                  requireNonNull(Values.decode(literal.value()).getFirst()), literal.type())));
      return new PreparedText(text, ZoneId.of(zone), kept);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Literal(byte[] value, SqlType type) {}

  static CarriedStatement of(Prepared statement) {
    return statement instanceof Planned planned
        ? planned.carry()
        : new Text(statement.text(), statement.parameters());
  }

  default Prepared resume(Session session) {
    return switch (this) {
      case Bound bound -> new Planned(bound);
      case Text(String text, List<SqlType> parameters) -> {
        var script = Parser.parse(text, session.database().name());
        yield script.isEmpty()
            ? new Prepared.Empty(text, parameters)
            : new Prepared.Utility(text, script.getFirst().tree(), parameters);
      }
    };
  }
}
