package turntable.proxy.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Interner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.StatementText;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.Source;
import turntable.sql.schema.DefinitionSizes;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/**
 * The plans of the statements seen most, within a share of the heap. A stale one is replaced when
 * next used.
 */
public final class PlanCache {
  /** {@code declared} holds the parameter types that were given, not those inferred. */
  public record Key(String text, List<SqlType> declared, NameContext scope) {}

  /**
   * What a plan costs when its trees are shared: its text twice, its names and its result's
   * columns.
   */
  private static final int BYTES_PER_PLAN = 3_000;

  /** An estimate of what trees cost, with their rewritten form. */
  private static final int TREE_BYTES_PER_CHARACTER = 50;

  private static final int SHARED_BYTES_PER_CHARACTER = 2;

  /** Longer statements are bulk inserts, which seldom come twice. */
  private static final int MAX_TEXT_LENGTH = 1 << 16;

  /** More than the views and wide tables of everyday statements add. */
  private static final int LEAST_EXCESS_BYTES = 256 << 10;

  private static final int USUAL_DEFINITION_BYTES = 8 << 10;

  /** A larger plan that a template has made is cached by its weight. */
  private static final int MAX_BUSY_BYTES = 8 << 10;

  private record Weighed(CachedPlan plan, int bytes) {}

  private final Cache<Key, Weighed> plans;

  /**
   * Plans with trees of their own that have not been asked for again. Most never are, and would
   * otherwise fill the whole share.
   */
  private final Cache<Key, Weighed> usedOnce;

  private final Templates templates;
  private final BusyPlans busy;
  private final Cache<RoutineCall, RoutineCode> routines;
  private final Interner<Program<Plan>> programs = Interner.newWeakInterner();
  private final Interner<List<Source>> sources = Interner.newWeakInterner();
  private final Interner<List<BoundStatement.ResultColumn>> results = Interner.newWeakInterner();

  public PlanCache(long maxBytes) {
    templates = new Templates(maxBytes / 8, TREE_BYTES_PER_CHARACTER);
    busy = new BusyPlans(maxBytes / 8 / MAX_BUSY_BYTES);
    plans = cacheOf(maxBytes);
    routines =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .softValues()
            .maximumWeight(maxBytes / 2)
            .weigher((RoutineCall call, RoutineCode _) -> bytesOfUnshared(call.routine().body()))
            .build();
    usedOnce = cacheOf(maxBytes / 8);
  }

  private static Cache<Key, Weighed> cacheOf(long maxBytes) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(maxBytes)
        .weigher((Key _, Weighed entry) -> entry.bytes())
        .build();
  }

  /** An estimate of what a statement with trees of its own keeps alive. */
  public static int bytesOfUnshared(String text) {
    return BYTES_PER_PLAN + TREE_BYTES_PER_CHARACTER * text.length();
  }

  public static boolean admits(String text) {
    return text.length() <= MAX_TEXT_LENGTH;
  }

  public RoutineCode codeOf(RoutineCall call) {
    return routines.get(call, _ -> new RoutineCode(call.name(), call.routine()));
  }

  /** A plan that may be stale. */
  public @Nullable CachedPlan find(Key key) {
    CachedPlan made = busy.find(key);
    if (made != null) {
      return made;
    }
    Weighed entry = plans.getIfPresent(key);
    if (entry == null) {
      entry = usedOnce.asMap().remove(key);
      if (entry == null) {
        return null;
      }
      plans.asMap().putIfAbsent(key, entry);
    }
    return entry.plan();
  }

  /**
   * The plan that the same statement on similar tables shows it to have. Null if it has to be
   * bound.
   */
  public @Nullable CachedPlan likeOthers(Key key, Names names) {
    CachedPlan plan = templates.apply(key, names);
    if (plan == null) {
      return null;
    }
    if (BYTES_PER_PLAN + SHARED_BYTES_PER_CHARACTER * key.text().length() > MAX_BUSY_BYTES
        || plan.statement().slots().distinct().stream()
            .anyMatch(table -> table.length > USUAL_DEFINITION_BYTES)) {
      put(key, plan, SHARED_BYTES_PER_CHARACTER);
    } else {
      plans.invalidate(key);
      busy.offer(key, plan);
    }
    return plan;
  }

  /** Whether the same statement on any tables of the same structure has this plan too. */
  public boolean isTemplate(Key key, CachedPlan plan, Names names) {
    CachedPlan made = templates.apply(key, names);
    return made != null && made.written().equals(plan.written());
  }

  /** A plan that {@link #isTemplate}, with these tables in its slots. */
  public CachedPlan on(CachedPlan template, String text, List<Relation> slots, Names names) {
    return templates.on(template, text, slots, names);
  }

  public TableArguments.Argument argumentOf(Relation table) {
    return templates.argumentOf(table);
  }

  /** An estimate of what a plan keeps alive, if it shares nothing. */
  public static long bytesOf(Key key, CachedPlan plan) {
    return bytesOfUnshared(key.text()) + excessBytes(key, plan) + definitionBytes(plan);
  }

  /**
   * Caches a statement. Its trees name tables only by slot, so it shares them with the same
   * statement on similar tables.
   */
  @SuppressWarnings(
      "ReferenceEquality") // Getting the same instance back says that it is the first.
  public CachedPlan add(Key key, BoundStatement bound, Names names) {
    Program<Plan> program = programs.intern(bound.program());
    BoundStatement shared =
        new BoundStatement(
            program,
            sources.intern(bound.sources()),
            bound.relations(),
            bound.dependencies(),
            bound.parameters(),
            results.intern(bound.results()),
            bound.volatility(),
            bound.uses());
    CachedPlan plan = new CachedPlan(new StatementText.Plain(key.text()), shared, names);
    put(
        key,
        plan,
        program == bound.program() ? TREE_BYTES_PER_CHARACTER : SHARED_BYTES_PER_CHARACTER);
    if (excessBytes(key, plan) == 0) {
      templates.learn(key, plan, names);
    }
    return plan;
  }

  /** Caches a plan that shares nothing with others. */
  public CachedPlan add(Key key, CachedPlan plan) {
    put(key, plan, TREE_BYTES_PER_CHARACTER * (1 + plan.steps().size()));
    return plan;
  }

  /** What its trees take if views, copied operands or constants make them far outgrow its text. */
  private static long excessBytes(Key key, CachedPlan plan) {
    long[] bytes = {0};
    for (Plan query : plan.bound().program().queries()) {
      boolean _ =
          Plans.anyExpression(
              query,
              expr -> {
                bytes[0] +=
                    TREE_BYTES_PER_CHARACTER
                        + (expr instanceof Expr.Constant constant
                            ? ValueSizes.of(constant.value())
                            : 0);
                return false;
              });
    }
    return bytes[0] > bytesOfUnshared(key.text()) + LEAST_EXCESS_BYTES ? bytes[0] : 0;
  }

  /** What its unusually large definitions take, which the mirror could otherwise let go. */
  static long definitionBytes(CachedPlan plan) {
    return plan.written().dependencies().stream()
        .mapToLong(relation -> DefinitionSizes.of(relation.definition()))
        .filter(bytes -> bytes > USUAL_DEFINITION_BYTES)
        .sum();
  }

  private void put(Key key, CachedPlan plan, int bytesPerCharacter) {
    long bytes =
        BYTES_PER_PLAN
            + (long) bytesPerCharacter * key.text().length()
            + excessBytes(key, plan)
            + definitionBytes(plan);
    busy.forget(key);
    Weighed entry = new Weighed(plan, Math.clamp(bytes, 0, Integer.MAX_VALUE));
    if (bytesPerCharacter == SHARED_BYTES_PER_CHARACTER) {
      plans.put(key, entry);
    } else if (plans.asMap().replace(key, entry) == null) {
      usedOnce.put(key, entry);
    }
  }
}
