package turntable.proxy.planning;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.StatementText;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Premises;
import turntable.metadata.Rights;
import turntable.net.EagerThreads;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.retry.Attempt;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.RelationLocks;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.ClientText;
import turntable.sql.bind.PreparedText;
import turntable.sql.bind.WriteSteps;
import turntable.sql.parse.Parser;
import turntable.sql.parse.Shape;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Binds a session's statements, through the cache, and confirms them against read points. */
public final class Planning {

  /** The start of a string, which is a quote or a dollar that starts no parameter. */
  private static final Pattern STRING = Pattern.compile("'|\\$[^0-9]");

  /** A plan that is right for a read point. {@code point} is null if the statement needs none. */
  public record Confirmed(
      CachedPlan plan, Runner runner, @Nullable ReadPoint point, Entries entries) {}

  /** A confirmation that also serves the messages that had arrived before it was asked for. */
  private record Reusable(Confirmed confirmed, long messages) {}

  private final Session session;
  private final PlanCache cache;
  private final TransactionState transaction;
  private final RelationLocks locks;
  private @Nullable Reusable reusable;

  public Planning(Session session) {
    this.session = session;
    this.cache = session.services().plans();
    this.transaction = session.transaction();
    this.locks = transaction.locks();
  }

  /**
   * The statement, if a plan for its text is cached or it can share one with other literals. Null
   * says to parse it.
   */
  public @Nullable Planned find(String text, List<SqlType> declared) {
    Planned insert =
        declared.isEmpty() || !PlanCache.admits(text)
            ? null
            : OpenInserts.prepared(text, declared, this::bindShared);
    if (insert != null) {
      return insert;
    }
    PlanCache.Key key = new PlanCache.Key(text, declared, session.scope());
    CachedPlan plan = cache.find(key);
    Planned shaped = plan == null && declared.isEmpty() ? byShape(text) : null;
    if (shaped != null) {
      return shaped;
    }
    if (plan == null
        && PlanCache.admits(text)
        && declared.stream().allMatch(type -> type.named() == null)) {
      plan = cache.likeOthers(key, session.names(transaction.entries(), List.of()));
    }
    if (plan == null) {
      return null;
    }
    // Every session that prepares it then shares one copy of the text.
    String shared = plan.statement().text();
    return new Planned(shared, Recipe.of(shared, declared), List.of(), plan);
  }

  /** Any error is left for the text as written to report, in its own terms. */
  private @Nullable Planned byShape(String text) {
    try {
      Shape shape = Shape.of(text);
      boolean ofCall = shape != null && shape.literals().isEmpty();
      shape = ofCall ? Shape.ofCall(text) : shape;
      if (shape == null || shape.literals().isEmpty()) {
        return null;
      }
      Planned insert =
          !ofCall && session.scope().startsWithCatalog()
              ? OpenInserts.withLiterals(
                  text, shape, this::bindShared, new StatementContext(session))
              : null;
      if (insert != null) {
        return insert;
      }
      Recipe recipe = Recipe.of(shape.key().text(), shape.key().types());
      CachedPlan plan = bindShared(recipe);
      if (ofCall && !onlyCallsRoutine(plan)) {
        return null;
      }
      List<Object> values = shape.values(plan.parameters(), new StatementContext(session));
      return values == null
          ? null
          : new Planned(text, recipe, Collections.unmodifiableList(values), plan);
    } catch (SqlException _) {
      return null;
    }
  }

  private static boolean onlyCallsRoutine(CachedPlan plan) {
    return plan.statement().tableIds().length == 0
        && plan.bound().program() instanceof Program.Read<Plan>(Plan query)
        && Plans.anyExpression(query, RoutineCall::isOne);
  }

  private CachedPlan bindShared(Recipe recipe) {
    return bind(recipe, null, transaction.entries(), true);
  }

  /** Gives the statement a plan of its own if a shared one cannot take these values. */
  public void fit(Planned statement, List<@Nullable Object> parameters) {
    if (!statement.takes(parameters)) {
      forgetReadPoint();
      rebind(statement);
    }
  }

  public Planned plan(String text, Statement.Plannable tree, List<SqlType> declared) {
    Recipe recipe = Recipe.of(text, declared);
    return new Planned(text, recipe, List.of(), bind(recipe, tree));
  }

  /**
   * For a statement that is to run. PostgreSQL locks a table as it finds it, so a column that is
   * being added is waited for and not missed.
   */
  public Planned planToRun(String text, Statement.Plannable tree, List<SqlType> declared) {
    return onceLocked(() -> plan(text, tree, declared), () -> locksWhatItFinds(tree, declared));
  }

  /** Binds again for as long as {@code tookLocks} says that the names' tables may have changed. */
  public static <T> T onceLocked(Supplier<T> bind, BooleanSupplier tookLocks) {
    while (true) {
      try {
        return bind.get();
      } catch (SqlException error) {
        if (!error.state().code().startsWith("42") || !tookLocks.getAsBoolean()) {
          throw error;
        }
      }
    }
  }

  private boolean locksWhatItFinds(Statement.Plannable tree, List<SqlType> declared) {
    boolean steps =
        WriteSteps.areNeeded(tree, session.names(transaction.entries(), List.of()), declared);
    if (tree instanceof Query query
        && query.locking().isEmpty()
        && !steps
        && !transaction.sharesWork(transaction.placeOfNext(true))
        && !transaction.entries().hasMarks()) {
      return false;
    }

    Entries entries = transaction.entries();
    Names names = session.names(entries, List.of());
    try {
      var _ = steps ? WriteSteps.bind(tree, names, declared) : Binder.bind(tree, names, declared);
    } catch (SqlException _) {
      // The names that it met on its way to the error are what is wanted.
    }
    return locks.takeFor(names.lookups(), entries, session.cancellation());
  }

  /** For a dry run, under definitions that are not the session's. */
  public CachedPlan planUnder(Recipe recipe, Entries entries) {
    return bind(recipe, null, entries, true);
  }

  public Planned plan(Recipe recipe) {
    return new Planned("", recipe, List.of(), bind(recipe, null));
  }

  /** For a piece, whose other steps are the triggers. The plan must be the session's own. */
  public CachedPlan withoutTriggers(CachedPlan write) {
    return write.withoutTriggers(() -> {
      String text = write.statement().text();
      List<SqlType> types = write.parameters();
      Names names =
          session.names(transaction.entries(), List.of()).withoutTriggers().dependingOn(types);
      return new CachedPlan(
          new StatementText.Plain(text), Binder.bind(parse(text), names, types), names);
    });
  }

  /** A statement that is kept under a name, with its times and labels as they are read now. */
  public Planned toKeep(Planned statement, List<SqlType> declared) {
    return toKeep(statement, declared, false);
  }

  /** A cursor is never bound again, so it also keeps the objects that its literals name. */
  public Planned forCursor(Planned query, List<SqlType> declared) {
    return toKeep(query, declared, true);
  }

  /** Whether it has no literal that {@link #toKeep} would have to look at. */
  static boolean isKeptAsItIs(Planned statement) {
    return !statement.mayReadLiteralsAgain() || !STRING.matcher(statement.text()).find();
  }

  private Planned toKeep(Planned statement, List<SqlType> declared, boolean names) {
    String text = statement.text();
    if (isKeptAsItIs(statement)) {
      return statement;
    }
    EagerThreads.giveWay();
    Entries entries = transaction.view().confirmedEntries();
    PreparedText prepared = literalsOf(text, declared, entries, names);
    if (prepared == null) {
      statement.noteLiteralsFixedUnder(entries);
      return statement;
    }
    Recipe recipe = Recipe.of(prepared.text(entries::current), declared);
    Planned kept = new Planned(text, recipe, List.of(), bind(recipe, null));
    kept.keep(prepared);
    return kept;
  }

  private @Nullable PreparedText literalsOf(
      String text, List<SqlType> declared, Entries entries, boolean names) {
    return PreparedText.of(
        text, declared, session.names(entries, List.of()), new StatementContext(session), names);
  }

  /** Confirms a statement whose types the client is about to learn. */
  public void confirmAndFix(Planned statement) {
    long messages = session.client().received();
    // The place only decides which locks are taken now. Its run takes any others.
    Confirmed confirmed = confirm(statement, transaction.placeOfNext(true));
    CachedPlan plan = confirmed.plan();
    ReadPoint point = confirmed.point();
    // A write takes its locks as it runs, but a schema change that is ahead of it may change its
    // types.
    if (plan.writes()
        && point != null
        && !transaction.modes().readOnly()
        && locks.mustQueue(plan, point)) {
      lockTablesOf(statement);
      confirmed = confirm(statement, transaction.placeOfNext(true));
    }
    reusable = new Reusable(confirmed, messages);
    statement.fixTypes();
  }

  /** Takes the table locks that the statement would take as it ran. */
  public void lockTablesOf(Planned statement) {
    Reruns.runUntilCurrent(() -> {
      Confirmed confirmed = confirm(statement, PlaceInTransaction.FOLLOWED);
      CachedPlan plan = confirmed.plan();
      locks.takeTargetOf(plan, confirmed.entries(), session.cancellation());
      if (plan.writes()) {
        locks.takeFor(plan, confirmed.entries(), confirmed.point(), session.cancellation());
      }
    });
  }

  /**
   * Whether even a read of no table goes to an engine: it is forced there, or it starts a snapshot.
   */
  private boolean insistsOnEngine() {
    return !Shortcut.NO_ENGINE.allows(session.host().state().conditions());
  }

  /** Must be called before anything that could change what a later statement sees. */
  public void forgetReadPoint() {
    reusable = null;
  }

  /** Binds the statement again if need be, until a newly confirmed read point agrees with it. */
  public Confirmed confirm(Planned statement, PlaceInTransaction place) {
    return confirm(statement, place, null);
  }

  /** {@code taken} is a read point that was asked for after the statement arrived, or null. */
  public Confirmed confirm(Planned statement, PlaceInTransaction place, @Nullable ReadPoint taken) {
    return new Confirming(statement, place, taken).toEnd();
  }

  /** The attempts to confirm one statement. A read that has had to take locks starts again. */
  private final class Confirming {
    private final Planned statement;
    private final PlaceInTransaction place;
    private @Nullable ReadPoint taken;
    private boolean agreed;

    Confirming(Planned statement, PlaceInTransaction place, @Nullable ReadPoint taken) {
      this.statement = statement;
      this.place = place;
      this.taken = taken;
    }

    Confirmed toEnd() {
      return Reruns.repeat(this::attempt, this::recover);
    }

    private Attempt<Confirmed> attempt() {
      agreed = false;
      Confirmed confirmed = agree(statement, place, taken);
      agreed = true;
      taken = null;
      return locksToRead(confirmed, place)
              && locks.takeFor(
                  confirmed.plan(), confirmed.entries(), confirmed.point(), session.cancellation())
          ? new Attempt.Again<>()
          : new Attempt.Done<>(confirmed);
    }

    private void recover(RerunException cause) {
      // Before that, it is the transaction's own schema changes that have been overtaken.
      if (!agreed) {
        throw cause;
      }
      Reruns.requireStalePlan(cause);
    }
  }

  /**
   * A read that is a transaction by itself need not hold off a later locker, as it might have ended
   * before that came. That is not so if it has effects, which would come after the locker's.
   */
  private boolean locksToRead(Confirmed confirmed, PlaceInTransaction place) {
    CachedPlan plan = confirmed.plan();
    ReadPoint point = confirmed.point();
    return !plan.writes()
        && (plan.hasEffects()
            || transaction.sharesWork(place)
            || (point != null && locks.mustQueue(plan, point)));
  }

  private Confirmed agree(Planned statement, PlaceInTransaction place, @Nullable ReadPoint taken) {
    Reusable earlier = reusable;
    reusable = null;
    for (int attempt = 0; attempt < Reruns.MAX_ATTEMPTS; attempt++) {
      CachedPlan plan = current(statement);
      Runner runner = transaction.runner(plan.writes(), place);
      if (earlier != null
          && earlier.confirmed().plan().equals(plan)
          && earlier.confirmed().runner().equals(runner)
          && session.client().taken() <= earlier.messages()) {
        return earlier.confirmed();
      }
      if (plan.selfContained() && !insistsOnEngine() && !runner.holdsLocks()) {
        return new Confirmed(plan, runner, null, transaction.entries());
      }
      ReadPoint point =
          attempt == 0 && taken != null ? taken : runner.readPoint(plan.statement().tableIds());
      Entries entries = transaction.view().entriesAt(point);
      // A right on a schema decides whether it is on the search path.
      if (plan.agreesWith(entries)
          && plan.agreesWith(point)
          && plan.scope().equals(session.scope())
          && !startsWatching(plan, entries)) {
        transaction.view().pin(point);
        transaction.view().reads().noteReadAt(point);
        transaction.view().requireSuitable(plan);
        return new Confirmed(plan, runner, point, entries);
      }
    }
    throw Conflicts.definitionChanged();
  }

  /** Whether the plan must be bound again, for {@link IndexRights}. An owner runs keys' actions. */
  private boolean startsWatching(CachedPlan plan, Entries entries) {
    boolean starts = false;
    for (CachedPlan.Step step : plan.steps()) {
      starts |= startsWatching(step.plan(), entries);
    }
    Relation target = plan.statement().target();
    Item table = target == null ? null : entries.byId(target.id());
    if (table != null
        && table.kind() == Entry.Kind.TABLE
        && (session.roles().rights(entries).lacksAnyForIndexes(plan.bound().uses())
            || new Rights(entries, table.access().owner())
                .lacksAnyForIndexes(plan.bound().uses()))) {
      starts |= session.watch(table.id());
    }
    return starts;
  }

  /**
   * The plan of a keyed write that can do without a read point, with an EarlyWrite to run it; or
   * null. It is right only if that runs it to the end.
   */
  public @Nullable Confirmed assume(
      Planned statement,
      PlaceInTransaction place,
      Conditions conditions,
      BiPredicate<CachedPlan, Entries> setsOffWork) {
    if (hasReusable() || !Shortcut.EARLY_WRITE.allows(conditions)) {
      return null;
    }
    CachedPlan plan = current(statement);
    // The engines would be compared on the assumed versions, and not on the rows that it writes.
    boolean verified = session.services().drift().verifies(plan.statement());
    if (!plan.route()
        .allows(Shortcut.EARLY_WRITE, conditions.with(Condition.VERIFIED_TABLE, verified))) {
      return null;
    }
    Entries entries = transaction.entries();
    // A lone write would commit before the work that it sets off.
    if ((place.isAlone() && setsOffWork.test(plan, entries))
        || !transaction.view().readsSuit(plan)) {
      return null;
    }
    Runner runner = transaction.runner(plan.writes(), place);
    Premises premises = EarlyPremises.of(plan, entries, session);
    EarlyWrite early = premises == null ? null : runner.early(plan.statement(), premises);
    if (early == null || !plan.agreesWith(entries) || !plan.agreesWith(early.assumed())) {
      return null;
    }
    return new Confirmed(plan, early, early.assumed(), entries);
  }

  private boolean hasReusable() {
    return reusable != null && session.client().taken() <= reusable.messages();
  }

  /** The statement's plan under the newest entries heard of. */
  public CachedPlan current(Planned statement) {
    transaction.past().followSetting();
    Entries known = transaction.entries();
    try {
      return underKnownEntries(statement);
    } catch (SqlException error) {
      // The result may seem to have changed only because this proxy has yet to hear of a commit.
      if (error.state() != SqlState.FEATURE_NOT_SUPPORTED
          || transaction.view().confirmedEntries().equals(known)) {
        throw error;
      }
      return underKnownEntries(statement);
    }
  }

  private CachedPlan underKnownEntries(Planned statement) {
    CachedPlan held = statement.regainPlan();
    if (held == null
        || !held.scope().equals(session.scope())
        || !held.agreesWith(transaction.entries())) {
      statement.followLabels(transaction.entries());
      CachedPlan cached = cached(statement.recipe(), transaction.entries());
      try {
        if (cached == null || !statement.adopt(cached)) {
          statement.readAgainIfRetyped(() ->
              literalsOf(
                  statement.text(), statement.recipe().declared(), transaction.entries(), false));
          rebind(statement);
        }
        statement.setInvalid(false);
      } catch (SqlException error) {
        statement.setInvalid(true);
        // Its lock would have kept a table that was read, and so the result's type, as it was.
        throw error.state() == SqlState.FEATURE_NOT_SUPPORTED
                && !transaction.view().readsAreIntact()
            ? Conflicts.definitionChanged()
            : error;
      }
    }
    return requireNonNull(statement.plan());
  }

  private void rebind(Planned statement) {
    Planned fresh = statement.hasLiterals() ? byShape(statement.text()) : null;
    if (fresh != null && statement.adopt(requireNonNull(fresh.plan()))) {
      return;
    }
    if (fresh == null) {
      fresh =
          plan(
              statement.hasLiterals()
                  ? Recipe.of(statement.text(), List.of())
                  : statement.recipeAsWritten());
    }
    if (statement.typesFixed() && !fresh.parameters().equals(statement.parameters())) {
      fresh =
          plan(
              new Recipe(
                  statement.recipe().form(), statement.parameters(), statement.recipe().aliases()));
    }
    statement.become(fresh);
  }

  /** An error is believed only if it also comes from entries that a read point has confirmed. */
  private CachedPlan bind(Recipe recipe, Statement.@Nullable Plannable tree) {
    transaction.past().followSetting();
    Entries known = transaction.entries();
    try {
      return bind(recipe, tree, known);
    } catch (SqlException error) {
      Entries confirmed = transaction.view().confirmedEntries();
      try {
        if (confirmed.equals(known)) {
          throw error;
        }
        return bind(recipe, tree, confirmed);
      } catch (SqlException believed) {
        throw boundEarlier(recipe, tree) ? Conflicts.definitionChanged() : believed;
      }
    }
  }

  /**
   * Whether a change since the transaction's snapshot, or one that a lost lock let in, may have
   * broken the statement.
   */
  private boolean boundEarlier(Recipe recipe, Statement.@Nullable Plannable tree) {
    return binds(recipe, tree, transaction.view().olderEntries())
        || !transaction.view().readsAreIntact();
  }

  private boolean binds(
      Recipe recipe, Statement.@Nullable Plannable tree, @Nullable Entries older) {
    if (older == null) {
      return false;
    }
    try {
      bind(recipe, tree, older);
      return true;
    } catch (SqlException | StalePlanException _) {
      return false;
    }
  }

  /** Only a client's statement comes with its tree. */
  private CachedPlan bind(Recipe recipe, Statement.@Nullable Plannable tree, Entries entries) {
    return bind(recipe, tree, entries, tree != null);
  }

  private CachedPlan bind(
      Recipe written, Statement.@Nullable Plannable tree, Entries entries, boolean sent) {
    Recipe recipe = written.under(entries);
    CachedPlan cached = cached(recipe, entries);
    if (cached != null) {
      return cached;
    }

    EagerThreads.giveWay();
    Names names = session.names(entries, recipe.aliases()).dependingOn(recipe.declared());
    Statement.Plannable parsed =
        tree == null && recipe.form() instanceof StatementText.Plain(String text)
            ? parse(text)
            : tree;
    return sent && parsed != null
        ? ClientText.bind(parsed, () -> bindAnew(recipe, parsed, names))
        : bindAnew(recipe, parsed, names);
  }

  private CachedPlan bindAnew(Recipe recipe, Statement.@Nullable Plannable parsed, Names names) {
    PlanCache.Key key = key(recipe);
    if (parsed != null
        && recipe.form() instanceof StatementText.Plain(String text)
        && WriteSteps.areNeeded(parsed, names, recipe.declared())) {
      CachedPlan steps =
          CachedPlan.ofSteps(text, WriteSteps.bind(parsed, names, recipe.declared()), names);
      return key == null ? steps : cache.add(key, steps);
    }
    StatementText.Form form =
        recipe.form() instanceof StatementText.CopyInto(Relation table, var columns)
            ? new StatementText.CopyInto(names.dependOn(table), columns)
            : recipe.form();
    BoundStatement bound =
        switch (form) {
          case StatementText.Plain _ ->
              Binder.bind(requireNonNull(parsed), names, recipe.declared());
          case StatementText.Step step ->
              throw new IllegalArgumentException(
                  "step " + step.index() + " is bound with its statement");
          case StatementText.CopyInto copy -> Binder.bindCopy(copy.table(), copy.columns(), names);
          case StatementText.InsertInto insert ->
              Binder.bindInsertInto(
                  insert.table(),
                  (Query) Parser.parseStatement(insert.query()),
                  names,
                  recipe.declared());
        };
    return key == null ? new CachedPlan(form, bound, names) : cache.add(key, bound, names);
  }

  private Statement.Plannable parse(String text) {
    if (Parser.parse(text, session.database().name()).getFirst().tree()
        instanceof Statement.Plannable tree) {
      return tree;
    }
    throw SqlException.unsupported("a shared plan for this kind of statement");
  }

  private @Nullable CachedPlan cached(Recipe recipe, Entries entries) {
    PlanCache.Key key = key(recipe);
    if (key == null) {
      return null;
    }
    CachedPlan plan = cache.find(key);
    return plan != null && plan.agreesWith(entries)
        ? plan
        : cache.likeOthers(key, session.names(entries, List.of()).dependingOn(recipe.declared()));
  }

  private PlanCache.@Nullable Key key(Recipe recipe) {
    return recipe.form() instanceof StatementText.Plain(String text)
            && recipe.aliases().isEmpty()
            && PlanCache.admits(text)
        ? new PlanCache.Key(text, recipe.declared(), session.scope())
        : null;
  }
}
