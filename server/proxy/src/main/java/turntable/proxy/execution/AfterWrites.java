package turntable.proxy.execution;

import java.util.function.Function;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.trigger.EventQueue;

/** The work that writes set off, such as the checks and actions of foreign keys. */
public interface AfterWrites {
  /** Whether this write may set any off. It then never commits at its writer. */
  boolean follow(CachedPlan write, Entries entries);

  /** For one statement. The work runs through the executor, as {@link Execution.Inner}. */
  Queue newQueue(Executor executor);

  /** What the writes of one statement, and of those inside it, have left to do. */
  interface Queue {
    /** Has {@code send} run a write, and queues the work that its changes call for. */
    Result watch(Confirmed write, Invocation invocation, Function<Invocation, Result> send);

    /** Where triggers wait for their turn. */
    EventQueue events();

    /** Works through the queue. What is deferred is left with the transaction. */
    void finishStatement();

    /** Does what the transaction has put off: all, or else what is no longer deferred. */
    void runDeferred(boolean all);
  }
}
