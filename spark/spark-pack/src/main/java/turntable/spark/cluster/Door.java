package turntable.spark.cluster;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import turntable.blob.FileToken;
import turntable.blob.Guests;
import turntable.engine.batch.DoorProtocol;
import turntable.engine.batch.SparkRoles;
import turntable.engineapi.Values;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.s3.S3Store;
import turntable.spark.engine.SparkRun;
import turntable.table.format.FileName;
import turntable.table.read.Split;

/** The batch node's end of the {@link DoorProtocol}. */
final class Door {
  /** An executor asks for a new one each minute, so clocks may differ by the rest. */
  private static final Duration TOKEN_LIFE = Duration.ofMinutes(15);

  /** The starts of the names that one run's tasks may read, and create. */
  record Grant(Set<String> read, List<String> create) {}

  private final Map<String, Grant> grants = new ConcurrentHashMap<>();
  private final DoorProtocol.Way way;

  Door(SparkRoles.Host host, SparkRoles.Batch batch) {
    way =
        new DoorProtocol.Way(
            Guests.doorOf(host.self().address()),
            HexFormat.of().formatHex(batch.doorSecret()),
            batch.authority(),
            batch.store() instanceof S3Store s3 ? s3.bucket() : null);
    Transport door = batch.door();
    if (batch.store() instanceof S3Store s3) {
      door.serveBlocking(DoorProtocol.SIGN, sign -> s3.presign(sign.wish(), rightsOf(sign.run())));
    } else {
      door.serveBlocking(
          DoorProtocol.PASS,
          run -> Guests.Pass.with(FileToken.issue(rightsOf(run), host.secret()), host.catalog()));
    }
    door.serveBlocking(
        DoorProtocol.RENEW,
        renew -> {
          Split split = Split.fromBytes(renew.split());
          if (!rightsOf(renew.run()).read().contains(FileName.folderOf(split.tableId()))) {
            throw refusal("the job does not read that table");
          }
          return batch.tables().renew(split).toBytes();
        });
    door.serveBlocking(
        DoorProtocol.DELIVER,
        rows -> {
          FileToken.Rights _ = rightsOf(rows.run());
          SparkRun.withId(rows.run()).collect(rows.attempt(), Values.decodeRows(rows.rows()));
          return Method.NOTHING;
        });
  }

  /** Lets the run's tasks in, until it ends. */
  Link admit(SparkRun run, Grant grant) {
    if (grants.put(run.id(), grant) == null) {
      run.onEnd(() -> grants.remove(run.id()));
    }
    return Link.of(way, run.id(), grant.read().size());
  }

  private FileToken.Rights rightsOf(String run) {
    Grant grant = grants.get(run);
    if (grant == null) {
      throw refusal("the job has ended");
    }
    return new FileToken.Rights(
        List.copyOf(grant.read()),
        grant.create(),
        System.currentTimeMillis() + TOKEN_LIFE.toMillis());
  }

  private static RpcException refusal(String why) {
    return new RpcException(RpcException.Reason.HANDLER_FAILED, why);
  }
}
