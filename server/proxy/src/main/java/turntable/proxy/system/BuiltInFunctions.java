package turntable.proxy.system;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.syntax.QualifiedName;

/** The names and signatures of the functions in pg_proc. */
final class BuiltInFunctions {
  private static final Map<String, List<BuiltIns.Row>> BY_NAME =
      BuiltIns.rows("pg_proc").collect(Collectors.groupingBy(row -> row.text("proname")));

  private BuiltInFunctions() {}

  /** Qualified if several share the name. */
  static @Nullable String nameOf(long oid) {
    String name = describe(oid, "proname");
    return name == null
        ? null
        : (named(name).size() > 1 ? "pg_catalog." : "") + Identifiers.quote(name);
  }

  /** {@code stored} has the ids of the stored routines that the name can mean. */
  static long oidOf(QualifiedName name, Stream<Long> stored) {
    List<Long> found =
        Stream.concat(
                exists(name) ? named(name.name()).stream().map(BuiltIns.Row::id) : Stream.empty(),
                stored)
            .toList();
    if (found.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function \"" + name + "\" does not exist");
    }
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + name + "\"");
    }
    return found.getFirst();
  }

  static boolean exists(QualifiedName name) {
    return "pg_catalog".equals(name.orIn("pg_catalog").schema()) && !named(name.name()).isEmpty();
  }

  static @Nullable String result(long oid) {
    return describe(oid, "result");
  }

  static @Nullable String arguments(long oid, boolean withDefaults) {
    String arguments = describe(oid, "arguments");
    return arguments == null || withDefaults
        ? arguments
        : arguments.replaceAll(" DEFAULT [^,]*", "");
  }

  static @Nullable String definition(long oid) {
    if (BuiltIns.find("pg_proc", oid) != null) {
      throw SqlException.unsupported("the definition of a built-in function");
    }
    return null;
  }

  static List<BuiltIns.Row> named(String name) {
    return BY_NAME.getOrDefault(name, List.of());
  }

  private static @Nullable String describe(long oid, String column) {
    BuiltIns.Row function = BuiltIns.find("pg_proc", oid);
    return function == null ? null : function.find(column);
  }
}
