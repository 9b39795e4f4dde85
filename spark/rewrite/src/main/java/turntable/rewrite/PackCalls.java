package turntable.rewrite;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.function.TableFunction;
import turntable.sql.pack.Signature;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Prints calls of the pack, after checking that the pack can find the function again. */
record PackCalls(Context context) {
  Sql scalar(ScalarFunction function, List<Sql> arguments) {
    if (function.volatility() == Volatility.SESSION) {
      throw blocker(function.name());
    }
    context.use(Rule.PACK_FUNCTION);
    // No volatile function reads the zone, and with one the kernel would not know nextval.
    ZoneId zone =
        function.volatility() == Volatility.IMMUTABLE
                || function.volatility() == Volatility.VOLATILE
            ? ZoneOffset.UTC
            : context.zone();
    Signature signature =
        new Signature(function.name(), function.parameters(), function.result(), zone);
    String name = function.volatility() == Volatility.VOLATILE ? "pg_volatile" : "pg_call";
    return Sql.call(
        name,
        prepend(quote(signature, function.equals(signature.scalar())), arguments),
        SparkType.computed(function.result()));
  }

  Sql signature(AggregateFunction function) {
    Signature signature = zonedIfNeeded(function.name(), function.parameters(), function.result());
    return quote(signature, function.equals(signature.aggregate()));
  }

  Sql signature(TableFunction function) {
    Signature signature =
        zonedIfNeeded(function.name(), function.parameters(), SqlType.of(TypeKind.RECORD));
    return quote(signature, function.equals(signature.table()));
  }

  private Signature zonedIfNeeded(String name, List<SqlType> parameters, SqlType result) {
    boolean zoned = Volatility.ofOperands(parameters) == Volatility.ZONED;
    return new Signature(name, parameters, result, zoned ? context.zone() : ZoneOffset.UTC);
  }

  private Sql quote(Signature signature, boolean found) {
    if (!found) {
      throw blocker(signature.text());
    }
    return new Literals(context).string(signature.text());
  }

  /** A literal whose text needs no escapes. */
  static Sql word(String text) {
    return Sql.atom("'" + text + "'", Simple.STRING);
  }

  static List<Sql> prepend(Sql first, List<Sql> rest) {
    List<Sql> all = new ArrayList<>(rest.size() + 1);
    all.add(first);
    all.addAll(rest);
    return all;
  }

  private static SqlException blocker(String function) {
    return SqlException.unsupported("the function " + function + " on engine B");
  }
}
