package turntable.proxy.system;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** The rows of pg_opclass that an index's keys use. */
final class OperatorClasses {
  private static final long ANY_ARRAY = 2277;
  private static final long ANY_ENUM = 3500;

  private OperatorClasses() {}

  static List<Long> of(RelationInfo index) {
    IndexShape shape = index.shape();
    return IntStream.range(0, shape.keys().size())
        .mapToObj(i ->
            find(
                shape.method(), shape.keys().get(i).operatorClass(), index.columns().get(i).type()))
        .toList();
  }

  private static long find(String method, @Nullable String name, SqlType type) {
    Long methodId = TypeCatalogs.ACCESS_METHODS.get(method);
    return BuiltIns.rows("pg_opclass")
        .filter(row -> Long.valueOf(row.number("opcmethod")).equals(methodId))
        .filter(row ->
            name == null
                ? row.text("opcdefault").equals("t") && row.number("opcintype") == indexedType(type)
                : row.text("opcname").equals(name))
        .mapToLong(BuiltIns.Row::id)
        .findFirst()
        .orElse(0);
  }

  private static long indexedType(SqlType type) {
    if (type.array()) {
      return ANY_ARRAY;
    }
    return switch (type.kind()) {
      case ENUM -> ANY_ENUM;
      case VARCHAR -> Types.oid(SqlType.TEXT);
      default -> Types.oid(SqlType.of(type.kind()));
    };
  }
}
