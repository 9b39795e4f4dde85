package turntable.sql.function;

/** Gathers the families of functions. */
final class Library {
  private Library() {}

  static Registry build() {
    return new Registry();
  }

  static boolean isMissing(String name) {
    return !name.isEmpty();
  }
}
