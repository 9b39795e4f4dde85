package turntable.engine.run;

import java.nio.file.Path;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;

/**
 * All that an engine has to supply: it compiles text in its dialect into queries. Snapshots, staged
 * changes, locks, constraints, commits and the fence are the node's, and the same for every engine.
 * See docs/develop/engines.md.
 */
public interface QueryEngine extends AutoCloseable {
  /** The service that the jars of an engine which is not built in provide. */
  interface Factory {
    /**
     * Returns once the engine can answer promptly. It may keep temporary files in {@code scratch}.
     */
    QueryEngine start(Path scratch);
  }

  /**
   * Compiles each query of a statement. The result is cached, and serves all tables of the same
   * column types.
   */
  Compiled compile(PlanHash hash, StatementText text);

  /**
   * Changes whenever the engine's answers might. A pass of the drift checks counts only under the
   * version that gave it.
   */
  long version();

  /**
   * Whether queries run on threads of the engine's own, so that a drift check must be charged for
   * all the time that it takes.
   */
  default boolean computesElsewhere() {
    return true;
  }

  @Override
  void close();
}
