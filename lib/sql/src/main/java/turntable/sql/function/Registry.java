package turntable.sql.function;

import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.Functions.Kind;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.function.Signature.Concrete;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** The overloads of each name. Families of functions fill it once; afterwards it is only read. */
final class Registry {
  /** A scalar function's meaning. */
  @FunctionalInterface
  interface Implementation {
    @Nullable Object apply(Arguments arguments);
  }

  /**
   * A meaning with a faster form for many values of its second argument, as {@link
   * ScalarFunction.LongBody} describes.
   */
  record Looping(Implementation single, Function<Arguments, @Nullable LongUnaryOperator> loop)
      implements Implementation {
    /** A function that is its faster form, for every value. */
    static Looping of(Function<Arguments, LongUnaryOperator> loop) {
      return new Looping(a -> loop.apply(a).applyAsLong(a.int8(1)), a -> loop.apply(a));
    }

    @Override
    public @Nullable Object apply(Arguments arguments) {
      return single.apply(arguments);
    }
  }

  /** A set-returning function's rows: bare values if it has one column, else arrays of values. */
  @FunctionalInterface
  interface Rows {
    Iterator<?> apply(Arguments arguments);
  }

  /** What is known of one overload besides its signature. */
  sealed interface Overload {}

  /** With {@code showsArguments}, the function also depends on whatever its arguments' texts do. */
  record Scalar(
      Volatility volatility,
      boolean strict,
      boolean showsArguments,
      Intrinsic intrinsic,
      Implementation implementation)
      implements Overload {
    ScalarFunction bind(String name, Concrete types) {
      Volatility effective = volatility;
      if (showsArguments) {
        for (SqlType type : types.parameters()) {
          effective = Casts.max(effective, Casts.outputVolatility(type));
        }
      }
      Body body = new Body(implementation, types.parameters());
      return new ScalarFunction(
          name,
          types.parameters(),
          types.result(),
          effective,
          strict,
          intrinsic,
          implementation instanceof InProxy ? new BodyInProxy(body) : body);
    }
  }

  record Aggregate(
      boolean orderedSet,
      AggregateFunction.Intrinsic intrinsic,
      Function<List<SqlType>, Accumulator> start)
      implements Overload {}

  /**
   * {@code laterColumns} are the types of those after the first, which has the signature's result
   * type.
   */
  record Table(List<String> names, List<SqlType> laterColumns, boolean strict, Rows rows)
      implements Overload {}

  /** One that a proxy runs for each row, even in a write, as it does a stored function. */
  interface InProxy extends Implementation {}

  private record BodyInProxy(Body body) implements ScalarFunction.ProxyBody {
    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return body.apply(arguments, environment);
    }
  }

  /** A record, so that two resolutions of one call are equal, as GROUP BY needs. */
  record Body(Implementation implementation, List<SqlType> types)
      implements ScalarFunction.LongBody {
    @Override
    public @Nullable LongUnaryOperator over(
        int varying, @Nullable Object[] arguments, Environment environment) {
      return varying == 1 && implementation instanceof Looping looping
          ? looping.loop.apply(new Arguments(arguments, types, environment))
          : null;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return implementation.apply(new Arguments(arguments, types, environment));
    }
  }

  private final Map<String, Map<Signature, Overload>> overloads = new HashMap<>();

  /** Adds an immutable function that gives NULL for any NULL argument. */
  void add(String signature, Implementation implementation) {
    add(signature, Volatility.IMMUTABLE, implementation);
  }

  void add(String signature, Volatility volatility, Implementation implementation) {
    put(signature, new Scalar(volatility, true, false, Intrinsic.NONE, implementation));
  }

  void add(String signature, Intrinsic intrinsic, Implementation implementation) {
    put(signature, new Scalar(Volatility.IMMUTABLE, true, false, intrinsic, implementation));
  }

  void zoned(String signature, Implementation implementation) {
    add(signature, Volatility.ZONED, implementation);
  }

  /** Adds an immutable function whose body sees NULL arguments. */
  void nullAware(String signature, Implementation implementation) {
    put(signature, new Scalar(Volatility.IMMUTABLE, false, false, Intrinsic.NONE, implementation));
  }

  /** Adds a function that turns its arguments into text, and whose body sees NULLs. */
  void showing(String signature, Implementation implementation) {
    put(signature, new Scalar(Volatility.IMMUTABLE, false, true, Intrinsic.NONE, implementation));
  }

  void aggregate(String signature, Function<List<SqlType>, Accumulator> start) {
    aggregate(signature, AggregateFunction.Intrinsic.NONE, start);
  }

  void aggregate(
      String signature,
      AggregateFunction.Intrinsic intrinsic,
      Function<List<SqlType>, Accumulator> start) {
    put(signature, new Aggregate(false, intrinsic, start));
  }

  /** Adds a set-returning function whose one column has the function's name. */
  void table(String signature, Rows rows) {
    put(
        signature,
        new Table(List.of(signature.substring(0, signature.indexOf('('))), List.of(), true, rows));
  }

  /**
   * Adds an overload. Names may be joined by " or ", and parameters after a semicolon are optional:
   * {@code lpad(text, int4; text): text} adds two overloads.
   */
  void put(String text, Overload overload) {
    Signature full = Signature.parse(text.replace(';', ',').replace("(, ", "("));
    int optional =
        text.contains(";")
            ? (int) text.chars().skip(text.indexOf(';')).filter(c -> c == ',').count() + 1
            : 0;
    int count = full.parameters().size();
    for (String name : full.name().split(" or ", -1)) {
      for (int taken = count - optional; taken <= count; taken++) {
        Signature signature =
            new Signature(
                name,
                full.parameters().subList(0, taken),
                full.variadic() && taken == count,
                full.result());
        if (overloads.computeIfAbsent(name, _ -> new LinkedHashMap<>()).put(signature, overload)
            != null) {
          throw new IllegalStateException("declared twice: " + text);
        }
      }
    }
  }

  Map<Signature, Overload> named(String name) {
    return overloads.getOrDefault(name, Map.of());
  }

  Set<String> names() {
    return Collections.unmodifiableSet(overloads.keySet());
  }

  static Kind kind(Overload overload) {
    return switch (overload) {
      case Scalar _ -> Kind.SCALAR;
      case Aggregate aggregate -> aggregate.orderedSet() ? Kind.ORDERED_SET : Kind.AGGREGATE;
      case Table _ -> Kind.TABLE;
    };
  }
}
