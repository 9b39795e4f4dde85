package turntable.spark.cluster;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.Serializable;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.blob.Guests;
import turntable.engine.batch.DoorProtocol;
import turntable.engine.batch.DoorProtocol.Way;
import turntable.net.Credentials;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.codec.Codec;
import turntable.s3.Bucket;
import turntable.s3.S3Store;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.read.Split;
import turntable.table.read.SplitReader;

/**
 * How a task reaches the batch node and the stored files. It travels with the task.
 *
 * @param rights how many the run had by then, so that no task uses a token from before its own
 *     right
 */
record Link(String encodedWay, String run, int rights) implements Serializable {
  private static final Codec<Way> WAY = Codec.tagged(Way.class);

  /** Spark gives up on a silent driver after about as long. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration PASS_KEPT = Duration.ofMinutes(1);

  /** Each reader has its own, as a cached file is tied to the token that opened it. */
  private static final int CACHE_BYTES = 16 << 20;

  /** Tasks share these, as Spark gives them nothing else that lasts. */
  private static final class OfExecutor {
    static final Map<String, Network> NETWORKS = new ConcurrentHashMap<>();
    static final Cache<Link, BlobStore> STORES =
        Caffeine.newBuilder().expireAfterAccess(PASS_KEPT).build();
  }

  static Link of(Way way, String run, int rights) {
    return new Link(Base64.getEncoder().encodeToString(WAY.toBytes(way)), run, rights);
  }

  private Way way() {
    return WAY.fromBytes(Base64.getDecoder().decode(encodedWay));
  }

  private Network network() {
    return OfExecutor.NETWORKS.computeIfAbsent(
        encodedWay,
        _ ->
            new Network(
                null,
                Credentials.ofGuest(HexFormat.of().parseHex(way().secret()), way().authority())));
  }

  <Q, R> R call(Method<Q, R> method, Q request) {
    try {
      return Transport.await(
          network().call(way().door(), method, request, Deadline.after(PATIENCE)));
    } catch (RpcException e) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "an executor's call to the batch node failed: " + e.getMessage());
    }
  }

  FileStore files() {
    return new FileStore(
        OfExecutor.STORES.get(this, Link::openStore), new SharedCache(CACHE_BYTES));
  }

  SplitReader splits() {
    return new SplitReader(
        files(),
        split ->
            Split.fromBytes(
                call(DoorProtocol.RENEW, new DoorProtocol.Renew(run, split.toBytes()))));
  }

  private BlobStore openStore() {
    Bucket s3 = way().s3();
    return s3 == null
        ? Guests.store(network(), new Passes(this))
        : S3Store.ofGuest(s3, wish -> call(DoorProtocol.SIGN, new DoorProtocol.Sign(run, wish)));
  }

  /** Spark prints plans, and the parts in them, to its logs. */
  @Override
  public String toString() {
    return "Link";
  }

  private static final class Passes implements Guests.Passes {
    private record Kept(Guests.Pass pass, Deadline stale) {}

    private final Link link;
    private volatile @Nullable Kept kept;

    Passes(Link link) {
      this.link = link;
    }

    @Override
    public Guests.Pass current() {
      Kept last = kept;
      return last == null || last.stale().passed() ? renewed() : last.pass();
    }

    @Override
    public Guests.Pass renewed() {
      Guests.Pass pass = link.call(DoorProtocol.PASS, link.run());
      kept = new Kept(pass, Deadline.after(PASS_KEPT));
      return pass;
    }
  }
}
