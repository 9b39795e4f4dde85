package turntable.engine.batch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.blob.Guests;
import turntable.net.Address;
import turntable.net.Method;
import turntable.s3.Bucket;
import turntable.s3.Presigning;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.SqlType;

/**
 * What executors may ask of the batch node. A run's random id is the key to it while it runs. The
 * records that tasks carry are here too, as a codec cannot be made for a class among Spark's jars.
 */
public final class DoorProtocol {
  public static final Method<String, Guests.Pass> PASS =
      Method.of("door.pass", String.class, Guests.Pass.class);

  public static final Method<Sign, Presigning.Signed> SIGN =
      Method.of("door.sign", Sign.class, Presigning.Signed.class);

  /** Gives the same split in the files that hold its version now. */
  public static final Method<Renew, byte[]> RENEW =
      Method.of("door.renew", Renew.class, byte[].class);

  public static final Method<Deliver, Method.Nothing> DELIVER =
      Method.of("door.deliver", Deliver.class, Method.Nothing.class);

  public record Sign(String run, Presigning.Wish wish) {}

  public record Renew(String run, byte[] split) {}

  /** More of the rows of one attempt at a task, as Values encodes them. */
  public record Deliver(String run, long attempt, byte[] rows) {}

  /** How a task finds the door, and what it must know to be let in. */
  public record Way(Address door, String secret, @Nullable String authority, @Nullable Bucket s3) {}

  /**
   * What a task that writes files is told. {@code storedKeys} is a split of the whole table, if new
   * keys must not be in it.
   */
  public record Order(
      Rewritten text,
      byte[] parameters,
      long tableId,
      byte[] table,
      long position,
      long stamp,
      long firstId,
      byte @Nullable [] storedKeys) {}

  /** The types of the columns that a task reads. */
  public record Listed(List<SqlType> types) {}

  private DoorProtocol() {}
}
