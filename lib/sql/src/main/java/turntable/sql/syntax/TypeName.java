package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A type as written. The standard's spellings arrive as PostgreSQL's own names, so {@code double
 * precision} is {@code float8}.
 *
 * @param intervalFields the fields after INTERVAL, such as {@code day to second}
 */
public record TypeName(
    QualifiedName name, List<Integer> modifiers, @Nullable String intervalFields, boolean array) {
  /** As a stored tree names a type, without its modifier. A user's goes by its oid. */
  public static TypeName of(SqlType type) {
    boolean array = type.array() && !type.isDomain();
    return new TypeName(
        type.named() != null
            ? QualifiedName.ofId(type.named().oid(), false)
            : new QualifiedName("pg_catalog", Types.catalogName(type.element()), 0),
        List.of(),
        null,
        array);
  }
}
