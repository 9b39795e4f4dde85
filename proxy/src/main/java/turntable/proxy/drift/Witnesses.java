package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.engineapi.witness.Trial;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Makes small tables for a statement from its sources' types and from its own constants, so that
 * rows get through its filters.
 */
final class Witnesses {
  private static final int ORDINARY_ROUNDS = 2;
  private static final int EXTREME_ROUNDS = 6;

  /** By the number of scans, so that even a cross join stays small. */
  private static final List<Integer> ROWS_BY_SCANS = List.of(0, 48, 40, 14, 7, 5, 4);

  private static final int MAX_HINTS = 32;
  private static final long TIME = 1_730_611_800_000_000L;

  private record Hint(Object value, SqlType type) {}

  private record Session(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private final SplittableRandom random;
  private final Session session;
  private final List<Hint> hints = new ArrayList<>();

  /** The whole numbers that the statement compares something with. */
  private final List<Long> sought = new ArrayList<>();

  private final Map<SqlType, List<Object>> ordinary = new HashMap<>();
  private final Map<SqlType, List<Object>> extreme = new HashMap<>();

  private Witnesses(long seed, ZoneId zone) {
    random = new SplittableRandom(seed);
    session = new Session(zone, TIME, TIME);
  }

  /** {@code parameters} are a client's; with none, they are made up too. */
  static Trial of(
      BoundStatement statement,
      @Nullable List<@Nullable Object> parameters,
      ZoneId zone,
      long seed) {
    return new Witnesses(seed, zone).trial(statement, parameters);
  }

  private Trial trial(BoundStatement statement, @Nullable List<@Nullable Object> given) {
    List<SqlType> types = statement.parameters();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      // Rising numbers make a range that holds rows, whichever parameters are its ends.
      parameters.add(
          given != null
              ? given.get(i)
              : isInteger(types.get(i))
                  ? Long.valueOf(1 + 50L * (i % 50))
                  : pick(parse(types.get(i), EdgeValues.ordinary(types.get(i).kind()))));
      hint(parameters.getLast(), types.get(i));
    }
    PlanParts parts = PlanParts.of(Trial.queries(statement.program()));
    parts
        .expressions()
        .forEach(expr -> {
          if (expr instanceof Expr.Constant constant) {
            hint(constant.value(), constant.type());
          }
        });
    for (Expr expr : parts.expressions()) {
      if (expr instanceof Expr.Compare || expr instanceof Expr.InList) {
        Exprs.children(expr).forEach(operand -> seek(operand, parameters));
      }
    }
    int scans = (int) parts.nodes().stream().filter(node -> node instanceof Plan.Scan).count();
    int rows = scans < ROWS_BY_SCANS.size() ? ROWS_BY_SCANS.get(scans) : 2;
    List<Trial.Round> rounds = new ArrayList<>();
    for (int round = 0; round < (scans == 0 ? 1 : ORDINARY_ROUNDS + EXTREME_ROUNDS); round++) {
      boolean limits = round >= ORDINARY_ROUNDS;
      rounds.add(
          new Trial.Round(
              Values.encode(parameters),
              statement.sources().stream()
                  .map(source ->
                      Values.encodeRows(
                          rows(source, limits ? Math.min(rows, 2) : rows, limits).iterator(),
                          Integer.MAX_VALUE))
                  .toList()));
    }
    return new Trial(rounds, session.timeZone().getId(), TIME);
  }

  private void hint(@Nullable Object value, SqlType type) {
    if (value != null && hints.size() < MAX_HINTS) {
      hints.add(new Hint(value, type));
    }
  }

  private void seek(Expr operand, List<@Nullable Object> parameters) {
    Object value =
        operand instanceof Expr.Constant constant
            ? constant.value()
            : operand instanceof Expr.Parameter parameter
                ? parameters.get(parameter.index())
                : null;
    if (value instanceof Long number && isInteger(operand.type()) && sought.size() < MAX_HINTS) {
      sought.add(number);
    }
    if (operand instanceof Expr.Call cast && cast.arguments().size() == 1) {
      seek(cast.arguments().getFirst(), parameters);
    }
  }

  private static boolean isInteger(SqlType type) {
    return !type.array()
        && List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8).contains(type.kind());
  }

  private List<@Nullable Object[]> rows(Source source, int count, boolean limits) {
    Comparator<@Nullable Object[]> order = (_, _) -> 0;
    for (int field : source.key()) {
      TypeCodec codec = Types.codec(source.types().get(field));
      order =
          order.thenComparing((left, right) ->
              codec.compare(requireNonNull(left[field]), requireNonNull(right[field])));
    }
    Collection<@Nullable Object[]> rows =
        source.key().isEmpty() ? new ArrayList<>() : new TreeSet<>(order);
    for (int number = 0; number < count; number++) {
      @Nullable Object[] row = new Object[source.types().size()];
      for (int field = 0; field < row.length; field++) {
        SqlType type = source.types().get(field);
        row[field] =
            source.key().contains(field)
                ? key(type, number)
                : random.nextInt(6) == 0 ? null : value(type, limits && random.nextBoolean());
      }
      if (source.key().stream().allMatch(field -> row[field] != null)) {
        rows.add(row);
      }
    }
    return new ArrayList<>(rows);
  }

  /**
   * Keys take the statement's own numbers first, then runs just above them, and values that other
   * columns have, for joins.
   */
  private @Nullable Object key(SqlType type, int number) {

    if (!isInteger(type) || sought.isEmpty() || (number > 1 && number % 3 == 0)) {
      return value(type, false);
    }
    long start = sought.get(number % 2 == 0 ? 0 : random.nextInt(sought.size()));
    return pick(parse(type, List.of(String.valueOf(start + number / 2))));
  }

  private @Nullable Object value(SqlType type, boolean limit) {
    return pick(
        limit
            ? extreme.computeIfAbsent(type, _ -> parse(type, EdgeValues.extreme(type.kind())))
            : ordinary.computeIfAbsent(type, this::ordinaryValues));
  }

  /** Zero is left to the extreme rounds, where dividing by it does not hide the other rows. */
  private List<Object> ordinaryValues(SqlType type) {
    Stream<String> own =
        hints.stream()
            .filter(hint ->
                hint.type().kind() == type.kind()
                    || (isInteger(hint.type()) && isInteger(type))
                    || (hint.value() instanceof String && ordinaryIsText(type)))
            .map(hint -> Types.codec(hint.type()).toText(hint.value(), session))
            .filter(text -> !text.equals("0") && (text.length() < 5 || !isInteger(type)));
    return parse(type, Stream.concat(own, EdgeValues.ordinary(type.kind()).stream()).toList());
  }

  private static boolean ordinaryIsText(SqlType type) {
    return EdgeValues.ordinary(type.kind()).equals(EdgeValues.ordinary(TypeKind.TEXT));
  }

  /** Leaves out what the type's modifier does not allow. */
  private List<Object> parse(SqlType type, List<String> texts) {
    List<Object> values = new ArrayList<>();
    for (String text : texts) {
      try {
        Object value = Types.codec(type.element()).fromText(text, session);
        values.add(type.array() ? List.of(value) : value);
      } catch (SqlException _) {
        // Too long or too large for this column.
      }
    }
    return values;
  }

  private @Nullable Object pick(List<Object> values) {
    return values.isEmpty() ? null : values.get(random.nextInt(values.size()));
  }

  /** A round's inputs, for a person to replay. */
  static String describe(Trial trial, Trial.Round round, List<Source> sources) {
    Session session = new Session(ZoneId.of(trial.zone()), TIME, TIME);
    StringJoiner text = new StringJoiner("\n");
    for (int slot = 0; slot < sources.size(); slot++) {
      Source source = sources.get(slot);
      text.add("t" + slot + " (" + String.join(", ", source.names()) + ") VALUES");
      text.add(
          Values.decodeRows(round.slots().get(slot)).stream()
              .map(row -> "  (" + literals(Arrays.asList(row), source.types(), session) + ")")
              .collect(Collectors.joining(",\n")));
    }
    return text.toString();
  }

  static String literals(List<@Nullable Object> values, List<SqlType> types, ZoneId zone) {
    return literals(values, types, new Session(zone, TIME, TIME));
  }

  private static String literals(
      List<@Nullable Object> values, List<SqlType> types, Session session) {
    StringJoiner text = new StringJoiner(", ");
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      text.add(
          value == null
              ? "NULL"
              : "'" + Types.codec(types.get(i)).toText(value, session).replace("'", "''") + "'");
    }
    return text.toString();
  }
}
