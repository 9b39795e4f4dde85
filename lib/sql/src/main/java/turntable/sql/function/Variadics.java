package turntable.sql.function;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;

/** Calls that give a built-in function its last arguments as one array, after VARIADIC. */
public final class Variadics {
  private static final String PREFIX = "/variadic_";

  private Variadics() {}

  /** The function that stands for such a call, if the library has it. */
  public static String nameFor(String function) {
    return PREFIX + function;
  }

  static void register(Registry r) {
    for (String signature :
        List.of(
            "concat(anyarray): text",
            "concat_ws(text, anyarray): text",
            "format(text, anyarray): text",
            "num_nulls(anyarray): int4",
            "num_nonnulls(anyarray): int4",
            "json_build_array(anyarray): json",
            "json_build_object(anyarray): json",
            "jsonb_build_array(anyarray): jsonb",
            "jsonb_build_object(anyarray): jsonb")) {
      String name = signature.substring(0, signature.indexOf('('));
      r.showing(nameFor(signature), a -> spread(name, a));
    }
  }

  private static @Nullable Object spread(String name, Arguments a) {
    int last = a.count() - 1;
    if (a.isNull(last) && !name.equals("format")) {
      return null;
    }
    List<@Nullable Object> values =
        new ArrayList<>(a.isNull(last) ? List.of() : SqlArrays.flatten(a.array(last)));
    if (values.isEmpty() && name.startsWith("num_")) {
      return 0L;
    }
    if (values.isEmpty() && name.startsWith("concat")) {
      values.add(null); // They take at least one, and pass over a NULL.
    }
    List<SqlType> types =
        new ArrayList<>(Collections.nCopies(values.size(), a.type(last).element()));
    if (last > 0) {
      values.addFirst(a.nullable(0));
      types.addFirst(a.type(0));
    }
    return Functions.scalar(name, types).body().apply(values.toArray(), a.environment());
  }
}
