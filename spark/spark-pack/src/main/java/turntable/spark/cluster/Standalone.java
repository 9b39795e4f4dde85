package turntable.spark.cluster;

import org.apache.spark.deploy.master.Master;
import org.apache.spark.rpc.RpcEnv;
import turntable.engine.batch.SparkRoles;
import turntable.kernel.vector.Batch;

/** Starts the nodes of a standalone Spark cluster. Public because a node makes it by name. */
public final class Standalone implements SparkRoles {
  /** Unless the operator has a cluster, the master lives and dies with the driver. */
  @Override
  public AutoCloseable batchNode(Host host, Batch batch) {
    SparkSettings settings = new SparkSettings(host);
    RpcEnv master =
        settings.hasOutsideMaster()
            ? null
            : Master.startRpcEnvAndEndpoint(
                    host.self().address().host(),
                    settings.port(SparkSettings.MASTER_PORT),
                    settings.port(SparkSettings.MASTER_PAGES_PORT),
                    settings.ofDaemon())
                ._1();
    BatchNode node = new BatchNode(host, batch, settings);
    return () -> {
      node.close();
      if (master != null) {
        master.shutdown();
      }
    };
  }

  @Override
  public AutoCloseable worker(Host host, int cores, int executorMb) {
    return new WorkerNode(host, cores, executorMb);
  }
}
