package turntable.engine.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Call;
import turntable.engineapi.PlanHash;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Reply;
import turntable.engineapi.Slots;
import turntable.engineapi.StatementText;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Relation;

/** Keeps the engine's compiled statements by hash. */
public final class PlanCache {
  /** A guess at what a plan takes, besides what grows with its text. */
  private static final int PLAN_BYTES = 8 << 10;

  private static final int BYTES_PER_CHARACTER = 32;

  /** Decoded relations take about this many times their bytes. */
  private static final int RELATION_GROWTH = 8;

  private record OneText(PlanHash hash, long textId) {}

  private record Hashed(Relation relation, int bytes) {}

  private record Cached(Compiled statement, int bytes) {}

  private final QueryEngine engine;

  /** By {@link PlanHash}, or by {@link OneText}. */
  private final Cache<Record, Cached> plans;

  private final Cache<Encoded, Relation> relations;
  private final Cache<PlanHash, Hashed> relationsByHash;

  @SuppressWarnings("ArrayRecordComponent")
  private record Encoded(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Encoded(byte[] others) && Arrays.equals(bytes, others);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  public PlanCache(QueryEngine engine, long maxBytes) {
    this.engine = engine;
    this.plans =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher((Record _, Cached cached) -> cached.bytes())
            .executor(Runnable::run)
            .build();
    this.relations =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes / 4)
            .weigher((Encoded key, Relation _) -> key.bytes().length * RELATION_GROWTH)
            .executor(Runnable::run)
            .build();
    this.relationsByHash =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes / 4)
            .weigher((PlanHash _, Hashed known) -> known.bytes())
            .executor(Runnable::run)
            .build();
  }

  List<Relation> slots(Call call) {
    return call.slots().relations(this::decode);
  }

  private Relation decode(byte[] relation) {
    return relations.get(new Encoded(relation), key -> Slots.CODEC.fromBytes(key.bytes()));
  }

  /** Null if the slot does not bring it, and no earlier one has. */
  @Nullable Relation relationIn(ReadBatch.Slot slot) {
    byte[] encoded = slot.encoded();
    Hashed known =
        encoded == null
            ? relationsByHash.getIfPresent(slot.table())
            : relationsByHash.get(
                slot.table(), _ -> new Hashed(decode(encoded), encoded.length * RELATION_GROWTH));
    return known == null ? null : known.relation();
  }

  @Nullable Compiled find(PlanHash hash) {
    Cached cached = plans.getIfPresent(hash);
    return cached == null ? null : cached.statement();
  }

  Compiled get(Call call) {
    Cached cached = plans.getIfPresent(call.hash());
    if (cached != null) {
      return cached.statement();
    }
    OneText own = new OneText(call.hash(), call.textId());
    cached = plans.getIfPresent(own);
    if (cached == null) {
      if (call.text() == null) {
        throw new AgainException(Reply.Why.NOT_CACHED);
      }
      cached = new Cached(engine.compile(call.hash(), call.text()), weigh(call.text()));
      plans.put(cached.statement().forOneText() ? own : call.hash(), cached);
    }
    return cached.statement();
  }

  private static int weigh(StatementText text) {
    long characters =
        switch (text) {
          case StatementText.Postgres postgres ->
              postgres.form() instanceof StatementText.Plain(String sql) ? sql.length() : 0;
          case StatementText.Spark(Rewritten spark) -> spark.program().toString().length();
        };
    // A short text may expand to a huge plan, which shows in the memory that compiling it took.
    long bytes = Math.max(characters * BYTES_PER_CHARACTER, WorkMemory.largestStep());
    return Math.clamp(PLAN_BYTES + bytes, 0, Integer.MAX_VALUE);
  }
}
