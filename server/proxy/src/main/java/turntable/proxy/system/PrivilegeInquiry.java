package turntable.proxy.system;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.DatabaseRights;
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

  @Nullable Boolean onTable() {
    return onRelation(relation(), "SELECT INSERT UPDATE DELETE TRUNCATE REFERENCES TRIGGER RULE");
  }

  @Nullable Boolean onSequence() {
    RelationInfo relation = relation();
    Boolean held = onRelation(relation, "USAGE SELECT UPDATE");
    if (relation != null && relation.kind() != 'S') {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, '"' + relation.name() + "\" is not a sequence");
    }
    return held;
  }

  /** Rights are on whole tables, so any column that exists has its table's. */
  @Nullable Boolean onColumn() {
    RelationInfo relation = relation();
    boolean exists =
        relation != null
            && (objectArguments == 1 || hasColumn(relation, arguments.get(arguments.count() - 2)));
    return onRelation(exists ? relation : null, "SELECT INSERT UPDATE REFERENCES");
  }

  private static boolean hasColumn(RelationInfo relation, Object nameOrNumber) {
    Optional<ColumnInfo> found =
        ColumnInfo.attributes(relation)
            .filter(c ->
                nameOrNumber.equals(c.column().name())
                    || nameOrNumber.equals((long) c.column().id()))
            .findFirst();
    if (found.isEmpty() && nameOrNumber instanceof String name) {
      RegisteredNames.column(relation, name);
    }
    return found.isPresent() && !found.get().dropped();
  }

  private @Nullable RelationInfo relation() {
    return new RegisteredNames(directory).relation(object());
  }

  private @Nullable Boolean onRelation(@Nullable RelationInfo relation, String known) {
    List<String> wanted = wanted(known);
    return relation == null
        ? null
        : Boolean.valueOf(onItem(directory.tableOf(relation).item(), wanted, Privilege.SELECT));
  }

  @Nullable Boolean onFunction() {
    StoredRoutines stored = new StoredRoutines(directory);
    Item routine =
        object() instanceof String name
            ? stored.withSignature(name)
            : stored.find((Long) object()).orElse(null);
    BuiltIns.Row builtIn = object() instanceof Long oid ? BuiltIns.find("pg_proc", oid) : null;
    if (builtIn != null && builtIn.text("public").equals("f")) {
      return rights().administrator();
    }
    return (routine == null && builtIn == null)
        ? null
        : Boolean.valueOf(onItem(routine, wanted("EXECUTE"), Privilege.EXECUTE));
  }

  @Nullable Boolean onSchema() {
    SchemaInfo schema =
        object() instanceof String name
            ? new RegisteredNames(directory).schema(name)
            : directory.schema((Long) object());
    return schema == null
        ? null
        : Boolean.valueOf(onItem(schema.item(), wanted("CREATE USAGE"), Privilege.USAGE));
  }

  @Nullable Boolean onDatabase() {
    DatabaseInfo database = DatabaseInfo.find(object(), directory).orElse(null);
    if (database == null) {
      return null;
    }
    return wanted("CONNECT TEMP TEMPORARY CREATE").stream()
        .anyMatch(word ->
            word.endsWith(GRANT_OPTION)
                ? rights().administrator()
                : DatabaseRights.allow(
                    new Rights(directory.entries().in(database.id()), rights().roleId()),
                    word.equals("TEMP") ? Privilege.TEMPORARY : Privilege.valueOf(word)));
  }

  boolean onRole() {
    Rights rights = rights();
    long role = roleId(object());
    return wanted("USAGE MEMBER").stream()
        .anyMatch(
            word -> word.endsWith(GRANT_OPTION) ? rights.administrator() : rights.actsAs(role));
  }

  /** A system object has no item, and grants everyone one privilege. */
  private boolean onItem(@Nullable Item item, List<String> wanted, Privilege onSystemObjects) {
    Rights rights = rights();
    return wanted.stream()
        .anyMatch(word ->
            Stream.of(Privilege.values())
                .filter(known -> word.replace(GRANT_OPTION, "").equals(known.name()))
                .anyMatch(privilege ->
                    item == null
                        ? word.equals(onSystemObjects.name())
                        : word.endsWith(GRANT_OPTION)
                            ? rights.actsAs(item.access().owner())
                            : rights.allows(item, privilege)));
  }

  private Object object() {
    return arguments.get(arguments.count() - 1 - objectArguments);
  }

  /** The privileges asked about, each of which must be among the words of {@code known}. */
  private List<String> wanted(String known) {
    List<String> wanted =
        Stream.of(Texts.upper(arguments.text(arguments.count() - 1)).split(",", -1))
            .map(word -> Texts.trim(word).replace(" WITH ADMIN OPTION", GRANT_OPTION))
            .toList();
    for (String word : wanted) {
      if (!List.of(known.split(" ", -1)).contains(word.replace(GRANT_OPTION, ""))) {
        throw unrecognized(word);
      }
    }
    return wanted;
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
