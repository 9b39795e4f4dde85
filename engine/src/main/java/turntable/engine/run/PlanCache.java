package turntable.engine.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.dialectb.DialectB;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.StatementText;
import turntable.kernel.Resources;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.SavedSources;
import turntable.sql.plan.Source;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;

/** Compiles statements in this engine's dialect, and keeps them by their hash. */
public final class PlanCache {
  /** A guess at what a compiled statement takes, besides what grows with its text. */
  private static final int PLAN_BYTES = 8 << 10;

  private static final int BYTES_PER_CHARACTER = 32;

  /**
   * A statement of engine B holds only its relations, as all tables of one schema share its plans.
   */
  private static final int SHARING_BYTES = 1 << 10;

  private record Cached(Compiled statement, int bytes) {}

  private final Engine engine;
  private final Resources resources;
  private final Cache<StatementText.Hash, Cached> statements;
  private final Cache<Rewritten, Compiled> sparkPlans;
  private final Cache<Relation, Relation> relations =
      Caffeine.newBuilder().maximumSize(100_000).executor(Runnable::run).build();

  public PlanCache(Engine engine, Resources resources, long maxBytes) {
    this.engine = engine;
    this.resources = resources;
    this.statements =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher((StatementText.Hash _, Cached cached) -> cached.bytes())
            .executor(Runnable::run)
            .build();
    this.sparkPlans =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher((Rewritten text, Compiled _) -> weigh(text.program().toString()))
            .executor(Runnable::run)
            .build();
  }

  public Compiled get(Call call) {
    Cached cached = statements.getIfPresent(call.hash());
    if (cached == null) {
      if (call.text() == null) {
        throw new AgainException(Reply.Why.NOT_CACHED);
      }
      cached = compile(call.text());
      statements.put(call.hash(), cached);
    }
    return cached.statement();
  }

  private Cached compile(StatementText text) {
    List<Relation> slots =
        text.slots().stream().map(relation -> relations.get(relation, same -> same)).toList();
    return switch (text.dialect()) {
      case StatementText.Postgres postgres -> {
        requireDialectOf(Engine.A);
        BoundStatement bound = SavedSources.split(bind(postgres));
        if (!bound.relations().equals(slots)) {
          throw new IllegalStateException(
              "the statement names other relations here than at the proxy");
        }
        yield new Cached(
            new Compiled(
                plan(bound.program(), bound.sources()), bound.sources(), slots, text.shape()),
            postgres.form() instanceof StatementText.Plain(String sql) ? weigh(sql) : PLAN_BYTES);
      }
      case StatementText.Spark(Rewritten rewritten) -> {
        requireDialectOf(Engine.B);
        Compiled shared =
            sparkPlans.get(
                rewritten,
                spark ->
                    new Compiled(
                        plan(DialectB.compile(spark), spark.sources()),
                        spark.sources(),
                        List.of(),
                        0));
        int bytes = SHARING_BYTES + weigh(rewritten.program().toString()) / BYTES_PER_CHARACTER;
        yield new Cached(
            new Compiled(shared.program(), shared.sources(), slots, text.shape()), bytes);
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

  private Program<PlannedQuery> plan(Program<Plan> program, List<Source> sources) {
    return program.map(query -> new PlannedQuery(query, sources, resources));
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
