package turntable.proxy.dispatch;

import turntable.catalog.api.ReadPoint;

/** Is asked whenever a statement is about to go to engine B, also after a flip or a failure. */
public interface EngineGuard {
  EngineGuard NONE = _ -> true;

  /**
   * Whether a read may run on B. For a write that may not, this throws: RerunException once the
   * table is back on A, or else the client's error.
   */
  boolean admitsB(ReadPoint point);
}
