package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.NamedType;
import turntable.sql.type.Types;

/** The functions of enums. Most look only at their argument's type. */
final class EnumFunctions {
  private EnumFunctions() {}

  static void register(Registry r) {
    r.nullAware("enum_first(anyenum): anyenum", a -> someRanks(a).getFirst());
    r.nullAware("enum_last(anyenum): anyenum", a -> someRanks(a).getLast());
    r.nullAware("enum_range(anyenum): anyarray", EnumFunctions::ranks);
    r.nullAware(
        "enum_range(anyenum, anyenum): anyarray",
        a ->
            ranks(a).stream()
                .filter(rank ->
                    (a.isNull(0) || rank >= a.int8(0)) && (a.isNull(1) || rank <= a.int8(1)))
                .toList());
  }

  private static List<Long> ranks(Arguments a) {
    return ((NamedType.Enumeration) requireNonNull(a.type(0).named()))
        .labels().stream().map(NamedType.Label::rank).toList();
  }

  private static List<Long> someRanks(Arguments a) {
    List<Long> ranks = ranks(a);
    if (ranks.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "enum " + Types.displayName(a.type(0)) + " contains no values");
    }
    return ranks;
  }
}
