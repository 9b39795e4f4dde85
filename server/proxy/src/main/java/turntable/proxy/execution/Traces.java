package turntable.proxy.execution;

import java.util.Map;
import turntable.proxy.session.StatementHost;

/**
 * How far a session has got with what no rollback undoes: its notices and its draws. A row that
 * waits to be written keeps this, so that what later rows have left can be taken back if it fails.
 */
record Traces(long notices, Map<Long, Long> draws) {
  static Traces now(StatementHost host) {
    return new Traces(host.notices().mark(), host.drawn().mark());
  }

  void dropLater(StatementHost host) {
    host.notices().dropAfter(notices);
    host.drawn().giveBackAfter(draws);
  }
}
