package turntable.proxy.planning;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.StatementText;
import turntable.engineapi.Values;
import turntable.metadata.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.PreparedText;
import turntable.sql.memory.Charge;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** A query or write as one session holds it. Its plan is replaced when it goes stale. */
public final class Planned implements Prepared {
  /**
   * What is bound.
   *
   * @param declared the parameter types that were given
   * @param aliases relations that go by another name in this statement
   */
  public record Recipe(StatementText.Form form, List<SqlType> declared, List<Relation> aliases) {
    public static Recipe of(String text, List<SqlType> declared) {
      return new Recipe(new StatementText.Plain(text), declared, List.of());
    }

    /** With the declared enums and domains as they now are. */
    Recipe under(Entries entries) {
      for (SqlType type : declared) {
        if (type.named() != null) {
          return new Recipe(form, declared.stream().map(entries::current).toList(), aliases);
        }
      }
      return this;
    }
  }

  private final String text;
  private Recipe recipe;
  private List<@Nullable Object> literals;
  private final boolean query;
  private boolean callsRoutines;
  private long[] tableIds;
  private List<SqlType> boundParameters;
  private @Nullable List<Field> fields;

  /**
   * Null between runs, so that thousands of sessions do not pin plans that the cache has let go.
   */
  private @Nullable CachedPlan plan;

  /**
   * Between runs, a plan that is too long for the cache. Soft references would fill the heap with
   * them.
   */
  private @Nullable WeakReference<CachedPlan> spare;

  private @Nullable Runnable uncount;

  /** For a plan of {@link OpenInserts}: the client's own recipe, and its parameters' types. */
  record Written(Recipe recipe, List<SqlType> parameters) {}

  private @Nullable Written written;

  /** Set if the recipe's text has literals as they were read when it was prepared. */
  private @Nullable PreparedText prepared;

  private boolean described;

  /** Whether its result may still change, as the client has yet to learn of it. */
  private boolean resultOpen;

  /** Whether the last try to bind it again after a schema change failed. */
  private boolean invalid;

  /**
   * {@code literals} are constants of the text that the recipe has as parameters; then the text has
   * none of its own.
   */
  Planned(String text, Recipe recipe, List<@Nullable Object> literals, CachedPlan plan) {
    this.text = text;
    this.recipe = recipe;
    this.literals = literals;
    this.plan = plan;
    this.callsRoutines = plan.callsRoutines();
    this.boundParameters = plan.parameters();
    this.tableIds = plan.statement().tableIds();
    this.query =
        !(plan.bound().program() instanceof Program.Write<Plan> write)
            || write.command().locksOnly();
    this.fields = answersWithRows(plan) ? plan.fields() : null;
  }

  /** It gets its plan when it next runs. */
  Planned(CarriedStatement.Bound carried) {
    this.text = carried.text();
    this.recipe = carried.recipe();
    this.literals = Values.decode(carried.literals());
    this.query = carried.query();
    this.tableIds = carried.tableIds();
    this.boundParameters = carried.boundParameters();
    this.fields = carried.fields();
    this.written = carried.written();
    this.prepared = carried.prepared() == null ? null : carried.prepared().in(text);
    this.described = carried.described();
  }

  /**
   * A statement that a batch has parsed, like {@code model} but on these tables. It gets its plan
   * when its session first runs it.
   */
  Planned(
      String text,
      Recipe recipe,
      List<@Nullable Object> literals,
      CachedPlan model,
      long[] tableIds,
      @Nullable List<Field> fields) {
    this.text = text;
    this.recipe = recipe;
    this.literals = literals;
    this.query = !model.writes();
    this.tableIds = tableIds;
    this.boundParameters = model.parameters();
    this.fields = fields;
    this.described = true;
  }

  /** Whether it is nothing but its text, with or without lifted literals. */
  public boolean isAsWritten() {
    return prepared == null
        && !invalid
        && recipe.aliases().isEmpty()
        && recipe.form() instanceof StatementText.Plain(String bound)
        && (hasLiterals() || bound.equals(text));
  }

  /** Whether its client knows it by these very types and columns. */
  boolean hasTypes(List<SqlType> ofPlan, @Nullable List<Field> result) {
    return boundParameters.equals(ofPlan) && Objects.equals(result, fields);
  }

  /** The types that its client gave in its Parse. */
  public List<SqlType> declared() {
    return hasLiterals() ? List.of() : recipeAsWritten().declared();
  }

  @Nullable Written written() {
    return written;
  }

  CarriedStatement carry() {
    return new CarriedStatement.Bound(
        text,
        recipe,
        Values.encode(literals),
        query,
        tableIds,
        boundParameters,
        fields,
        written,
        prepared == null ? null : CarriedStatement.Literals.of(prepared),
        described);
  }

  /** A SELECT does, even if it has no columns. */
  private static boolean answersWithRows(CachedPlan plan) {
    return !plan.fields().isEmpty()
        || !(plan.bound().program() instanceof Program.Write<Plan> write)
        || write.command().locksOnly()
        || write.enclosed();
  }

  @Override
  public String text() {
    return text;
  }

  @Override
  public List<SqlType> parameters() {
    if (written != null) {
      return written.parameters();
    }
    return literals.isEmpty() ? boundParameters : List.of();
  }

  /** Says that the plan stands in for that of another recipe, whose parameters have these types. */
  void standIn(Recipe own, List<SqlType> parameters) {
    written = new Written(own, parameters);
  }

  /** Whether the plan can take values of the types that the client knows. */
  public boolean takes(List<@Nullable Object> parameters) {
    return written == null || OpenInserts.inRange(parameters, boundParameters);
  }

  void keep(PreparedText literalsAsRead) {
    prepared = literalsAsRead;
  }

  /** As in PostgreSQL, the written text counts again once a literal's place has another type. */
  void readAgainIfRetyped(Supplier<@Nullable PreparedText> reading) {
    if (prepared == null) {
      return;
    }
    try {
      PreparedText fresh = reading.get();
      if (!prepared.hasTypesOf(fresh)) {
        prepared = fresh;
        recipe = Recipe.of(fresh == null ? text : fresh.text(type -> type), recipe.declared());
      }
    } catch (SqlException _) {
      // A label may have been renamed. Any other error comes from the kept text too.
    }
  }

  /** Spells the labels that it keeps as their enums now do. */
  void followLabels(Entries entries) {
    if (prepared != null) {
      recipe = Recipe.of(prepared.text(entries::current), recipe.declared());
    }
  }

  /** Whether a literal that the plan reads, or a label, may come to have another value. */
  boolean mayReadLiteralsAgain() {
    if (plan != null && isPlanOfOwnText(plan) && plan.hasFixedLiterals()) {
      return false;
    }
    return plan == null
        || (!literals.isEmpty()
            && boundParameters.stream().anyMatch(type -> type.kind() == TypeKind.ENUM))
        || !plan.steps().isEmpty()
        || plan.literals().hasLabels()
        || !plan.literals().readAtEachRun().isEmpty();
  }

  /** Says that a closer look found no literal that could change. */
  void noteLiteralsFixedUnder(Entries entries) {
    if (plan != null && isPlanOfOwnText(plan) && plan.agreesWith(entries)) {
      plan.noteFixedLiterals();
    }
  }

  private boolean isPlanOfOwnText(CachedPlan candidate) {
    return literals.isEmpty() && candidate.statement().text().equals(text);
  }

  Recipe recipeAsWritten() {
    return written == null ? recipe : written.recipe();
  }

  /**
   * Whether it is a keyed write of which the client can learn nothing that a newer definition would
   * change.
   */
  public boolean tellsNothingOfDefinitions(List<SqlType> declared) {
    return plan != null
        && plan.statement().isKeyedWrite()
        && fields == null
        && parameters().equals(declared);
  }

  public Recipe recipe() {
    return recipe;
  }

  public @Nullable CachedPlan plan() {
    return plan;
  }

  /** Takes a plan of the same recipe, unless its parameters have other types. */
  boolean adopt(CachedPlan fresh) {
    boolean fits = fresh.parameters().equals(boundParameters);
    if (fits) {
      Planned same = new Planned(text, recipe, literals, fresh);
      same.written = written;
      become(same);
    }
    return fits;
  }

  public void releasePlan() {
    if (plan != null && recipe.form() instanceof StatementText.Plain(String bound)) {
      spare = PlanCache.admits(bound) ? null : new WeakReference<>(plan);
      plan = null;
      stopCountingPlan();
    }
  }

  /** The plan is in memory already, so this is never refused. */
  void countPlanUntilReleased(Charge memory, long bytes) {
    memory.overdraw(bytes);
    uncount = () -> memory.remove(bytes);
  }

  void stopCountingPlan() {
    if (uncount != null) {
      uncount.run();
      uncount = null;
    }
  }

  /** Its plan, even one that it has released, if that is still there. It may be stale. */
  @Nullable CachedPlan regainPlan() {
    if (plan == null && spare != null) {
      plan = spare.get();
    }
    return plan;
  }

  /** As it was last planned. */
  public boolean callsRoutines() {
    return callsRoutines;
  }

  /** Whether it changes no rows, though it may lock some. */
  public boolean isQuery() {
    return query;
  }

  public boolean reads(long tableId) {
    return LongStream.of(tableIds).anyMatch(id -> id == tableId);
  }

  public boolean hasLiterals() {
    return !literals.isEmpty();
  }

  /** Null for a write that returns no rows. */
  public @Nullable List<Field> fields() {
    return fields;
  }

  public List<@Nullable Object> arguments(List<@Nullable Object> parameters) {
    return literals.isEmpty() ? UnreadParameter.readAll(parameters, boundParameters) : literals;
  }

  /** From now on the client relies on the types of its parameters and results. */
  public void fixTypes() {
    described = true;
  }

  public void setResultOpen(boolean open) {
    resultOpen = open;
  }

  public boolean isInvalid() {
    return invalid;
  }

  public void setInvalid(boolean failed) {
    invalid = failed;
  }

  boolean typesFixed() {
    return described;
  }

  void become(Planned fresh) {
    if (described
        && !resultOpen
        && !Objects.equals(fresh.fields, fields)
        && !fresh.shape().equals(shape())) {
      // pgJDBC and asyncpg prepare the statement again when they see this routine's name.
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
          .with('R', "RevalidateCachedQuery");
    }
    recipe = fresh.recipe;
    written = fresh.written;
    literals = fresh.literals;
    plan = fresh.plan;
    callsRoutines = fresh.callsRoutines;
    boundParameters = fresh.boundParameters;
    fields = fresh.fields;
    tableIds = fresh.tableIds;
  }

  private List<?> shape() {
    return fields == null
        ? List.of()
        : fields.stream()
            .map(field -> List.of(field.name(), Types.oid(field.type()), field.type().typmod()))
            .toList();
  }
}
