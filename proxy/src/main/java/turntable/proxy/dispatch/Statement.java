package turntable.proxy.dispatch;

import java.util.List;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * A bound query or write, ready to be sent to either engine. Cache it and share it between
 * sessions.
 */
public final class Statement {
  private final String text;
  private final List<String> searchPath;
  private final BoundStatement bound;
  private final long[] tableIds;

  /**
   * @param text what engine A binds again, with {@code bound}'s parameter types and dependencies
   * @param searchPath as Namespace.searchPath gave it
   */
  public Statement(String text, List<String> searchPath, BoundStatement bound) {
    this.text = text;
    this.searchPath = List.copyOf(searchPath);
    this.bound = bound;
    this.tableIds =
        bound.relations().stream()
            .filter(relation -> relation.definition() instanceof Definition.Table)
            .mapToLong(Relation::id)
            .distinct()
            .toArray();
  }

  public String text() {
    return text;
  }

  public List<String> searchPath() {
    return searchPath;
  }

  public BoundStatement bound() {
    return bound;
  }

  /** The stored tables that it reads or writes. The array must not be changed. */
  public long[] tableIds() {
    return tableIds;
  }
}
