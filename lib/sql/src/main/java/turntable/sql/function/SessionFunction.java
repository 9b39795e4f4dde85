package turntable.sql.function;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The functions that read the session or the system catalogs. A proxy gives their meaning, as the
 * service {@link Evaluator}.
 */
public enum SessionFunction {
  VERSION("version(): text"),
  CURRENT_DATABASE("current_database or current_catalog(): name"),
  CURRENT_SCHEMA("current_schema(): name"),
  CURRENT_SCHEMAS("current_schemas(bool): name[]"),
  CURRENT_USER("current_user or current_role or user(): name"),
  SESSION_USER("session_user(): name"),
  CURRENT_SETTING("current_setting(text; bool): text"),
  SET_CONFIG("set_config(text, text, bool): text"),
  EXPORT_SNAPSHOT("pg_export_snapshot(): text"),
  BACKEND_PID("pg_backend_pid(): int4"),
  CLIENT_ADDRESS("inet_client_addr(): inet"),
  CLIENT_PORT("inet_client_port(): int4"),
  SERVER_ADDRESS("inet_server_addr(): inet"),
  SERVER_PORT("inet_server_port(): int4"),
  TRIGGER_DEPTH("pg_trigger_depth(): int4"),
  CANCEL_BACKEND("pg_cancel_backend(int4): bool"),
  TERMINATE_BACKEND("pg_terminate_backend(int4): bool"),
  RESET_STATISTICS("pg_stat_statements_reset(): void"),
  START_TIME("pg_postmaster_start_time(): timestamptz"),
  TEMP_SCHEMA("pg_my_temp_schema(): oid"),
  IS_OTHER_TEMP_SCHEMA("pg_is_other_temp_schema(oid): bool"),
  ROLE_NAME("pg_get_userbyid(oid): name"),
  DEFAULT_ACCESS("acldefault(char, oid): text[]"),
  TYPE_IS_VISIBLE("pg_type_is_visible(oid): bool"),
  PARTITION_KEY("pg_get_partkeydef(oid): text"),
  PARTITION_CONDITION("pg_get_partition_constraintdef(oid): text"),
  TABLE_IS_VISIBLE("pg_table_is_visible(oid): bool"),
  EXPRESSION("pg_get_expr(text, oid; bool): text"),
  CONSTRAINT_DEFINITION("pg_get_constraintdef(oid; bool): text"),
  TRIGGER_DEFINITION("pg_get_triggerdef(oid; bool): text"),
  INDEX_DEFINITION("pg_get_indexdef(oid): text", "pg_get_indexdef(oid, int4, bool): text"),
  VIEW_DEFINITION(
      "pg_get_viewdef(oid; bool): text",
      "pg_get_viewdef(text; bool): text",
      "pg_get_viewdef(oid, int4): text"),
  RULE_DEFINITION("pg_get_ruledef(oid; bool): text"),
  FUNCTION_RESULT("pg_get_function_result(oid): text"),
  FUNCTION_ARGUMENTS("pg_get_function_arguments(oid): text"),
  FUNCTION_IDENTITY("pg_get_function_identity_arguments(oid): text"),
  FUNCTION_DEFINITION("pg_get_functiondef(oid): text"),
  FUNCTION_BODY("pg_get_function_sqlbody(oid): text"),
  FUNCTION_IS_VISIBLE("pg_function_is_visible(oid): bool"),
  FUNCTION_PRIVILEGE(withRoles("has_function_privilege", "text", "oid")),
  SERIAL_SEQUENCE("pg_get_serial_sequence(text, text): text"),
  OBJECT_DESCRIPTION("obj_description(oid; name): text"),
  COLUMN_DESCRIPTION("col_description(oid, int4): text"),
  DESCRIBE_OBJECT("pg_describe_object(oid, oid, int4): text"),
  MAX_LENGTH("_pg_char_max_length(oid, int4): int4"),
  NUMERIC_PRECISION("_pg_numeric_precision(oid, int4): int4"),
  NUMERIC_SCALE("_pg_numeric_scale(oid, int4): int4"),
  SECOND_DIGITS("_pg_datetime_precision(oid, int4): int4"),
  TO_REGCLASS("to_regclass(text): regclass"),
  TO_REGPROC("to_regproc(text): regproc"),
  TO_REGPROCEDURE("to_regprocedure(text): regprocedure"),
  TO_REGTYPE("to_regtype(text): regtype"),
  TO_REGNAMESPACE("to_regnamespace(text): regnamespace"),
  TABLE_PRIVILEGE(withRoles("has_table_privilege", "text", "oid")),
  SEQUENCE_PRIVILEGE(withRoles("has_sequence_privilege", "text", "oid")),
  ANY_COLUMN_PRIVILEGE(withRoles("has_any_column_privilege", "text", "oid")),
  COLUMN_PRIVILEGE(
      withRoles("has_column_privilege", "text, text", "text, int2", "oid, text", "oid, int2")),
  SCHEMA_PRIVILEGE(withRoles("has_schema_privilege", "text", "oid")),
  DATABASE_PRIVILEGE(withRoles("has_database_privilege", "text", "oid")),
  HAS_ROLE(withRoles("pg_has_role", "name", "oid")),
  RELATION_SIZE(
      "pg_relation_size(regclass; text): int8",
      "pg_table_size or pg_total_relation_size(regclass): int8"),
  INDEXES_SIZE("pg_indexes_size(regclass): int8"),
  DATABASE_SIZE("pg_database_size(name): int8", "pg_database_size(oid): int8"),
  TABLESPACE_SIZE("pg_tablespace_size(name): int8", "pg_tablespace_size(oid): int8"),
  SET_VALUE("setval(regclass, int8; bool): int8"),
  NEXT_VALUE("nextval(regclass): int8"),
  LAST_DRAWN("pg_sequence_last_value(regclass): int8"),
  /**
   * No statement can name these two, as they leave the rights to the plan that reads a sequence.
   */
  SEQUENCE_DRAWN,
  SEQUENCE_POSITION,
  CURRENT_VALUE("currval(regclass): int8"),
  LAST_VALUE("lastval(): int8");

  /** Only SET_CONFIG sees NULL arguments. */
  public interface Evaluator {
    @Nullable Object call(SessionFunction function, Arguments arguments);
  }

  private final String signatures;

  SessionFunction(String... signatures) {
    this.signatures = String.join("\n", signatures);
  }

  /** A privilege inquiry names a role or not, then an object, then the privileges. */
  private static String[] withRoles(String name, String... objects) {
    return Stream.of("", "name, ", "oid, ")
        .flatMap(
            role -> Stream.of(objects).map(object -> name + "(" + role + object + ", text): bool"))
        .toArray(String[]::new);
  }

  /** One that has no name in SQL, from a sequence's id to a number. */
  public ScalarFunction ofSequence() {
    return new ScalarFunction(
        name(),
        OfSequence.PARAMETERS,
        SqlType.INT8,
        ScalarFunction.Volatility.SESSION,
        true,
        ScalarFunction.Intrinsic.NONE,
        new OfSequence(this));
  }

  private record OfSequence(SessionFunction function) implements ScalarFunction.Body {
    static final List<SqlType> PARAMETERS = List.of(SqlType.of(TypeKind.REGCLASS));

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return environment
          .service(Evaluator.class)
          .call(function, new Arguments(arguments, PARAMETERS, environment));
    }
  }

  static boolean hasEffect(String name) {
    return AdvisoryFunctions.includes(name)
        || isAnyOf(
            name,
            SET_CONFIG,
            SET_VALUE,
            NEXT_VALUE,
            CANCEL_BACKEND,
            TERMINATE_BACKEND,
            RESET_STATISTICS);
  }

  /** Reading a setting or a sequence must keep its place among the calls that change it. */
  static boolean keepsItsPlace(String name) {
    return hasEffect(name) || isAnyOf(name, CURRENT_SETTING, CURRENT_VALUE, LAST_VALUE);
  }

  private static boolean isAnyOf(String name, SessionFunction... functions) {
    return Stream.of(functions).anyMatch(function -> function.signatures.startsWith(name + "("));
  }

  static void register(Registry r) {
    AdvisoryFunctions.register(r);
    NotifyFunctions.register(r);
    for (SessionFunction function : values()) {
      function
          .signatures
          .lines()
          .forEach(signature ->
              r.put(
                  signature,
                  new Registry.Scalar(
                      ScalarFunction.Volatility.SESSION,
                      function != SET_CONFIG,
                      false,
                      ScalarFunction.Intrinsic.NONE,
                      a -> a.environment().service(Evaluator.class).call(function, a))));
    }
  }
}
