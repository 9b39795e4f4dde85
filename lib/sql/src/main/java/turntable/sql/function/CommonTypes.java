package turntable.sql.function;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The type that the branches of a CASE, a UNION and the like are converted to. */
final class CommonTypes {
  private CommonTypes() {}

  /** Null if the types have none. */
  static @Nullable SqlType find(List<SqlType> types) {
    SqlType chosen = choose(types);
    if (!types.isEmpty()
        && types.stream().allMatch(type -> type.isDomain() && type.equals(types.getFirst()))) {
      return types.getFirst();
    }
    return types.stream()
            .allMatch(type -> fitsCategory(type, chosen) && Casts.isImplicit(type, chosen))
        ? chosen
        : null;
  }

  static SqlType require(List<SqlType> types, String construct) {
    SqlType chosen = choose(types);
    for (SqlType type : types) {
      if (!fitsCategory(type, chosen)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            construct + " types " + name(chosen) + " and " + name(type) + " cannot be matched");
      }
      if (!Casts.isImplicit(type, chosen) || isAnotherRow(type, chosen)) {
        throw new SqlException(
            SqlState.CANNOT_COERCE,
            construct + " could not convert type " + name(type) + " to " + name(chosen));
      }
    }
    List<SqlType> known =
        types.stream().filter(type -> !type.equals(SqlType.UNKNOWN)).distinct().toList();
    if (known.size() == 1 && known.getFirst().isVector()) {
      return known.getFirst();
    }
    return types.stream().distinct().count() == 1 && types.getFirst().kind() == chosen.kind()
        ? types.getFirst()
        : chosen;
  }

  private static SqlType choose(List<SqlType> types) {
    SqlType chosen = SqlType.UNKNOWN;
    for (SqlType type : types) {
      if (chosen.kind() == TypeKind.UNKNOWN
          || (type.kind() != TypeKind.UNKNOWN
              && fitsCategory(type, chosen)
              && !Types.isPreferred(chosen)
              && Casts.isImplicit(chosen, type)
              && !Casts.isImplicit(type, chosen))) {
        chosen = type.unmodified();
      }
    }
    return chosen.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : chosen;
  }

  private static boolean isAnotherRow(SqlType type, SqlType chosen) {
    return type.named() instanceof NamedType.Row row
        && chosen.named() != null
        && !row.equals(chosen.named());
  }

  private static boolean fitsCategory(SqlType type, SqlType chosen) {
    return type.kind() == TypeKind.UNKNOWN || Types.category(type) == Types.category(chosen);
  }

  /**
   * The type at which PostgreSQL's comparison operators meet, or null if there is no such operator.
   */
  static @Nullable SqlType forComparison(SqlType left, SqlType right) {
    if (Stream.of(left, right).anyMatch(SqlType::isVector)
        && (left.equals(right) || left.equals(SqlType.UNKNOWN) || right.equals(SqlType.UNKNOWN))) {
      return left.isVector() ? left : right;
    }
    SqlType common = meet(left.unmodified().plain(), right.unmodified().plain());
    if (common == null || common.kind() == TypeKind.JSON || common.kind() == TypeKind.VOID) {
      return null;
    }
    if (common.array()) {
      // An untyped operand takes the domain of the other's elements too.
      return left.equals(SqlType.UNKNOWN) && isOfDomain(right)
          ? right.unmodified()
          : right.equals(SqlType.UNKNOWN) && isOfDomain(left) ? left.unmodified() : common;
    }
    return Casts.isObjectId(common.kind())
        ? SqlType.OID
        : common.kind() == TypeKind.VARCHAR || common.kind() == TypeKind.UNKNOWN
            ? SqlType.TEXT
            : common;
  }

  private static boolean isOfDomain(SqlType array) {
    return array.unmodified().named() instanceof NamedType.Domain;
  }

  private static @Nullable SqlType meet(SqlType left, SqlType right) {
    if (left.equals(right) || right.kind() == TypeKind.UNKNOWN) {
      return left;
    }
    if (left.kind() == TypeKind.UNKNOWN) {
      return right;
    }
    if (left.array() || right.array() || left.kind() == right.kind()) {
      return null;
    }
    Set<TypeKind> kinds = Set.of(left.kind(), right.kind());
    if (kinds.equals(Set.of(TypeKind.VARCHAR, TypeKind.BPCHAR))) {
      return SqlType.of(TypeKind.BPCHAR);
    }
    SqlType widest = kinds.contains(TypeKind.FLOAT4) ? SqlType.FLOAT8 : SqlType.TEXT;
    return Stream.of(widest, left, right, SqlType.OID)
        .filter(type -> Casts.isImplicit(left, type) && Casts.isImplicit(right, type))
        .findFirst()
        .orElse(null);
  }

  static String name(SqlType type) {
    return Types.displayName(type.ownUnmodified());
  }
}
