package turntable.proxy.execution;

import java.time.ZoneId;
import turntable.proxy.session.Session;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;

/**
 * The environment of a statement that may change settings as it runs. Only its literals go by those
 * that it began with.
 */
record PresentSettings(Environment base, Session session) implements Environment.Forwarding {
  @Override
  public ZoneId timeZone() {
    return session.settings().values().zone();
  }

  @Override
  public IntervalStyle intervalStyle() {
    return session.settings().values().intervalStyle();
  }

  @Override
  public Environment forLiterals() {
    return base.forLiterals();
  }
}
