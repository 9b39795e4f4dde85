package turntable.sql.bind;

import org.jspecify.annotations.Nullable;

/**
 * A text's collation, and how strongly it holds when the text meets another.
 *
 * @param name null for the default, and where there is no collation
 */
record Derivation(Strength strength, @Nullable String name) {
  /** From the weakest up. */
  enum Strength {
    /** A subquery's column that was made of texts in conflict. */
    NONE,
    DEFAULT,
    IMPLICIT,
    CONFLICT,
    EXPLICIT
  }

  static final Derivation NONE = new Derivation(Strength.NONE, null);
  static final Derivation DEFAULT = new Derivation(Strength.DEFAULT, null);
  static final Derivation CONFLICT = new Derivation(Strength.CONFLICT, null);

  /** That of a column or a domain. */
  static Derivation implicit(@Nullable String name) {
    return name == null || name.equals("default")
        ? DEFAULT
        : new Derivation(Strength.IMPLICIT, name);
  }

  /** That of a COLLATE clause. */
  static Derivation explicit(String name) {
    return new Derivation(Strength.EXPLICIT, implicit(name).name);
  }

  boolean isKnown() {
    return strength != Strength.NONE && strength != Strength.CONFLICT;
  }

  Derivation meet(Derivation other) {
    if (strength == Strength.IMPLICIT && other.strength == strength && !equals(other)) {
      return CONFLICT;
    }
    return strength.compareTo(other.strength) >= 0 ? this : other;
  }

  /** What is left of it outside the query that computed the text. */
  Derivation outside() {
    return isKnown() ? implicit(name) : NONE;
  }
}
