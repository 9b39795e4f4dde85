package turntable.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/** What an event trigger's function can ask about the command that fired it. */
public final class EventFunctions {
  public static final String COMMANDS = "pg_event_trigger_ddl_commands";

  /**
   * The binder makes this its argument. The proxy computes it, so that an engine can have the rows
   * too.
   */
  public static final String ROWS = "/commands";

  private static final List<String> NAMES =
      List.of(
          "classid",
          "objid",
          "objsubid",
          "command_tag",
          "object_type",
          "schema_name",
          "object_identity",
          "in_extension");
  private static final List<SqlType> TYPES =
      List.of(
          SqlType.OID,
          SqlType.OID,
          SqlType.INT4,
          SqlType.TEXT,
          SqlType.TEXT,
          SqlType.TEXT,
          SqlType.TEXT,
          SqlType.BOOL);

  /** A service of the proxy. */
  public interface Source {
    /** The client's whole query string. */
    String query();

    /** The rows of pg_event_trigger_ddl_commands. */
    List<@Nullable Object[]> commands();
  }

  private EventFunctions() {}

  static void register(Registry r) {
    r.add(
        "current_query(): text",
        Volatility.SESSION,
        a -> a.environment().service(Source.class).query());
    r.add(
        ROWS + "(): record[]",
        Volatility.SESSION,
        a ->
            a.environment().service(Source.class).commands().stream()
                .map(row -> new RowValue(NAMES, TYPES, row))
                .toList());
    r.put(
        COMMANDS + "(record[]): oid",
        new Registry.Table(
            NAMES,
            TYPES.subList(1, TYPES.size()),
            true,
            a -> a.array(0).stream().map(row -> ((RowValue) row).toArray()).iterator()));
  }
}
