package turntable.engine.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.dialectb.DialectB;
import turntable.engineapi.Call;
import turntable.engineapi.PlanHash;
import turntable.engineapi.Reply;
import turntable.engineapi.Slots;
import turntable.engineapi.StatementText;
import turntable.kernel.Resources;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.SavedSources;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;

/** Compiles statements in this engine's dialect, and keeps their plans by hash. */
public final class PlanCache {
  /** A guess at what a plan takes, besides what grows with its text. */
  private static final int PLAN_BYTES = 8 << 10;

  private static final int BYTES_PER_CHARACTER = 32;

  /** Decoded relations take about this many times their bytes. */
  private static final int RELATION_GROWTH = 8;

  private record Cached(Compiled statement, int bytes) {}

  private final Engine engine;
  private final Resources resources;
  private final Cache<PlanHash, Cached> plans;
  private final Cache<EncodedSlots, List<Relation>> slots;

  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedSlots(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof EncodedSlots(byte[] others) && Arrays.equals(bytes, others);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  public PlanCache(Engine engine, Resources resources, long maxBytes) {
    this.engine = engine;
    this.resources = resources;
    this.plans =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher((PlanHash _, Cached cached) -> cached.bytes())
            .executor(Runnable::run)
            .build();
    this.slots =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes / 4)
            .weigher((EncodedSlots key, List<Relation> _) -> key.bytes().length * RELATION_GROWTH)
            .executor(Runnable::run)
            .build();
  }

  List<Relation> slots(Call call) {
    return slots.get(new EncodedSlots(call.slots()), key -> Slots.decode(key.bytes()));
  }

  Compiled get(Call call) {
    Cached cached = plans.getIfPresent(call.hash());
    if (cached == null) {
      if (call.text() == null) {
        throw new AgainException(Reply.Why.NOT_CACHED);
      }
      cached = compile(call.hash(), call.text());
      plans.put(call.hash(), cached);
    }
    return cached.statement();
  }

  private Cached compile(PlanHash hash, StatementText text) {
    return switch (text) {
      case StatementText.Postgres postgres -> {
        requireDialectOf(Engine.A);
        BoundStatement bound = SavedSources.split(bind(postgres));
        if (!PlanHash.of(bound).equals(hash)) {
          throw new IllegalStateException(
              "the statement means something else here than at the proxy");
        }
        yield new Cached(
            plan(bound.program(), bound.sources()),
            postgres.form() instanceof StatementText.Plain(String sql) ? weigh(sql) : PLAN_BYTES);
      }
      case StatementText.Spark(Rewritten spark) -> {
        requireDialectOf(Engine.B);
        yield new Cached(
            plan(DialectB.compile(spark), spark.sources()), weigh(spark.program().toString()));
      }
    };
  }

  private static int weigh(String text) {
    return Math.clamp(
        PLAN_BYTES + (long) text.length() * BYTES_PER_CHARACTER, 0, Integer.MAX_VALUE);
  }

  private void requireDialectOf(Engine speaker) {
    if (engine != speaker) {
      throw new IllegalStateException(
          "engine " + engine + " was sent the dialect of engine " + speaker);
    }
  }

  private static BoundStatement bind(StatementText.Postgres text) {
    SessionValues session = SessionValues.of(bindAsWritten(text));
    return session.asParameters(text.parameters().size() - session.calls().size());
  }

  private static BoundStatement bindAsWritten(StatementText.Postgres text) {
    Namespace names = new Names(text.names(), text.searchPath());
    return switch (text.form()) {
      case StatementText.Plain(String sql) ->
          Binder.bind((Statement.Plannable) Parser.parseStatement(sql), names, text.parameters());
      case StatementText.CopyInto(Relation table, List<String> columns) ->
          Binder.bindCopy(table, columns, names);
      case StatementText.InsertInto(Relation table, String query) ->
          Binder.bindInsertInto(
              table, (Query) Parser.parseStatement(query), names, text.parameters());
    };
  }

  private Compiled plan(Program<Plan> program, List<Source> sources) {
    return new Compiled(program.map(query -> new PlannedQuery(query, sources, resources)), sources);
  }

  /** Only what the statement named at the proxy, so that each name resolves as it did there. */
  private record Names(List<Relation> relations, List<String> searchPath) implements Namespace {
    private static final String TEMPORARY = "pg_temp";

    @Override
    public @Nullable Relation find(String schema, String name) {
      for (Relation relation : relations) {
        boolean inSchema =
            relation.schema().equals(schema)
                || (schema.equals(TEMPORARY) && relation.schema().startsWith(TEMPORARY));
        if (inSchema && relation.name().equals(name)) {
          return relation;
        }
      }
      return null;
    }
  }
}
