package turntable.proxy.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.planning.Lockstep;
import turntable.kernel.planning.RetracedRead;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Division;
import turntable.sql.bind.LateDraws;
import turntable.sql.bind.LateRows;
import turntable.sql.bind.Pieces;
import turntable.sql.bind.WriteSteps;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.ChancePlaces;
import turntable.sql.plan.ConstantErrors;
import turntable.sql.plan.Expr;
import turntable.sql.plan.JoinedDraws;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** A bound statement, with what must hold for it to be used. Safe for several threads. */
public final class CachedPlan {
  private static final long[] NO_TABLES = {};

  private final Statement statement;
  private final NameContext scope;
  private final Object stamp;
  private final List<Names.Lookup> lookups;
  private final boolean readsSystemView;
  private final boolean needsProxy;
  private final boolean hasEffects;
  private final boolean callsRoutines;
  private final boolean namesEntries;
  private final SessionValues sessionValues;
  private final List<Field> fields;
  private final ConstantErrors constantErrors;

  /** A step of a statement with several writes, and the plan that runs it. */
  public record Step(WriteSteps.Step step, CachedPlan plan, @Nullable CachedPlan probe) {}

  /** Set before the plan is shared. */
  private List<Step> steps = List.of();

  /** The stamp of the entries that last agreed, which spares most statements the look-ups. */
  private volatile Object agreedWith;

  private volatile @Nullable Literals literals;
  private volatile @Nullable PlanRoute route;
  private volatile boolean fixedLiterals;
  private volatile @Nullable PreparedQuery local;
  private volatile @Nullable SteppedPlan stepped;
  private volatile @Nullable PiecedPlan pieced;
  private volatile @Nullable CachedPlan inProxy;
  private volatile @Nullable CachedPlan withoutTriggers;
  private volatile UnfoldedPlan.@Nullable Shared unfolded;
  private volatile @Nullable Set<Integer> lateParameters;

  /** Set before the plan is shared. */
  private boolean computesInProxy;

  /** Set before the plan is shared. */
  private long[] followedIds = NO_TABLES;

  /** Takes what {@code form} was bound to, and the names that served. */
  public CachedPlan(StatementText.Form form, BoundStatement written, Names names) {
    this(form, written, names, new ConstantErrors(written.program()), false);
  }

  /** For a query whose rows the proxy must make one by one, though it calls no routine. */
  static CachedPlan inPieces(StatementText.Form form, BoundStatement query, Names names) {
    return new CachedPlan(form, query, names, new ConstantErrors(query.program()), true);
  }

  /**
   * The plan of the same statement on similar tables, which shares what was worked out for this
   * one.
   */
  CachedPlan on(
      String text, BoundStatement written, Names names, Function<Relation, byte[]> encoding) {
    List<Names.Lookup> found = names.lookups();
    if (sessionValues.calls().isEmpty() && arePlain(found)) {
      return new CachedPlan(this, statement.on(text, written, encoding), found, names.entries());
    }
    CachedPlan plan =
        new CachedPlan(new StatementText.Plain(text), written, names, constantErrors, false);
    plan.statement.takePlanHashOf(statement);
    return plan;
  }

  /** Whether its names mean only tables that have rows of their own, in one piece. */
  public boolean namesOnlyPlainTables() {
    return arePlain(lookups)
        && lookups.stream()
            .allMatch(name -> name.found() == null || name.found().kind() == Entry.Kind.TABLE);
  }

  private static boolean arePlain(List<Names.Lookup> lookups) {
    for (Names.Lookup lookup : lookups) {
      Item table = lookup.found();
      if (table != null
          && (table.isMaterialized() || table.partitioning() != null || table.isFollowed())) {
        return false;
      }
    }
    return true;
  }

  /** Looks at no tree, since it has those of {@code model}. */
  private CachedPlan(
      CachedPlan model, Statement statement, List<Names.Lookup> lookups, Entries entries) {
    this.statement = statement;
    this.lookups = lookups;
    scope = model.scope;
    stamp = model.stamp;
    readsSystemView = model.readsSystemView;
    needsProxy = model.needsProxy;
    hasEffects = model.hasEffects;
    callsRoutines = model.callsRoutines;
    namesEntries = model.namesEntries;
    constantErrors = model.constantErrors;
    literals = model.literals();
    route = model.route();
    sessionValues = new SessionValues(statement.bound(), List.of(), List.of());
    agreedWith = entries.stamp();
    fields = fieldsOf(statement.bound());
  }

  private CachedPlan(
      StatementText.Form form,
      BoundStatement written,
      Names names,
      ConstantErrors constantErrors,
      boolean inPieces) {
    stamp = new Object();
    readsSystemView =
        written.sources().stream().anyMatch(source -> source.role() == Source.Role.SYSTEM);
    boolean readsTable =
        written.relations().stream()
            .anyMatch(relation -> relation.definition() instanceof Definition.Table);
    // A step goes to an engine even if it reads no table.
    sessionValues =
        (readsTable || form instanceof StatementText.Step) && !readsSystemView && !inPieces
            ? SessionValues.of(written)
            : new SessionValues(written, List.of());
    BoundStatement bound = sessionValues.asParameters(written.parameters().size());
    needsProxy = inPieces || readsSystemView || SessionValues.needsSession(bound);

    hasEffects =
        written.volatility().compareTo(Volatility.SESSION) >= 0
            && written.program().queries().stream()
                .anyMatch(query ->
                    Plans.anyExpression(
                        query,
                        expr -> expr instanceof Expr.Call call && call.function().hasEffect()));
    statement =
        switch (form) {
          case StatementText.Plain plain -> new Statement(plain.text(), names.searchPath(), bound);
          case StatementText.Step step -> Statement.step(step, names.searchPath(), bound);
          case StatementText.CopyInto copy ->
              Statement.copyInto(copy.table(), copy.columns(), names.searchPath(), bound);
          case StatementText.InsertInto insert -> {
            Item into = names.entries().byId(insert.table().id());
            yield Statement.insertInto(
                insert.table(),
                into != null && into.isMaterialized(),
                insert.query(),
                names.searchPath(),
                bound);
          }
        };
    Relation target = statement.target();
    Item table = target == null ? null : names.entries().byId(target.id());
    if (table != null && table.isMaterialized() && !(form instanceof StatementText.InsertInto)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + table.name() + '"');
    }
    requirePopulated(bound, names.entries());
    if (table != null
        && table.partitioning() != null
        && !(bound.program() instanceof Program.Write<Plan> write
            && write.command() == Program.Command.INSERT)) {
      statement.notePartitions(PartitionTree.of(table, names.entries()).allBounds());
    }

    followedIds =
        Arrays.stream(statement.tableIds())
            .filter(id -> Stream.ofNullable(names.entries().byId(id)).anyMatch(Item::isFollowed))
            .toArray();
    this.constantErrors = constantErrors;
    scope = names.scope();
    lookups = names.lookups();
    callsRoutines = inPieces || Pieces.areNeeded(written);
    namesEntries =
        lookups.stream().anyMatch(each -> each.found() != null || !Routine.isSlotName(each.name()));
    agreedWith = names.entries().stamp();
    fields = fieldsOf(bound);
  }

  /** Those of its tables that follow a lake. */
  public long[] followedIds() {
    return followedIds;
  }

  /** Its {@link #fields} on similar tables, given by slot. */
  public List<Field> fieldsOn(long[] oids) {
    return new ResultFields(bound().results(), oids);
  }

  private static List<Field> fieldsOf(BoundStatement bound) {
    long[] oids = new long[bound.relations().size()];
    Arrays.setAll(oids, slot -> bound.relations().get(slot).oid());
    return new ResultFields(bound.results(), oids);
  }

  /** For one of the pieces of another. */
  CachedPlan(CachedPlan whole, Division division, int index, BoundStatement piece) {
    statement = whole.statement.piece(division, index, piece);
    scope = whole.scope;
    stamp = new Object();
    lookups = whole.lookups;
    agreedWith = whole.agreedWith;
    constantErrors = whole.constantErrors;
    readsSystemView = needsProxy = hasEffects = callsRoutines = false;
    namesEntries = true;
    sessionValues = new SessionValues(piece, List.of());
    fields = List.of();
  }

  /** See {@link #inProxy}. */
  private CachedPlan(CachedPlan model) {
    statement = model.statement.asWritten(model.written());
    followedIds = model.followedIds;
    scope = model.scope;
    stamp = new Object();
    lookups = model.lookups;
    agreedWith = model.agreedWith;
    constantErrors = model.constantErrors;
    readsSystemView = model.readsSystemView;
    hasEffects = model.hasEffects;
    needsProxy = callsRoutines = namesEntries = true;
    sessionValues = new SessionValues(model.written(), List.of());
    fields = model.fields;
    computesInProxy = true;
  }

  /**
   * The same statement with its rows or changes computed in the proxy. Itself, if they cannot be.
   */
  public CachedPlan inProxy() {
    if (!steps.isEmpty()
        || (written().program() instanceof Program.Write<Plan> write
            && (write.command().locksOnly()
                || (write.subqueryLock() != null
                    && !(LateDraws.arePossible(write) && lateParameters().isEmpty()))))) {
      return this;
    }
    CachedPlan plan = inProxy;
    if (plan == null) {
      inProxy = plan = new CachedPlan(this);
    }
    return plan;
  }

  public boolean isInProxy() {
    return computesInProxy;
  }

  /** The parameters from which this step reads {@link LateRows}. */
  public Set<Integer> lateParameters() {
    Set<Integer> found = lateParameters;
    if (found == null) {
      lateParameters = found = LateRows.readBy(written().program().queries());
    }
    return found;
  }

  public static CachedPlan ofSteps(String text, WriteSteps bound, Names names) {
    BoundStatement whole = bound.whole();
    // So that it is never taken for a keyed write, and runs early or twice.
    CachedPlan plan = new CachedPlan(new StatementText.Plain(text), whole.asVolatile(), names);
    IntFunction<CachedPlan> numbered =
        i -> {
          CachedPlan step =
              new CachedPlan(
                  new StatementText.Step(text, whole.parameters().size(), i),
                  bound.statement(i),
                  names);
          step.statement().bePartOf(plan.statement());
          return step;
        };
    plan.steps =
        IntStream.range(0, bound.steps().size())
            .mapToObj(i -> {
              WriteSteps.Step step = bound.steps().get(i);
              return new Step(
                  step,
                  numbered.apply(i),
                  step.probe() == null ? null : numbered.apply(bound.numberOfProbe(i)));
            })
            .toList();
    return plan;
  }

  /** Empty unless the statement runs as these, and not as itself. */
  public List<Step> steps() {
    return steps;
  }

  /** The query as it runs row by row, which is bound when first needed. */
  public SteppedPlan stepped(Supplier<SteppedPlan> bind) {
    SteppedPlan plan = stepped;
    if (plan == null) {
      stepped = plan = bind.get();
    }
    return plan;
  }

  /** Whether it runs as its {@link #pieces}. */
  public boolean callsRoutines() {
    return callsRoutines;
  }

  public PlanRoute route() {
    PlanRoute found = route;
    if (found == null) {
      route = found = PlanRoute.of(this);
    }
    return found;
  }

  /** Such a write also {@link #callsRoutines}. */
  public boolean firesTriggers() {
    return bound().program().fires() != null;
  }

  /** The write as it would be if its table had none, which is bound when first needed. */
  public CachedPlan withoutTriggers(Supplier<CachedPlan> bind) {
    CachedPlan plan = withoutTriggers;
    if (plan == null) {
      withoutTriggers = plan = bind.get();
    }
    return plan;
  }

  /** The write and its triggers as steps, if they were last kept on an equal basis. */
  public @Nullable UnfoldedPlan unfolded(Object basis) {
    UnfoldedPlan.Shared kept = unfolded;
    return kept != null && kept.basis().equals(basis) ? kept.plan() : null;
  }

  public void keepUnfolded(Object basis, UnfoldedPlan steps) {
    unfolded = new UnfoldedPlan.Shared(basis, steps);
  }

  public PiecedPlan pieces(Division shared) {
    Division division = isInProxy() ? shared.inProxy() : shared;
    PiecedPlan plan = pieced;
    if (plan == null || plan.division != division) {
      pieced = plan = new PiecedPlan(this, division);
    }
    return plan;
  }

  public Statement statement() {
    return statement;
  }

  public BoundStatement bound() {
    return statement.bound();
  }

  /** As it was bound. */
  BoundStatement written() {
    return sessionValues.statement();
  }

  /** Stands for this plan, and for any made in the same way, without keeping it alive. */
  public Object stamp() {
    // The look-ups of a plan and of those made from it are in different orders. Their slots agree.
    long[] slots = new long[bound().relations().size()];
    Arrays.setAll(slots, slot -> bound().relations().get(slot).id());
    List<Item> named = new ArrayList<>(lookups.size());
    for (Names.Lookup lookup : lookups) {
      if (lookup.found() != null) {
        named.add(lookup.found());
      }
    }
    return stampOn(slots, named);
  }

  /** The {@link #stamp} of the same plan on similar tables, given by slot and as they are named. */
  public Object stampOn(long[] slots, List<Item> named) {
    List<Object> parts = new ArrayList<>(4);
    parts.add(stamp);
    for (long id : slots) {
      parts.add(id);
    }
    for (Item item : named) {
      parts.add(item.id());
      parts.add(item.entry().definedAt());
    }
    return parts;
  }

  /** Whether its text is known to have no time or label that a prepared statement must keep. */
  public boolean hasFixedLiterals() {
    return fixedLiterals;
  }

  public void noteFixedLiterals() {
    fixedLiterals = true;
  }

  public Literals literals() {
    Literals found = literals;
    if (found == null) {
      literals = found = Literals.of(bound().program());
    }
    return found;
  }

  /** Without those that stand for the session's values. */
  public List<SqlType> parameters() {
    return sessionValues.statement().parameters();
  }

  public SessionValues sessionValues() {
    return sessionValues;
  }

  public ConstantErrors constantErrors() {
    return constantErrors;
  }

  public NameContext scope() {
    return scope;
  }

  /** What each of its names meant. */
  public List<Names.Lookup> lookups() {
    return lookups;
  }

  /** Whether it is a write that names no other table or view than its target. */
  public boolean usesOnlyItsTarget() {
    Relation target = statement.target();
    for (Names.Lookup lookup : lookups) {
      Item item = lookup.found();
      if (item != null
          && (item.kind() == Entry.Kind.TABLE
              || (item.kind() == Entry.Kind.VIEW && item.partition() == null))
          && (target == null || item.id() != target.id())) {
        return false;
      }
    }
    return target != null && !callsRoutines;
  }

  public boolean writes() {
    return bound().program() instanceof Program.Write;
  }

  /** Whether it calls a function that changes something, such as setval. */
  public boolean hasEffects() {
    return hasEffects;
  }

  /** Whether it reads the session or the system views, which no engine has. */
  public boolean needsProxy() {
    return needsProxy;
  }

  public boolean readsSystemView() {
    return readsSystemView;
  }

  /** Whether no change to the catalog could alter its answer. */
  public boolean selfContained() {
    return !namesEntries && !needsProxy() && !writes();
  }

  public boolean agreesWith(Entries entries) {
    if (entries.stamp().equals(agreedWith)) {
      return true;
    }
    if (!scope.findsAgain(lookups, entries)) {
      return false;
    }
    agreedWith = entries.stamp();
    return true;
  }

  /** Whether the point has the tables as they were bound. The mirror may have moved past it. */
  public boolean agreesWith(ReadPoint point) {
    for (Names.Lookup lookup : lookups) {
      Item item = lookup.found();
      if (item != null
          && item.kind() == Entry.Kind.TABLE
          && item.entry().definedAt() != 0
          && reads(item.id())
          && !point.hasAsDefinedAt(item.id(), item.entry().definedAt())) {
        return false;
      }
    }
    return true;
  }

  /** The result's columns, in text format. */
  public List<Field> fields() {
    return fields;
  }

  public boolean hasRunHere() {
    return local != null;
  }

  /** The read as the proxy's own kernel runs it. */
  public PreparedQuery local(Resources resources, IntToLongFunction estimatedRows) {
    PreparedQuery query = local;
    if (query == null) {
      query = prepare(bound(), resources, estimatedRows);
      local = query;
    }
    return query;
  }

  private static PreparedQuery prepare(
      BoundStatement read, Resources resources, IntToLongFunction estimatedRows) {
    Plan query = ((Program.Read<Plan>) read.program()).query();
    // Its reader may stop early, so no lock is taken before its row is asked for.
    boolean singly =
        Plans.anyExpression(
            query,
            expr ->
                expr instanceof Expr.Call call
                    && AdvisoryFunctions.includes(call.function().name()));
    Plan numbered = Lockstep.draws(query).isEmpty() ? query : new ChancePlaces().numbered(query);
    Plan placed = JoinedDraws.placedInProxy(numbered, read, singly);
    PreparedQuery usual =
        Planner.prepare(
            placed, read.sources(), estimatedRows, _ -> IndexOffer.NONE, singly, resources);
    return RetracedRead.of(
        placed,
        usual,
        (IntFunction<DataSource> data,
            List<@Nullable Object> parameters,
            Environment environment) ->
            Planner.prepare(
                    Lockstep.drawingSingly(placed),
                    read.sources(),
                    slot -> data.apply(slot).estimatedRows(),
                    _ -> IndexOffer.NONE,
                    true,
                    resources)
                .open(data, parameters, environment));
  }

  private static void requirePopulated(BoundStatement bound, Entries entries) {
    for (Relation relation : bound.relations()) {
      Item item = entries.byId(relation.id());
      if (item != null
          && item.isMaterialized()
          && item.rel().options().contains(StoredObject.Rel.UNPOPULATED)) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \"" + item.name() + "\" has not been populated")
            .with('H', "Use the REFRESH MATERIALIZED VIEW command.");
      }
    }
  }

  private boolean reads(long tableId) {
    for (long id : statement.tableIds()) {
      if (id == tableId) {
        return true;
      }
    }
    return false;
  }

  /** What engines get of it: itself, unless it calls routines. */
  public List<CachedPlan> sentParts() {
    PiecedPlan inUse = pieced;
    return callsRoutines()
        ? (inUse != null ? inUse : pieces(Division.SECOND)).sent()
        : List.of(this);
  }
}
