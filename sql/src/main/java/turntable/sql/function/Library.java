package turntable.sql.function;

/** Gathers the families of functions. */
final class Library {
  private Library() {}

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
    CatalogFunctions.register(registry);
    SessionFunction.register(registry);
    return registry;
  }

  static boolean isMissing(String name) {
    return !name.isEmpty();
  }
}
