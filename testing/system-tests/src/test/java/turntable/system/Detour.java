package turntable.system;

import java.util.List;
import java.util.stream.Stream;

/** Another path for the same statements. A {@link Replay} takes it. */
public enum Detour {
  /** Each query or write is prepared, and then executed. */
  PREPARED,
  /** Each request is one string, which starts by preparing something else. */
  AFTER_PREPARE,
  /** No query or write is the only one before its Sync. */
  PIPELINE,
  /** Each statement is described first, and its results are binary. */
  BINARY,
  /** Each query, write or schema change is the body of a function. */
  FUNCTION,
  /** Each query is read through a cursor. */
  CURSOR,
  /** Each table has row triggers that do nothing. */
  TRIGGER,
  /** Each table has a check that calls a function. */
  CHECK,
  /** Each lone query is sent three times, so that its last run can be in a batch. */
  REPEATED,

  /** Each write that is sent by itself is first run and rolled back, and so can be in a batch. */
  REHEARSED;

  /** Those that {@code -Ddetours} matches, or all. */
  public static List<Detour> chosen() {
    return Stream.of(values())
        .filter(detour -> detour.name().matches(System.getProperty("detours", ".*")))
        .toList();
  }
}
