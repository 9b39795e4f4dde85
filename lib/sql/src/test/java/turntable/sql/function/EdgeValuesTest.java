package turntable.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.sql.SqlException;
import turntable.sql.function.Registry.Overload;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * Whatever a function is given, it answers with a value of its result type or with an error meant
 * for the client.
 */
class EdgeValuesTest {
  private static final int CALLS_FOR_EACH_OVERLOAD = 150;
  private static final Environment ENVIRONMENT = new Clock(ZoneId.of("America/New_York"), 0, 0);

  private record Clock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {
    @Override
    public void sleep(Duration duration) {}
  }

  /** Each type's samples are those of these texts that it accepts. */
  private static final List<String> TEXTS =
      List.of(
          "",
          "0",
          "1",
          "-1",
          "2",
          "0.5",
          "-32768",
          "2147483647",
          "-2147483648",
          "9223372036854775807",
          "-9223372036854775808",
          "1e300",
          "1e-300",
          "NaN",
          "infinity",
          "-infinity",
          "t",
          "4714-11-24 BC",
          "294246-12-30 23:59:59",
          "5874897-12-31",
          "2024-03-10 02:30",
          "24:00",
          "178000000 years",
          "-2147483648 days",
          "2562047788 hours",
          "day",
          "epoch",
          "UTC",
          "hex",
          "g",
          "\\",
          "%s %",
          "é😀",
          "(a*)|\\1",
          "YYYY-MM-DD HH FF3 J CC",
          "IYYY IDDD W RMth",
          "FM9G990D00S",
          "9.9EEEE",
          "V99th",
          "{}",
          "{1,NULL}",
          "{{1,2},{3,4}}",
          "{-1,0.5}",
          "[]",
          "[1, {\"a\": null}]",
          "{\"1\": [2]}",
          "\"x\"",
          "00000000-0000-0000-0000-000000000001");

  private final Random random = new Random(1);
  private final Map<SqlType, List<Object>> samples = new HashMap<>();
  private final Map<String, String> faults = new TreeMap<>();

  @Test
  void functionsFailOnlyWithSqlErrors() {
    Registry registry = Library.build();
    for (String name : new TreeSet<>(registry.names())) {
      registry.named(name).forEach((signature, overload) -> exercise(signature, overload));
    }
    assertThat(faults).isEmpty();
  }

  @Test
  void castsFailOnlyWithSqlErrors() {
    for (SqlType from : Types.all()) {
      for (SqlType to : Types.all()) {
        ScalarFunction cast = Casts.find(from, to, Casts.Context.EXPLICIT);
        for (Object value : cast == null ? List.of() : samples(from)) {
          attempt(
              from + " to " + to,
              List.of(value),
              to,
              () -> cast.body().apply(new Object[] {value}, ENVIRONMENT));
        }
      }
    }
    assertThat(faults).isEmpty();
  }

  @Test
  void valuesSurviveTheirTextAndBinaryForms() {
    for (SqlType type : Types.all()) {
      TypeCodec codec = Types.codec(type);
      for (Object value :
          Casts.outputVolatility(type) == ScalarFunction.Volatility.SESSION
              ? List.of()
              : samples(type)) {
        String text = codec.toText(value, ENVIRONMENT);
        for (Object copy :
            List.of(codec.fromText(text, ENVIRONMENT), codec.fromBinary(codec.toBinary(value)))) {
          assertThat(codec.toText(copy, ENVIRONMENT)).as("%s", type).isEqualTo(text);
          assertThat(codec.compare(copy, value)).isZero();
          assertThat(codec.hash(copy)).isEqualTo(codec.hash(value));
        }
      }
    }
  }

  @Test
  void damagedInputIsRefusedOrRead() {
    for (SqlType type : Types.all()) {
      TypeCodec codec = Types.codec(type);
      for (int i = 0; i < 300; i++) {
        String first = pick(TEXTS);
        String text =
            first.substring(0, random.nextInt(first.length() + 1))
                + pick(List.of("", " ", "-", ":", ".", "+", "T"))
                + pick(TEXTS);
        attempt("text of " + type, List.of(text), type, () -> codec.fromText(text, ENVIRONMENT));
      }
      for (Object value : samples(type)) {
        byte[] whole = codec.toBinary(value);
        byte[] bytes = Arrays.copyOf(whole, Math.max(1, whole.length + random.nextInt(3) - 1));
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        attempt(
            "bytes of " + type,
            List.of(HexFormat.of().formatHex(bytes)),
            type,
            () -> codec.fromBinary(bytes));
      }
    }
    assertThat(faults).isEmpty();
  }

  private static final SqlType ONE_LABEL =
      new NamedType.Enumeration(1, "s", "e", List.of(new NamedType.Label(1, "0", 1, 1))).type();

  private void exercise(Signature signature, Overload overload) {
    Signature.Concrete types =
        signature.instantiate(
            signature.parameters().stream()
                .map(slot ->
                    Signature.concrete(
                        slot,
                        slot == Signature.Polymorphic.ANYENUM ? ONE_LABEL : SqlType.INT4,
                        SqlType.INT4))
                .toList());
    if (types.parameters().stream().anyMatch(type -> samples(type).isEmpty())) {
      return;
    }
    for (int call = 0; call < CALLS_FOR_EACH_OVERLOAD; call++) {
      Object[] values =
          types.parameters().stream()
              .map(type -> random.nextInt(12) == 0 ? null : pick(samples(type)))
              .toArray();
      Arguments arguments = new Arguments(values, types.parameters(), ENVIRONMENT);
      attempt(
          signature.name() + types.parameters().stream().map(Types::catalogName).toList(),
          Arrays.asList(values),
          types.result(),
          () -> call(overload, arguments));
    }
  }

  private static Object call(Overload overload, Arguments arguments) {
    return switch (overload) {
      case Registry.Scalar scalar ->
          scalar.strict() && arguments.anyNull() ? null : scalar.implementation().apply(arguments);
      case Registry.Table table -> {
        Iterator<?> rows =
            table.strict() && arguments.anyNull()
                ? Collections.emptyIterator()
                : table.rows().apply(arguments);
        Object first = rows.hasNext() ? rows.next() : null;
        yield first instanceof Object[] columns ? columns[0] : first;
      }
      case Registry.Aggregate aggregate -> {
        AggregateFunction.Accumulator accumulator = aggregate.start().apply(arguments.types());
        accumulator.add(arguments.values(), ENVIRONMENT);
        accumulator.add(arguments.values(), ENVIRONMENT);
        yield accumulator.result(ENVIRONMENT);
      }
    };
  }

  private void attempt(
      String what, List<Object> input, SqlType resultType, Supplier<Object> action) {
    try {
      Object result = action.get();
      if (result != null) {
        Types.codec(resultType).toText(result, ENVIRONMENT);
      }
    } catch (RuntimeException e) {
      if (!(e instanceof SqlException)) {
        faults.putIfAbsent(what, input + ": " + e + "\n");
      }
    }
  }

  private List<Object> samples(SqlType type) {
    return samples.computeIfAbsent(
        type,
        _ ->
            TEXTS.stream()
                .flatMap(text -> {
                  try {
                    return Stream.of(Types.codec(type).fromText(text, ENVIRONMENT));
                  } catch (SqlException e) {
                    return Stream.empty();
                  }
                })
                .toList());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
