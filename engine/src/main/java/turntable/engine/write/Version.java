package turntable.engine.write;

import turntable.engineapi.Request;

/** A committed version of a table, and a log position at which it exists. */
record Version(long number, long position) {
  static Version of(Request.Target target) {
    return new Version(target.head().version(), target.position());
  }
}
