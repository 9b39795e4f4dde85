package turntable.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a relation, type or function, with its schema if one was written. */
public record QualifiedName(@Nullable String schema, String name, int position) {
  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
