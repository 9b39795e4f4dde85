package turntable.controlapi;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How the cluster reaches the sources of its adopted tables, by name. There is one such record. */
public record Lakes(Map<String, Lake> byName) {
  public static final RecordType<Lakes> TYPE = new RecordType<>("lakes", Lakes.class);
  public static final String KEY = "all";

  /**
   * An Iceberg REST catalog, an S3 service, or both.
   *
   * @param sealedKeys encrypted by the cluster's secret, which is in no backup
   */
  public record Lake(
      @Nullable String catalog,
      @Nullable String warehouse,
      @Nullable String s3Endpoint,
      String s3Region,
      String sealedKeys) {}

  public Lakes with(String name, Lake lake) {
    Map<String, Lake> all = new TreeMap<>(byName);
    all.put(name, lake);
    return new Lakes(all);
  }
}
