package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongPredicate;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.NamedType;
import turntable.sql.type.Types;

/** The functions of enums. Most look only at their argument's type. */
final class EnumFunctions {
  private EnumFunctions() {}

  static void register(Registry r) {
    r.nullAware("enum_first(anyenum): anyenum", a -> type(a).valueOf(someLabels(a).getFirst()));
    r.nullAware("enum_last(anyenum): anyenum", a -> type(a).valueOf(someLabels(a).getLast()));
    r.nullAware("enum_range(anyenum): anyarray", a -> values(a, _ -> true));
    r.nullAware(
        "enum_range(anyenum, anyenum): anyarray",
        a ->
            values(
                a,
                rank -> (a.isNull(0) || rank >= a.int8(0)) && (a.isNull(1) || rank <= a.int8(1))));
  }

  private static NamedType.Enumeration type(Arguments a) {
    return (NamedType.Enumeration) requireNonNull(a.type(0).named());
  }

  private static List<Long> values(Arguments a, LongPredicate wanted) {
    return type(a).labels().stream()
        .filter(label -> wanted.test(label.rank()))
        .map(type(a)::valueOf)
        .toList();
  }

  private static List<NamedType.Label> someLabels(Arguments a) {
    if (type(a).labels().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "enum " + Types.displayName(a.type(0)) + " contains no values");
    }
    return type(a).labels();
  }
}
