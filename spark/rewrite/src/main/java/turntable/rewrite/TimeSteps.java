package turntable.rewrite;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.Signature;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Zones;

/**
 * Time zones, truncation and fields in Spark's own syntax. Spark knows no infinities, so a chain of
 * such steps is printed under one test that sends them around it.
 */
record TimeSteps(ExprPrinter exprs) {
  /** A step repeats its operand up to four times, so longer chains start with the pack. */
  private static final int MAX_STEPS = 4;

  private static final int MAX_NODES = 64;

  /** The dates and timestamps that stand for the infinities. */
  private static final List<String> DATE_ENDS =
      List.of("date_from_unix_date(2147483647)", "date_from_unix_date(-2147483648)");

  private static final List<String> TIMESTAMP_ENDS =
      List.of("timestamp_micros(9223372036854775807L)", "timestamp_micros(-9223372036854775808L)");

  private static final Set<String> DAY_UNITS = Set.of("year", "quarter", "month", "week", "day");
  private static final Set<String> LONG_UNITS = Set.of("year", "quarter", "month");
  private static final Set<String> CLOCK_UNITS = Set.of("hour", "minute", "second");
  private static final Map<String, String> FIELDS =
      Map.of(
          "quarter",
          "quarter(%s)",
          "month",
          "month(%s)",
          "week",
          "weekofyear(%s)",
          "day",
          "day(%s)",
          "doy",
          "dayofyear(%s)",
          "dow",
          "dayofweek(%s) - 1",
          "isodow",
          "weekday(%s) + 1",
          "hour",
          "hour(%s)",
          "minute",
          "minute(%s)");
  private static final Set<String> OTHER_CLOCK_FIELDS =
      Set.of("year", "isoyear", "decade", "century", "millennium");

  /** Turns the operand, as a TIMESTAMP, into the result, as a TIMESTAMP. */
  private record Step(Expr operand, UnaryOperator<String> change) {}

  /** A TIMESTAMP computed from {@code source}, which is valid while the source is finite. */
  private record Chain(Sql source, String value) {
    String ifFinite(String then, String otherwise) {
      String test =
          source.type() == Simple.DATE
              ? "abs(CAST(unix_date(%s) AS BIGINT)) < 2147483647"
              : "abs(unix_seconds(%s)) < 9223372036854L";
      return "IF("
          + test.formatted(
              source.type() == Simple.DATE ? source.text() : source.cast(Simple.TIMESTAMP).text())
          + ", "
          + then
          + ", "
          + otherwise
          + ")";
    }
  }

  /** Returns null if the call is of another kind, or has no exact form. */
  @Nullable Sql print(Expr.Call call) {
    if (call.arguments().stream().noneMatch(argument -> isTime(argument.type()))
        || !isShort(call)) {
      return null;
    }
    if (call.function().name().equals("extract") || call.function().name().equals("date_part")) {
      return field(call);
    }
    Step step = step(call);
    return step == null ? null : finish(chain(step), SparkType.computed(call.type()));
  }

  private Chain chain(Step step) {
    Step inner =
        step.operand() instanceof Expr.Call call && call.type().kind() != TypeKind.DATE
            ? step(call)
            : null;
    Chain operand;
    if (inner != null) {
      operand = chain(inner);
    } else {
      Sql source = exprs.print(step.operand());
      operand = new Chain(source, source.cast(Simple.TIMESTAMP).text());
    }
    return new Chain(operand.source(), step.change().apply(operand.value()));
  }

  private static Sql finish(Chain chain, SparkType type) {
    Sql source = chain.source();
    Sql value = Sql.atom(chain.value(), Simple.TIMESTAMP);
    boolean fromDate = source.type() == Simple.DATE;
    boolean toDate = type == Simple.DATE;
    if (!fromDate && !toDate) {
      String unchanged = source.cast(Simple.TIMESTAMP).text();
      return unchanged.equals(chain.value())
          ? source.cast(type)
          : Sql.atom(chain.ifFinite(chain.value(), unchanged), Simple.TIMESTAMP).cast(type);
    }
    List<String> from = fromDate ? DATE_ENDS : TIMESTAMP_ENDS;
    List<String> to = toDate ? DATE_ENDS : TIMESTAMP_ENDS;
    SparkType branches = toDate ? Simple.DATE : Simple.TIMESTAMP;
    String text =
        "CASE %s WHEN %s THEN %s WHEN %s THEN %s ELSE %s END"
            .formatted(
                (fromDate ? source : source.cast(Simple.TIMESTAMP)).text(),
                from.get(0),
                to.get(0),
                from.get(1),
                to.get(1),
                value.cast(branches).text());
    return Sql.atom(text, branches).cast(type);
  }

  private @Nullable Step step(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (!isTime(call.type()) || call.type().hasModifier() || arguments.isEmpty()) {
      return null;
    }
    return switch (call.function().name()) {
      case "cast" ->
          isTime(arguments.getFirst().type())
              ? cast(arguments.getFirst(), call.type().kind())
              : null;
      case "timezone" -> {
        Zone zone = zoneNamed(arguments.getFirst());
        yield zone == null
            ? null
            : new Step(
                arguments.get(1),
                zone.checked(isInstant(arguments.get(1)) ? zone::toClock : zone::toInstant));
      }
      case "date_trunc" ->
          truncate(
              word(arguments.getFirst()),
              arguments.get(1),
              arguments.size() == 3 ? zoneNamed(arguments.get(2)) : zoneOf(arguments.get(1)));
      case "+" ->
          isInstant(arguments.getFirst())
                  && arguments.get(1) instanceof Expr.Constant(Interval span, _)
              ? advance(arguments.getFirst(), span)
              : null;
      default -> null;
    };
  }

  private Step cast(Expr operand, TypeKind to) {
    if (isInstant(operand) == (to == TypeKind.TIMESTAMPTZ)) {
      return new Step(operand, UnaryOperator.identity());
    }
    Zone zone = zone(exprs.context().zone());
    UnaryOperator<String> change =
        isInstant(operand)
            ? zone::toClock
            : operand.type().kind() == TypeKind.DATE ? zone::midnightToInstant : zone::toInstant;
    return new Step(operand, to == TypeKind.DATE ? change : zone.checked(change));
  }

  private static @Nullable Step truncate(String unit, Expr operand, @Nullable Zone zone) {
    if (zone == null || !(DAY_UNITS.contains(unit) || CLOCK_UNITS.contains(unit))) {
      return null;
    }
    return new Step(
        operand,
        value -> {
          String clock = zone.toClock(value);
          String truncated = "date_trunc('" + unit + "', " + clock + ")";
          if (DAY_UNITS.contains(unit) || zone.isUtc()) {
            String start = zone.midnightToInstant(truncated);
            return zone.isUtc() && !LONG_UNITS.contains(unit) ? start : zone.inRange(start);
          }
          // Within a day PostgreSQL keeps the operand's own offset, even in a repeated hour.
          return zone.inRange(
              "timestampadd(MICROSECOND, unix_micros(%s) - unix_micros(%s), %s)"
                  .formatted(truncated, clock, value));
        });
  }

  /** Going backward is left to the pack, because Spark would not fail on passing 4714 BC. */
  private @Nullable Step advance(Expr instant, Interval span) {
    if (span.months() < 0 || span.days() < 0 || span.micros() < 0) {
      return null;
    }
    Zone zone = zone(exprs.context().zone());
    return new Step(
        instant,
        start -> {
          String value =
              span.months() == 0
                  ? start
                  : zone.toInstant(add("MONTH", span.months(), zone.toClock(start)));
          value =
              span.days() == 0
                  ? value
                  : zone.toInstant(add("DAY", span.days(), zone.toClock(value)));
          return span.micros() == 0 ? value : add("MICROSECOND", span.micros(), value);
        });
  }

  private static String add(String unit, long amount, String value) {
    return "timestampadd(" + unit + ", " + amount + ", " + value + ")";
  }

  private @Nullable Sql field(Expr.Call call) {
    String field = word(call.arguments().getFirst());
    Expr operand = call.arguments().get(1);
    Step clock = new Step(operand, zoneOf(operand)::toClock);
    String function = FIELDS.get(field);
    // Unlike extract, date_part takes a date for a timestamp, and fails beyond their range.
    if (function != null
        && !(operand.type().kind() == TypeKind.DATE
            && (CLOCK_UNITS.contains(field) || call.function().name().equals("date_part")))) {
      exprs.context().use(Rule.DATE_FIELD);
      Chain chain = chain(clock);
      boolean bareDate = operand.type().kind() == TypeKind.DATE;
      Sql value =
          Sql.atom(
              chain.ifFinite(
                  function.formatted(bareDate ? chain.source().text() : chain.value()), "NULL"),
              Simple.INT);
      return call.type().kind() == TypeKind.NUMERIC
          ? Numbers.toDecimal(value)
          : value.cast(Simple.DOUBLE);
    }
    if (!isInstant(operand) || !OTHER_CLOCK_FIELDS.contains(field)) {
      return null;
    }
    // These fields are infinite for the infinities, so the pack takes them from the local time.
    Signature local =
        new Signature(
            call.function().name(),
            List.of(SqlType.TEXT, SqlType.TIMESTAMP),
            call.type(),
            ZoneOffset.UTC);
    return new PackCalls(exprs.context())
        .scalar(
            local.scalar(),
            List.of(PackCalls.word(field), finish(chain(clock), Simple.TIMESTAMP_NTZ)));
  }

  private Zone zone(ZoneId id) {
    return new Zone(exprs.context(), id.normalized());
  }

  private Zone zoneOf(Expr operand) {
    return zone(isInstant(operand) ? exprs.context().zone() : ZoneOffset.UTC);
  }

  private @Nullable Zone zoneNamed(Expr name) {
    try {
      return name instanceof Expr.Constant(String text, _)
              && !Zones.isAbbreviation(Zones.parse(text))
          ? zone(Zones.parse(text))
          : null;
    } catch (SqlException _) {
      // The pack reports the bad name if a row gets there.
      return null;
    }
  }

  private static String word(Expr expr) {
    return expr instanceof Expr.Constant(String text, _) ? text.toLowerCase(Locale.ROOT) : "";
  }

  private static boolean isInstant(Expr expr) {
    return expr.type().kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isTime(SqlType type) {
    return !type.array()
        && (type.kind() == TypeKind.DATE
            || type.kind() == TypeKind.TIMESTAMP
            || type.kind() == TypeKind.TIMESTAMPTZ);
  }

  private static boolean isShort(Expr.Call call) {
    Deque<Expr> pending = new ArrayDeque<>(List.of(call));
    int steps = 0;
    for (int nodes = 0; !pending.isEmpty(); nodes++) {
      Expr node = pending.remove();
      if (node instanceof Expr.Call step
          && step.arguments().stream().anyMatch(argument -> isTime(argument.type()))) {
        steps += step.function().name().equals("+") ? 2 : 1;
      }
      if (nodes == MAX_NODES || steps > MAX_STEPS || !ExprPrinter.isPlain(node)) {
        return false;
      }
      pending.addAll(Exprs.children(node));
    }
    return true;
  }
}
