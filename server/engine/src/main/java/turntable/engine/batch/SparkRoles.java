package turntable.engine.batch;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Transport;
import turntable.table.Tables;

/** The service by which Spark's jars start the nodes of its cluster. */
public interface SparkRoles {
  /** The ports that each role takes, from its own on. */
  int BATCH_PORTS = 6;

  int WORKER_PORTS = 4;

  /**
   * What both roles are given.
   *
   * @param host the address to listen on
   * @param secret the cluster's, which never leaves the node
   * @param settings the operator's, for Spark
   * @param jars the product's
   */
  record Host(
      Member self,
      String host,
      Catalog catalog,
      Path scratch,
      byte[] secret,
      boolean encrypted,
      Map<String, String> settings,
      List<Path> jars) {}

  /**
   * What the batch node is given besides.
   *
   * @param door its port for executors
   * @param authority the certificate by which executors know the nodes, or null without TLS
   * @param executorMb each executor's heap, or 0 on the operator's own cluster
   * @param planned false if its last process failed
   */
  record Batch(
      Transport transport,
      Transport door,
      byte[] doorSecret,
      @Nullable String authority,
      Tables tables,
      BlobStore store,
      int executorMb,
      boolean planned) {}

  /** Returns once the node serves. The caller joins the fleet for it. */
  AutoCloseable batchNode(Host host, Batch batch);

  AutoCloseable worker(Host host, int cores, int executorMb);
}
