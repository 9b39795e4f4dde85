package turntable.proxy.ddl.option;

import java.util.List;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Texts;

/** The options of a view, of which only {@code security_barrier} is supported. */
public final class ViewOptions {
  /** The cluster version from which every node honours a barrier. */
  public static final int SINCE_VERSION = 7;

  public static final String BARRIER = "security_barrier";

  private static final Set<String> UNSUPPORTED = Set.of("check_option", "security_invoker");

  private ViewOptions() {}

  public static Definition.View set(Definition.View view, List<Statement.Option> stated) {
    StorageOptions.requireDistinct(stated);
    Definition.View changed = view;
    for (Statement.Option option : stated) {
      if (UNSUPPORTED.contains(option.name())) {
        throw SqlException.unsupported("the view option " + option.name());
      }
      String value =
          StorageOptions.checked(
              option,
              option.name().equals(BARRIER) ? StorageOptions.FLAG.asMatchPredicate() : null);
      boolean on = Texts.lower(value).matches("[ty1].*|on");
      changed = view.withBarrier(new Definition.View.Barrier(on, value));
    }
    return changed;
  }

  public static Definition.View reset(Definition.View view, List<Statement.Option> named) {
    return named.stream().anyMatch(option -> option.name().equals(BARRIER))
        ? view.withBarrier(null)
        : view;
  }
}
