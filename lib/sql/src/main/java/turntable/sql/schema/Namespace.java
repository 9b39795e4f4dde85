package turntable.sql.schema;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.NamedType;

/** The relations that one statement can name. */
public interface Namespace {
  Namespace EMPTY =
      new Namespace() {
        @Override
        public List<String> searchPath() {
          return List.of();
        }

        @Override
        public @Nullable Relation find(String schema, String name) {
          return null;
        }
      };

  /** Finds a relation in one schema. */
  @Nullable Relation find(String schema, String name);

  /** Finds an enum or a domain in one schema. */
  default @Nullable Relation findType(String schema, String name) {
    Relation found = find(schema, name);
    return found != null && found.definition() instanceof Definition.Type ? found : null;
  }

  /** The functions and procedures of this name in one schema. */
  default List<Relation> routines(String schema, String name) {
    return List.of();
  }

  /** Whether the name is also that of a type of rows, unlike an index's or a sequence's. */
  default boolean hasRowType(String schema, String name) {
    return find(schema, name) != null;
  }

  /** The only database that a name in a string may state. Null if the text was checked before. */
  default @Nullable String database() {
    return null;
  }

  /** Whether the session is a replica's. True too if the text was checked before. */
  default boolean mayReplicate() {
    return true;
  }

  /** Only for choosing an error, since roles share their plans. */
  default boolean isForAdministrator() {
    return false;
  }

  /** Whether a generated statement was given the relation, and so did not look in its schema. */
  default boolean isAlias(Relation relation) {
    return false;
  }

  /** Whether this names an index that belongs to no constraint. */
  default boolean isPlainIndex(String schema, String name) {
    return false;
  }

  /** For the definition of an object in this schema, which may be another session's. */
  default Namespace forObjectIn(String schema) {
    return this;
  }

  /** Finds a stored relation or type under whatever name it has. */
  default @Nullable Relation find(long id) {
    return null;
  }

  /** Whether a partition is itself partitioned. */
  default boolean isDivided(Relation partition) {
    return false;
  }

  /** Those of a partitioned table, at all levels. */
  default List<Relation> partitionsOf(Relation table) {
    return List.of();
  }

  /** Holds just the enums and domains that these columns are made of. */
  static Namespace ofTypes(List<Definition.TableColumn> columns) {
    return new Namespace() {
      @Override
      public List<String> searchPath() {
        return List.of();
      }

      @Override
      public @Nullable Relation find(String schema, String name) {
        return first(type -> type.schema().equals(schema) && type.name().equals(name));
      }

      @Override
      public @Nullable Relation find(long id) {
        return first(type -> type.entryId() == id);
      }

      private @Nullable Relation first(Predicate<NamedType.Declared> wanted) {
        return columns.stream()
            .flatMap(column -> column.type().declared().stream())
            .filter(wanted)
            .map(type ->
                new Relation(
                    type.entryId(), type.schema(), type.name(), new Definition.Type(type.type())))
            .findFirst()
            .orElse(null);
      }
    };
  }

  /** The schemas tried for a bare name, in order, the implicit ones included. */
  List<String> searchPath();
}
