package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A row of pg_type.
 *
 * @param definer null for a built-in type
 */
record TypeInfo(SqlType type, @Nullable RelationInfo definer) {
  static Stream<TypeInfo> in(Seek seek) {
    return Stream.concat(
        Types.all().stream().map(type -> new TypeInfo(type, null)),
        seek.withoutArrayPrefix().relations().flatMap(TypeInfo::definedBy));
  }

  /** A type and its array, or none. */
  static Stream<TypeInfo> definedBy(RelationInfo definer) {
    if (TypeCatalogs.rowType(definer) == 0) {
      return Stream.empty();
    }
    SqlType type = definer.asRelation().rowType();
    return Stream.of(new TypeInfo(type, definer), new TypeInfo(type.asArray(), definer));
  }

  /** Among the types of schemas. */
  static @Nullable TypeInfo find(long oid, Directory directory) {
    return Stream.ofNullable(directory.holderOf(oid))
        .flatMap(TypeInfo::definedBy)
        .filter(info -> oid(info.type) == oid)
        .findFirst()
        .orElse(null);
  }

  static long oid(SqlType type) {
    return Integer.toUnsignedLong(Types.oid(type));
  }

  /** An array takes its element's name, after as many underscores as make it a free one. */
  String name(Directory directory) {
    if (definer == null) {
      return Types.catalogName(type);
    }
    String name = definer.name();
    for (int tries = 0;
        type.array()
            && tries < Identifiers.MAX_BYTES
            && directory.relation(definer.schema(), name) != null;
        tries++) {
      name = Identifiers.truncate("_" + name);
    }
    return name;
  }

  /** PostgreSQL's typtype. */
  char kind() {
    if (definer == null) {
      return "PX".indexOf(Types.category(type.element())) >= 0 ? 'p' : 'b';
    }
    return type.array() ? 'b' : 'c';
  }

  /** As regtype shows a type of a schema. */
  String shortestName(Directory directory) {
    return directory.shortestName(requireNonNull(definer)) + (type.array() ? "[]" : "");
  }
}
