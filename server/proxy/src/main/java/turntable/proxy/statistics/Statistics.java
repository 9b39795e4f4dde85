package turntable.proxy.statistics;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Relation;

/** This proxy's counts, and the way to those of the others. Safe for several threads. */
public final class Statistics {
  /** Puts a question to the other proxies. An answer is empty if none came. */
  public interface Peers {
    <Q, R> List<Optional<R>> ask(Method<Q, R> method, Q request);
  }

  record Listing(List<Usage> all) {}

  private static final Method<Method.Nothing, Listing> LIST =
      Method.of("proxy.statistics", Method.Nothing.class, Listing.class);
  private static final Method<Method.Nothing, Method.Nothing> RESET =
      Method.of("proxy.resetStatistics", Method.Nothing.class, Method.Nothing.class);

  /** As many as PostgreSQL keeps. One usually takes 2 KB, and at most 12. */
  static final int MAX_LINES = 5_000;

  private final Peers peers;
  private final Cache<Family.Key, Family> families =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_LINES)
          .weigher((Family.Key _, Family family) -> Math.max(1, family.size()))
          .removalListener((Family.@Nullable Key _, @Nullable Family family, RemovalCause _) ->
              requireNonNull(family).forget())
          .build();

  public Statistics(Transport transport, Peers peers) {
    this.peers = peers;
    transport.serveBlocking(LIST, _ -> local());
    transport.serveBlocking(
        RESET,
        _ -> {
          families.invalidateAll();
          return Method.NOTHING;
        });
  }

  /** Where this role's runs of the statement are counted. */
  public Line lineOf(Statement statement, long role, long database, boolean bySubscription) {
    return lineOf(
        statement, statement.bound().relations(), () -> statement, role, database, bySubscription);
  }

  /** For one like {@code statement} on the tables of these slots, which {@code own} makes. */
  public Line lineOf(
      Statement statement,
      List<Relation> slots,
      Supplier<Statement> own,
      long role,
      long database,
      boolean bySubscription) {
    Family family = (Family) statement.counts().get();
    // The cache must hear of some runs, or it would take a busy statement for an unused one.
    if (family == null
        || !family.serves(role, database, bySubscription)
        || ThreadLocalRandom.current().nextInt(64) == 0) {
      long shape = family == null ? Family.shapeOf(statement) : family.key.shape();
      family = families.get(new Family.Key(role, database, bySubscription, shape), Family::new);
      statement.counts().set(family);
    }
    Line line = family.find(slots);
    if (line == null) {
      line = family.add(own.get());
      // Weighs it again.
      families.asMap().replace(family.key, family, family);
    }
    return line;
  }

  private Listing local() {
    return new Listing(families.asMap().values().stream().flatMap(Family::read).toList());
  }

  /** The sum over every proxy that answers. */
  public List<Usage> everywhere(Runnable ifIncomplete) {
    List<Optional<Listing>> others = peers.ask(LIST, Method.NOTHING);
    if (others.contains(Optional.empty())) {
      ifIncomplete.run();
    }
    return Usage.merge(
        Stream.concat(others.stream().flatMap(Optional::stream), Stream.of(local()))
            .flatMap(listing -> listing.all().stream())
            .toList());
  }

  public void resetEverywhere() {
    families.invalidateAll();
    if (peers.ask(RESET, Method.NOTHING).contains(Optional.empty())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "a proxy did not answer, and may have kept its counts");
    }
  }
}
