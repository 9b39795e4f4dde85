package turntable.engine.write.lock;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;

/** Who is waiting for a lock on this node, and what may end their waits early. */
public record Waits(
    Deadlocks deadlocks, CatalogWatch catalog, Map<Long, EngineProtocol.LockWait> byRequest) {
  public Waits(Services services) {
    this(new Deadlocks(services), new CatalogWatch(services.catalog()), new ConcurrentHashMap<>());
  }
}
