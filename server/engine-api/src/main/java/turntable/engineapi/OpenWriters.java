package turntable.engineapi;

import turntable.net.Method;

/**
 * Asks a table's writer which transactions are writing it. A node that knows this request also
 * notices an index that was made or dropped beside them.
 */
public record OpenWriters(long tableId) {
  public static final int SINCE_VERSION = 7;

  public static final Method<OpenWriters, long[]> METHOD =
      Method.of("engine.openWriters", OpenWriters.class, long[].class);
}
