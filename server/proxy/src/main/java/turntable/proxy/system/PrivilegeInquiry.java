package turntable.proxy.system;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Arguments;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.type.Texts;

/**
 * A call of has_table_privilege or its kin: an optional role, an object in {@code objectArguments}
 * arguments, and a list of privileges of which any one suffices. The answer is NULL for an id that
 * names nothing.
 */
record PrivilegeInquiry(Directory directory, Arguments arguments, int objectArguments) {
  private static final String GRANT_OPTION = " WITH GRANT OPTION";

  @Nullable Boolean onRelation() {
    RelationInfo relation = new RegisteredNames(directory).relation(object());
    if (relation == null) {
      return null;
    }
    if (objectArguments > 1 && arguments.get(arguments.count() - 2) instanceof String column) {
      RegisteredNames.column(relation, column);
    }
    return onItem(directory.tableOf(relation).item(), Privilege.SELECT);
  }

  @Nullable Boolean onSchema() {
    SchemaInfo schema =
        object() instanceof String name
            ? new RegisteredNames(directory).schema(name)
            : directory.schema((Long) object());
    return schema == null ? null : Boolean.valueOf(onItem(schema.item(), Privilege.USAGE));
  }

  @Nullable Boolean onDatabase() {
    if (object() instanceof String name && !name.equals(directory.session().database())) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
    if (object() instanceof Long id && id != Directory.DATABASE_ID) {
      return null;
    }
    return wanted()
        .anyMatch(word ->
            switch (word) {
              case "CONNECT", "TEMP", "TEMPORARY" -> true;
              case "CREATE" -> rights().administrator();
              default -> throw unrecognized(word);
            });
  }

  boolean onRole() {
    return rights().actsAs(roleId(object()));
  }

  /** A system object has no item, and grants everyone one privilege. */
  private boolean onItem(@Nullable Item item, Privilege onSystemObjects) {
    return wanted()
        .anyMatch(word -> {
          Privilege privilege =
              Stream.of(Privilege.values())
                  .filter(known -> word.replace(GRANT_OPTION, "").equals(known.name()))
                  .findFirst()
                  .orElseThrow(() -> unrecognized(word));
          if (item == null) {
            return privilege == onSystemObjects;
          }
          return word.endsWith(GRANT_OPTION)
              ? rights().actsAs(item.access().owner())
              : rights().allows(item, privilege);
        });
  }

  private Object object() {
    return arguments.get(arguments.count() - 1 - objectArguments);
  }

  private Stream<String> wanted() {
    return Stream.of(Texts.upper(arguments.text(arguments.count() - 1)).split(",", -1))
        .map(Texts::trim);
  }

  private Rights rights() {
    return new Rights(
        directory.entries(),
        arguments.count() > objectArguments + 1
            ? roleId(arguments.get(0))
            : directory.session().currentUser().id());
  }

  private long roleId(Object nameOrId) {
    if (nameOrId.equals("public")) {
      return Access.PUBLIC;
    }
    Item role =
        nameOrId instanceof String name
            ? directory.entries().role(name)
            : directory.entries().byId((Long) nameOrId);
    if (role != null && role.kind() == turntable.catalog.api.Entry.Kind.ROLE) {
      return role.id();
    }
    if (nameOrId instanceof Long) {
      return Access.PUBLIC;
    }
    throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + nameOrId + "\" does not exist");
  }

  private static SqlException unrecognized(String word) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + word + "\"");
  }
}
