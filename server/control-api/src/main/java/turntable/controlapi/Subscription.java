package turntable.controlapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;
import turntable.net.Method.Nothing;
import turntable.net.Secrets;

/**
 * A PostgreSQL server whose tables the controller copies and follows.
 *
 * @param connection libpq's connection string, which may hold a password
 * @param slot the replication slot, or null if it has been given up
 * @param start the slot's position when the subscription was made
 */
public record Subscription(
    long id,
    String name,
    String database,
    String owner,
    String connection,
    List<String> publications,
    @Nullable String slot,
    long start,
    boolean copiesData,
    boolean acceptsCollation,
    boolean enabled) {
  /** Keyed by name. */
  public static final RecordType<Subscription> TYPE =
      new RecordType<>("subscription", Subscription.class);

  /** A session with this name logs in by {@link #password}, and not by its role's. */
  public static final String APPLICATION = "turntable subscription";

  /** With its id, names the schema that holds its progress. */
  public static final String SCHEMA_PREFIX = "turntable_subscription_";

  /** Both check the source, and answer with the slot's position. The first makes the slot. */
  public static final Method<Subscription, Answer> CREATE_SLOT = errand("createSlot");

  public static final Method<Subscription, Answer> USE_SLOT = errand("useSlot");

  /** Drops the slot and the table of progress. */
  public static final Method<Subscription, Answer> DISCARD = errand("discard");

  public static final Method<Subscription, Answer> COMPARE = errand("compare");
  public static final Method<Subscription, Answer> CUT_OVER = errand("cutOver");
  public static final Method<Subscription, Answer> FREEZE_AND_CUT_OVER = errand("freezeAndCutOver");
  public static final Method<Subscription, Answer> CUT_OVER_UNCOMPARED =
      errand("cutOverUncompared");

  /** Both take a subscription's id, and speak of the errand that is running for it. */
  public static final Method<Long, Nothing> STILL_WANTED =
      Method.of("subscription.stillWanted", Long.class, Nothing.class);

  public static final Method<Long, Nothing> GIVE_UP =
      Method.of("subscription.giveUp", Long.class, Nothing.class);

  /**
   * Whether a controller has an errand for the subscription with this id, and has not given it up.
   */
  public static final Method<Long, Boolean> BUSY =
      Method.of("subscription.busy", Long.class, Boolean.class);

  /** How long an errand that has failed tries to undo its work. */
  public static final Duration LONGEST_UNDO = Duration.ofSeconds(30);

  public static final Method<Nothing, Statuses> STATUS =
      Method.of("subscription.status", Nothing.class, Statuses.class);

  /** Rows of text, or an error with its SQLSTATE. */
  public record Answer(List<List<String>> rows, @Nullable String state, String message) {}

  /** One row of turntable.subscriptions. {@code lagSeconds} is null while it is unknown. */
  public record Status(
      long id,
      String state,
      int tablesCopied,
      int tables,
      String position,
      @Nullable Double lagSeconds,
      @Nullable String error) {}

  /** Of the subscriptions that are running. */
  public record Statuses(List<Status> all) {}

  private static Method<Subscription, Answer> errand(String name) {
    return Method.of("subscription." + name, Subscription.class, Answer.class);
  }

  public static String password(String clusterSecret) {
    return HexFormat.of().formatHex(Secrets.derive(clusterSecret.getBytes(UTF_8), APPLICATION));
  }

  public Subscription with(String connection, @Nullable String slot, long start, boolean enabled) {
    return new Subscription(
        id,
        name,
        database,
        owner,
        connection,
        publications,
        slot,
        start,
        copiesData,
        acceptsCollation,
        enabled);
  }

  public Subscription switched(boolean on) {
    return with(connection, slot, start, on);
  }

  @Override
  public String toString() {
    return name;
  }
}
