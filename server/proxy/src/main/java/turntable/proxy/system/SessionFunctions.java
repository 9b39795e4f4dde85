package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.metadata.Item;
import turntable.proxy.spi.OwnRows;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SessionSequences;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Arguments;
import turntable.sql.function.SessionFunction;
import turntable.sql.schema.ObjectIds;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The meaning of each {@link SessionFunction} in one statement. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record SessionFunctions(Directory directory, Catalog catalog, long startTime)
    implements SessionFunction.Evaluator {
  @Override
  public @Nullable Object call(SessionFunction function, Arguments a) {
    SessionInfo session = directory.session();
    RegisteredNames names = new RegisteredNames(directory);
    StoredRoutines stored = new StoredRoutines(directory);
    return switch (function) {
      case VERSION ->
          "PostgreSQL "
              + requireNonNull(session.setting("server_version")).split(" ", 2)[0]
              + " on Turntable, 64-bit";
      case CURRENT_DATABASE -> session.database();
      case CURRENT_SCHEMA -> session.schemas().isEmpty() ? null : session.schemas().getFirst();
      case CURRENT_SCHEMAS -> a.bool(0) ? wholeSearchPath() : session.schemas();
      case CURRENT_USER -> session.currentUser().name();
      case SESSION_USER -> session.sessionUser().name();
      case CURRENT_SETTING -> setting(a.text(0), a.count() > 1 && a.bool(1));
      case SET_CONFIG -> {
        if (a.isNull(0)) {
          throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        session.set(a.text(0), a.isNull(1) ? null : a.text(1), !a.isNull(2) && a.bool(2));
        yield session.setting(a.text(0));
      }
      case EXPORT_SNAPSHOT -> session.exportSnapshot();
      case BACKEND_PID -> Long.valueOf(session.processId());
      case CLIENT_ADDRESS -> inet(session.clientAddress(), a);
      case CLIENT_PORT -> Long.valueOf(session.clientAddress().getPort());
      case SERVER_ADDRESS -> inet(session.serverAddress(), a);
      case SERVER_PORT -> Long.valueOf(session.serverAddress().getPort());
      case CANCEL_BACKEND -> session.signal(a.int4(0), false);
      case TERMINATE_BACKEND -> session.signal(a.int4(0), true);
      case RESET_STATISTICS -> {
        session.rights().requireAdministrator("reset the statistics");
        session.statistics().resetEverywhere();
        yield "";
      }
      case START_TIME -> startTime;
      case TEMP_SCHEMA -> directory.tempSchema() instanceof SchemaInfo schema ? schema.id() : 0L;
      case IS_OTHER_TEMP_SCHEMA ->
          directory.schema(a.int8(0)) instanceof SchemaInfo schema && directory.isOtherTemp(schema);
      case ROLE_NAME -> directory.roleName(a.int8(0));
      case DEFAULT_ACCESS -> Grants.ownersAlone(a.int8(1), a.text(0), directory);
      case TYPE_IS_VISIBLE ->
          BuiltIns.find("pg_type", a.int8(0)) != null
              ? Boolean.TRUE
              : TypeInfo.find(a.int8(0), directory) instanceof TypeInfo(_, RelationInfo definer)
                  ? Boolean.valueOf(directory.isOnSearchPath(definer))
                  : null;
      case PARTITION_KEY -> PartitionCatalogs.key(a.int8(0), directory);
      case PARTITION_CONDITION -> PartitionCatalogs.condition(a.int8(0), directory);
      case TABLE_IS_VISIBLE ->
          directory.relation(a.int8(0)) instanceof RelationInfo relation
              ? Boolean.valueOf(directory.isOnSearchPath(relation))
              : null;
      // The catalogs hold expressions in their plain form already.
      case EXPRESSION ->
          a.count() > 2 && a.bool(2) && directory.relation(a.int8(1)) instanceof RelationInfo table
              ? directory.pretty(a.text(0), table)
              : a.text(0);
      case CONSTRAINT_DEFINITION -> constraintDefinition(a.int8(0), a.count() > 1 && a.bool(1));
      case TRIGGER_DEFINITION -> triggerDefinition(a.int8(0), a.count() > 1 && a.bool(1));
      case TRIGGER_DEPTH -> Long.valueOf(session.triggerDepth());
      case INDEX_DEFINITION -> indexDefinition(a);
      case VIEW_DEFINITION ->
          names.relation(a.get(0)) instanceof RelationInfo view
              ? ViewText.of(view, a.count() > 1 && !Boolean.FALSE.equals(a.get(1)), directory)
              : null;
      case RULE_DEFINITION -> ruleDefinition(a.int8(0), a.count() > 1 && a.bool(1));
      case FUNCTION_RESULT ->
          stored
              .find(a.int8(0))
              .map(item -> stored.text(item).result())
              .orElse(BuiltInFunctions.result(a.int8(0)));
      case FUNCTION_ARGUMENTS, FUNCTION_IDENTITY -> {
        boolean defaults = function == SessionFunction.FUNCTION_ARGUMENTS;
        yield stored
            .find(a.int8(0))
            .map(item -> stored.text(item).arguments(defaults))
            .orElse(BuiltInFunctions.arguments(a.int8(0), defaults));
      }
      case FUNCTION_IS_VISIBLE ->
          BuiltIns.find("pg_proc", a.int8(0)) != null
              ? Boolean.TRUE
              : stored.find(a.int8(0)).map(stored::isVisible).orElse(null);
      case FUNCTION_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onFunction();
      case FUNCTION_DEFINITION ->
          stored
              .find(a.int8(0))
              .map(item ->
                  stored.text(item).definition(stored.qualifiedName(item), stored.parsedBody(item)))
              .orElse(BuiltInFunctions.definition(a.int8(0)));
      case FUNCTION_BODY -> stored.find(a.int8(0)).map(stored::parsedBody).orElse(null);
      case SERIAL_SEQUENCE ->
          serialSequence(RegisteredNames.column(names.relation(a.text(0)), a.text(1)));
      case OBJECT_DESCRIPTION -> description(a);
      case COLUMN_DESCRIPTION -> comment(a.int8(0), a.int4(1));
      case DESCRIBE_OBJECT -> describe(a.int8(0), a.int8(1), a.int4(2));
      case MAX_LENGTH -> ofType(a, InformationSchema::maxLength);
      case NUMERIC_PRECISION -> ofType(a, InformationSchema::precision);
      case NUMERIC_SCALE -> ofType(a, InformationSchema::scale);
      case SECOND_DIGITS -> ofType(a, InformationSchema::secondDigits);
      case TO_REGCLASS -> names.oidOrNull(TypeKind.REGCLASS, a.text(0));
      case TO_REGPROC -> names.oidOrNull(TypeKind.REGPROC, a.text(0));
      case TO_REGPROCEDURE -> names.oidOrNull(TypeKind.REGPROCEDURE, a.text(0));
      case TO_REGTYPE -> names.oidOrNull(TypeKind.REGTYPE, a.text(0));
      case TO_REGNAMESPACE -> names.oidOrNull(TypeKind.REGNAMESPACE, a.text(0));
      case TABLE_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onTable();
      case SEQUENCE_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onSequence();
      case ANY_COLUMN_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onColumn();
      case COLUMN_PRIVILEGE -> new PrivilegeInquiry(directory, a, 2).onColumn();
      case SCHEMA_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onSchema();
      case DATABASE_PRIVILEGE -> new PrivilegeInquiry(directory, a, 1).onDatabase();
      case HAS_ROLE -> new PrivilegeInquiry(directory, a, 1).onRole();
      case RELATION_SIZE -> sizes(directory, a).ofRelation(a.int8(0), a.textOr(1, "main"));
      case INDEXES_SIZE -> sizes(directory, a).ofIndexes(a.int8(0));
      case DATABASE_SIZE -> sizes(directory, a).ofDatabase(a.get(0));
      case TABLESPACE_SIZE -> sizes(directory, a).ofAllTables();
      case SET_VALUE -> sequences(a).set(a.int8(0), a.int8(1), a.count() < 3 || a.bool(2));
      case NEXT_VALUE -> sequences(a).next(a.int8(0));
      case LAST_DRAWN -> sequences(a).lastDrawn(a.int8(0));
      case SEQUENCE_DRAWN -> sequences(a).drawn(a.int8(0));
      case SEQUENCE_POSITION -> sequences(a).position(a.int8(0));
      case CURRENT_VALUE -> sequences(a).current(a.int8(0));
      case LAST_VALUE -> sequences(a).latest();
    };
  }

  private static @Nullable Long ofType(Arguments a, Function<SqlType, @Nullable Integer> fact) {
    SqlType type = Types.ofOid(a.int4(0));
    Integer value =
        type == null || type.array()
            ? null
            : fact.apply(new SqlType(type.kind(), a.int4(1), false));
    return value == null ? null : Long.valueOf(value);
  }

  private @Nullable String describe(long catalogId, long id, int column) {
    if (catalogId == ObjectIds.NAMESPACE_CATALOG) {
      return directory.schema(id) instanceof SchemaInfo schema ? "schema " + schema.name() : null;
    }
    if (catalogId != ObjectIds.CLASS_CATALOG || column != 0) {
      throw SqlException.unsupported("pg_describe_object of anything but a schema or a relation");
    }
    if (!(directory.relation(id) instanceof RelationInfo relation)) {
      return null;
    }
    return switch (relation.kind()) {
          case 'r' -> "table ";
          case 'v' -> "view ";
          case 'm' -> "materialized view ";
          case 'i' -> "index ";
          default -> "sequence ";
        }
        + directory.shortestName(relation);
  }

  private List<String> wholeSearchPath() {
    return directory.session().namespace().searchPath().stream()
        .flatMap(name ->
            Stream.ofNullable(
                name.equals("pg_temp") ? directory.tempSchema() : directory.schema(name)))
        .map(SchemaInfo::name)
        .toList();
  }

  private @Nullable String setting(String name, boolean missingIsNull) {
    String value = directory.session().setting(name);
    if (value == null && !missingIsNull) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return value;
  }

  private @Nullable String triggerDefinition(long oid, boolean pretty) {
    Optional<TriggerInfo> own = TriggerInfo.find(oid, directory);
    return own.isPresent()
        ? own.get().definition(pretty, directory)
        : KeyTriggers.definition(oid, pretty, directory);
  }

  private @Nullable String constraintDefinition(long oid, boolean pretty) {
    return Optional.ofNullable(directory.definerOf(oid)).stream()
        .flatMap(relation ->
            relation.kind() == 't'
                ? ConstraintInfo.ofChecks(relation, directory)
                : ConstraintInfo.of(directory.tableOf(relation), directory))
        .filter(constraint -> constraint.id() == oid)
        .map(constraint -> constraint.definition(pretty, directory))
        .findFirst()
        .orElse(null);
  }

  /** The only rules are those that stand for views. */
  private @Nullable String ruleDefinition(long oid, boolean pretty) {
    RelationInfo view = directory.relation(ObjectIds.relationOf(oid));
    String query = view == null || view.id() == oid ? null : ViewText.of(view, pretty, directory);
    return view == null || query == null
        ? null
        : "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO "
            + (pretty ? directory.shortestName(view) : view.qualifiedName())
            + " DO INSTEAD "
            + query;
  }

  private @Nullable String indexDefinition(Arguments a) {
    RelationInfo index = directory.relation(a.int8(0));
    if (index == null || index.kind() != 'i') {
      return null;
    }
    boolean pretty = a.count() > 2 && a.bool(2);
    IndexText text = new IndexText(index, pretty, directory);
    RelationInfo table = directory.tableOf(index);
    long key = a.int8Or(1, 0);
    return key != 0
        ? text.column(key)
        : text.statement(pretty ? directory.shortestName(table) : table.qualifiedName());
  }

  private @Nullable String serialSequence(ColumnInfo column) {
    return directory
        .dependents(column.relation(), 'S')
        .filter(sequence ->
            directory.owningColumn(sequence) instanceof ColumnInfo owner
                && owner.column().id() == column.column().id())
        .map(RelationInfo::qualifiedName)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String description(Arguments a) {
    if (directory.schema(a.int8(0)) instanceof SchemaInfo schema) {
      return a.textOr(1, "pg_namespace").equals("pg_namespace") ? schema.comment() : null;
    }
    Optional<TriggerInfo> trigger = TriggerInfo.find(a.int8(0), directory);
    if (trigger.isPresent()) {
      return a.textOr(1, "pg_trigger").equals("pg_trigger")
          ? trigger.get().trigger().comment()
          : null;
    }
    Optional<Item> routine = new StoredRoutines(directory).find(a.int8(0));
    if (routine.isPresent()) {
      return a.textOr(1, "pg_proc").equals("pg_proc")
          ? routine.get().rel().comments().get(0)
          : null;
    }
    if (directory.definerOf(a.int8(0)) instanceof RelationInfo type && type.isType()) {
      return type.typeId() == a.int8(0) && a.textOr(1, "pg_type").equals("pg_type")
          ? type.comments().get(0)
          : null;
    }
    return a.textOr(1, "pg_class").equals("pg_class") ? comment(a.int8(0), 0) : null;
  }

  private @Nullable String comment(long relationId, int columnId) {
    return directory.relation(relationId) instanceof RelationInfo relation
        ? relation.comments().get(columnId)
        : null;
  }

  private Sizes sizes(Directory directory, Arguments a) {
    return new Sizes(directory, catalog, a.environment().service(OwnRows.class));
  }

  private SequenceFunctions sequences(Arguments a) {
    return new SequenceFunctions(directory, a.environment().service(SessionSequences.class));
  }

  private static @Nullable Object inet(InetSocketAddress socket, Arguments a) {
    return socket.isUnresolved()
        ? null
        : Types.codec(SqlType.of(TypeKind.INET))
            .fromText(socket.getAddress().getHostAddress().split("%", 2)[0], a.environment());
  }
}
