package turntable.engine.run;

import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;

/**
 * All that an engine has to supply: it compiles text in its dialect into queries. Snapshots, staged
 * changes, locks, constraints, commits and the fence are the node's, and the same for every engine.
 * See docs/adding-an-engine.md.
 */
public interface QueryEngine extends AutoCloseable {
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

  @Override
  void close();
}
