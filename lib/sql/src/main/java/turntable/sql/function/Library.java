package turntable.sql.function;

import java.util.List;
import turntable.sql.NameList;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Gathers the families of functions. */
final class Library {
  /** PostgreSQL's other overloads of names that exist here. */
  private static final List<String> MISSING =
      List.of(
          "~~ or !~~ or like_escape or btrim or ltrim or rtrim(bytea, bytea): bytea",
          "overlay(bytea, bytea, int4; int4): bytea",
          "length(bytea, name): int4",
          "overlay(bit, bit, int4; int4): bit",
          "get_bit(bytea, int8): int4",
          "set_bit(bytea, int8, int4): bytea",
          "bit_count(bytea): int8",
          "bit_and or bit_or or bit_xor(bit): bit",
          "+ or -(timetz, interval): timetz",
          "+(interval, timetz): timetz",
          "+(date, timetz): timestamptz",
          "+(timetz, date): timestamptz",
          "timezone(text, timetz): timetz",
          "timezone(interval, timetz): timetz",
          "extract or date_part(text, timetz): numeric",
          "overlaps(timetz, timetz, timetz, timetz): bool",
          "+ or -(inet, int8): inet",
          "+(int8, inet): inet",
          "- or & or |(inet, inet): inet",
          "~(inet): inet",
          "@@(text, text): bool",
          "timestamp or timestamptz(date, time): timestamp",
          "timestamptz(date, timetz): timestamptz",
          "timestamp or timestamptz(timestamptz, int4): timestamp",
          "time or timetz(timetz, int4): time",
          "interval(interval, int4): interval",
          "numeric(numeric, int4): numeric",
          "varchar or bpchar(text, int4, bool): text",
          "pg_terminate_backend(int4, int8): bool");

  private Library() {}

  /** Whether only PostgreSQL has an overload for these arguments. */
  static boolean lacksOverload(String name, List<SqlType> arguments) {
    Registry missing = new Registry();
    MISSING.forEach(signature -> missing.add(signature, _ -> null));
    return !Overloads.choose(missing.named(name).keySet(), arguments, false).isEmpty();
  }

  static Registry build() {
    Registry registry = new Registry();
    IntegerFunctions.register(registry);
    FloatFunctions.register(registry);
    NumericFunctions.register(registry);
    TextFunctions.register(registry);
    LikePatterns.register(registry);
    BinaryFunctions.register(registry);
    DateTimeFunctions.register(registry);
    DateTimeFields.register(registry);
    ArrayFunctions.register(registry);
    GeneralFunctions.register(registry);
    Series.register(registry);
    Aggregates.register(registry);
    Statistics.register(registry);
    ListAggregates.register(registry);
    Quoting.register(registry);
    Sampling.register(registry);
    CatalogFunctions.register(registry);
    SessionFunction.register(registry);
    new RegexFunctions().register(registry);
    FormattingFunctions.register(registry);
    JsonFunctions.register(registry);
    JsonBuilders.register(registry);
    JsonEdits.register(registry);
    new JsonPathFunctions().register(registry);
    JsonRecordFunctions.register(registry);
    ElementEdits.register(registry);
    Hashes.register(registry);
    Variadics.register(registry);
    EnumFunctions.register(registry);
    InetFunctions.register(registry);
    BitFunctions.register(registry);
    EventFunctions.register(registry);
    CryptoFunctions.register(registry);
    UuidFunctions.register(registry);
    Trigrams.register(registry);
    return registry;
  }

  /**
   * Whether PostgreSQL has a function or operator of this name, which makes its absence here a gap
   * and not the client's mistake.
   */
  static boolean existsInPostgres(String name) {
    // A type's name may be called as a cast.
    return NameList.contains(Library.class, "postgres-functions.txt", name)
        || (Types.isBuiltIn(name) && !Types.exists(name));
  }
}
