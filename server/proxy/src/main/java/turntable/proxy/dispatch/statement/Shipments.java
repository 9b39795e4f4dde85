package turntable.proxy.dispatch.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.PlanHash;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Rewritten;

/**
 * Each plan's form for each engine. All statements with one plan share it, so it is rewritten and
 * sent once for all their tables.
 */
public final class Shipments {
  private static final int ENTRY_BYTES = 1 << 10;
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The plan for engine B, or else why there is none. */
  public record ForB(@Nullable Shipment shipment, @Nullable SqlException blocker) {}

  private record Zoned(PlanHash plan, ZoneId zone) {}

  private final Cache<PlanHash, Shipment> forA =
      Caffeine.newBuilder()
          .maximumSize(MAX_BYTES / ENTRY_BYTES / 2)
          .executor(Runnable::run)
          .build();
  private final Cache<Zoned, ForB> forB =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES)
          .weigher(Shipments::weigh)
          .executor(Runnable::run)
          .build();

  public Shipment forA(Statement statement) {
    statement.requireNoTriggers();
    return forA.get(statement.planHash(), hash -> new Shipment(hash, null));
  }

  public ForB forB(Statement statement, ZoneId sessionZone) {
    statement.requireNoTriggers();
    Zoned key =
        new Zoned(
            statement.planHash(),
            statement.bound().volatility() == ScalarFunction.Volatility.IMMUTABLE
                ? ZoneOffset.UTC
                : sessionZone);
    ForB known = forB.getIfPresent(key);
    if (known == null) {
      known = rewrite(statement, key.zone());
      forB.put(key, known);
    }
    return known;
  }

  private static ForB rewrite(Statement statement, ZoneId zone) {
    try {
      Rewritten rewritten = Rewriter.rewrite(statement.shipped(), zone);
      return new ForB(new Shipment(PlanHash.of(rewritten), rewritten), null);
    } catch (SqlException refusal) {
      if (refusal.state() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw refusal;
      }
      return new ForB(null, refusal);
    }
  }

  private static int weigh(Zoned key, ForB plan) {
    Rewritten rewritten = plan.shipment() == null ? null : plan.shipment().rewritten();
    return 2 * ENTRY_BYTES + (rewritten == null ? 0 : rewritten.program().toString().length());
  }
}
