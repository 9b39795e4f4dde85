package turntable.proxy.execution;

import java.time.ZoneId;
import turntable.proxy.session.StatementHost;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;

/**
 * The environment of a statement that may change settings as it runs. Only its literals go by those
 * that it began with.
 */
record PresentSettings(Environment base, StatementHost host) implements Environment.Forwarding {
  @Override
  public ZoneId timeZone() {
    return host.settings().zone();
  }

  @Override
  public IntervalStyle intervalStyle() {
    return host.settings().intervalStyle();
  }

  @Override
  public Environment forLiterals() {
    return base.forLiterals();
  }
}
