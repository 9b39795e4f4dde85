package turntable.sql.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas that written syntax looks in for its types, functions and queried relations. */
public final class NamedSchemas {
  private NamedSchemas() {}

  public static Stream<String> in(Object tree) {
    return Spelling.parts(tree).stream().flatMap(part -> Stream.ofNullable(of(part)));
  }

  private static @Nullable String of(Object part) {
    return switch (part) {
      case TypeName type -> type.name().schema();
      case FromItem.Named from -> from.name().schema();
      case Expression.FunctionCall call -> call.name().schema();
      case RoutineChange.RowsOf(QualifiedName table) -> table.schema();
      case RoutineChange.SameAs(List<String> column) when column.size() > 2 ->
          column.get(column.size() - 3);
      default -> null;
    };
  }
}
