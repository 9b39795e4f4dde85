package turntable.sql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * The name of a relation, type or function, with its schema if one was written, and whether ONLY
 * stood before it.
 *
 * @param id in a stored tree, the entry that is meant, which then has no name here. In a generated
 *     statement, the overload that is meant. Else 0.
 */
public record QualifiedName(
    @Nullable String schema, String name, int position, boolean only, long id) {
  public static QualifiedName ofId(long id, boolean only) {
    return new QualifiedName("", "", 0, only, id);
  }

  public QualifiedName(@Nullable String schema, String name, int position) {
    this(schema, name, position, false, 0);
  }

  @Override
  public String toString() {
    return id != 0 ? "#" + id : schema == null ? name : schema + "." + name;
  }

  /** Whether it is found by its id alone, and so not in any schema. */
  public boolean isResolved() {
    return id != 0 && "".equals(schema);
  }

  /** The name in this schema, unless it states one. */
  public QualifiedName orIn(String other) {
    return schema == null ? new QualifiedName(other, name, position) : this;
  }
}
