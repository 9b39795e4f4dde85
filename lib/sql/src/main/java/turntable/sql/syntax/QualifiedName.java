package turntable.sql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * The name of a relation, type or function, with its schema if one was written, and whether ONLY
 * stood before it.
 */
public record QualifiedName(@Nullable String schema, String name, int position, boolean only) {
  public QualifiedName(@Nullable String schema, String name, int position) {
    this(schema, name, position, false);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }

  /** The name in this schema, unless it states one. */
  public QualifiedName orIn(String other) {
    return schema == null ? new QualifiedName(other, name, position) : this;
  }
}
