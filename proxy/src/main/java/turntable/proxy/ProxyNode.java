package turntable.proxy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import turntable.catalog.api.Catalog;
import turntable.net.Transport;
import turntable.proxy.spi.Procedure;

/** One proxy. It answers clients from when its constructor returns until it is closed. */
public final class ProxyNode implements AutoCloseable {
  private final ProxySettings settings;
  private final Map<String, Procedure> procedures = new ConcurrentHashMap<>();

  public ProxyNode(Transport transport, Catalog catalog, ProxySettings settings) {
    this.settings = settings;
  }

  /** Offers {@code CALL turntable.name(...)} to administrators. */
  public void register(Procedure procedure) {
    procedures.put(procedure.name(), procedure);
  }

  public int sqlPort() {
    return settings.sqlPort();
  }

  @Override
  public void close() {
    procedures.clear();
  }
}
