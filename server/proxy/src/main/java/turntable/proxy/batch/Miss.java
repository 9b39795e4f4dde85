package turntable.proxy.batch;

/** Why a statement ran on its session's own thread. */
public enum Miss {
  /** Its session or its transaction has state that batches do not allow, or was busy. */
  SESSION,
  /** Its request is not one whole statement, with at most a BEGIN before it. */
  MESSAGES,
  /** It is a command, a write that is not by key, or a statement that needs more than tables. */
  KIND,
  /** No such statement has run under this role and these definitions. */
  NEW,
  /** Its socket is moving to another network thread. */
  SEAT,
  /** Its shape or a table is not cleared by the drift checks. */
  DRIFT,
  /** Its definitions changed meanwhile, or another wants one of its tables. */
  DEFINITIONS,
  /** It, or others like it, took too much time or gave too many rows. */
  SIZE,
  /** It is a write, and it or others like it met a lock, an error, a flip or no row. */
  ROWS,

  /** Its engine lacks the plan. */
  PLAN,
  /** It failed, was cancelled or refused, or a node did not answer. */
  TROUBLE
}
