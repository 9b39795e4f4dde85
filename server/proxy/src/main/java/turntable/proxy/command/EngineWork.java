package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.engineapi.StatementText;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.execution.RowByRow;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.planning.Planning;
import turntable.proxy.routine.BodyReader;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Settings;
import turntable.proxy.spi.Forecast;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.RowSteps;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement.CallProcedure;
import turntable.sql.syntax.Statement.CopyFrom;
import turntable.sql.syntax.Statement.CopyTo;
import turntable.sql.syntax.Statement.Declare;
import turntable.sql.syntax.Statement.Do;
import turntable.sql.syntax.Statement.Explain;
import turntable.sql.syntax.Statement.Plannable;
import turntable.sql.syntax.Statement.Prepare;
import turntable.sql.type.Environment;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;

/** Finds the queries and writes inside a statement, and plans them without running anything. */
final class EngineWork {
  /**
   * Names a materialized view's query, as apart from its rows. No real schema can have the name.
   */
  private static final String QUERY_SCHEMA = "pg_query";

  private final Session session;
  private final Planning planning;
  private final Entries entries;

  /** Whether the entries have changes that were only tried. */
  private final boolean supposes;

  private final Set<RoutineCall> followed = new HashSet<>();

  /** Of triggers and foreign keys. */
  private final Set<Long> followedIds = new HashSet<>();

  private final List<Forecast.Gap> gaps = new ArrayList<>();

  EngineWork(Session session, Entries entries, boolean supposed) {
    this.session = session;
    this.planning = new Planning(session);
    this.entries = entries;
    supposes = supposed;
  }

  Forecast foresee(Sourced<turntable.sql.syntax.Statement> statement) {
    Entries after = new UtilityTrial(session, entries).check(statement.tree());
    return new Forecast(of(statement, List.of()), gaps, after);
  }

  /** For a routine, or for all of a relation's triggers. */
  Forecast foresee(Item code) {
    Settings settings = session.settings();
    Settings.State before = settings.save();
    try {
      // Turntable's own tools have no path, so they read a body as the database's clients would.
      if (settings.values().searchPath().isEmpty()) {
        settings.put(
            Settings.SEARCH_PATH,
            DatabaseRights.settings(entries)
                .getOrDefault(Settings.SEARCH_PATH, Settings.USUAL_SEARCH_PATH),
            true);
      }
      return read(code);
    } finally {
      settings.restore(before);
    }
  }

  private Forecast read(Item code) {
    return code.kind() == Entry.Kind.ROUTINE
        ? foreseeCalls(code)
        : new Forecast(insideTriggers(code, _ -> true).toList(), gaps, entries);
  }

  /** A trigger function is read once for each trigger that calls it. */
  private Forecast foreseeCalls(Item routine) {
    if (PseudoType.isTrigger(routine.routine().result())) {
      return new Forecast(
          entries
              .naming(routine)
              .flatMap(relation ->
                  insideTriggers(relation, each -> each.action().functionId() == routine.id()))
              .toList(),
          gaps,
          entries);
    }
    return new Forecast(inside(new BodyReader(session, planning).callOf(routine)), gaps, entries);
  }

  private List<Statement> inside(RoutineCall call) {
    List<Statement> sent = new ArrayList<>();
    if (followed.add(call)) {
      gaps.addAll(
          new BodyReader(session, planning).read(call, meaning -> sent.addAll(of(meaning))));
    }
    return sent;
  }

  private Stream<Statement> firedBy(Item relation, List<Trigger.Event> events) {
    // A row that moves between partitions is deleted and inserted.
    boolean moves = relation.partitioning() != null && events.contains(Trigger.Event.UPDATE);
    return PartitionTree.of(relation, entries)
        .from(relation)
        .flatMap(member ->
            insideTriggers(
                member,
                each ->
                    !Collections.disjoint(each.events(), events) || (moves && each.forEachRow())));
  }

  private Stream<Statement> insideTriggers(Item relation, Predicate<Trigger> wanted) {
    List<Statement> sent = new ArrayList<>();
    for (Trigger trigger : relation.triggers()) {
      Item function = entries.byId(trigger.action().functionId());
      if (function != null && wanted.test(trigger) && followedIds.add(trigger.id())) {
        gaps.addAll(
            new BodyReader(session, planning)
                .read(
                    trigger,
                    function,
                    entries.asRelation(relation),
                    meaning -> sent.addAll(of(meaning))));
      }
    }
    return sent.stream();
  }

  private Stream<Statement> calledBy(CachedPlan plan) {
    return Stream.concat(
        RoutineCall.allIn(plan.bound()).stream().flatMap(call -> inside(call).stream()),
        Stream.concat(
            Stream.ofNullable(plan.bound().program().fires())
                .flatMap(fires ->
                    firedBy(requireNonNull(entries.byId(fires.namedId())), fires.events())),
            KeySides.of(plan, entries, session.transaction()).stream()
                .filter(side -> side.watch().referenced())
                .flatMap(side -> firedThrough(requireNonNull(entries.byId(side.keyId()))))));
  }

  /** By the actions of a foreign key, and those that may follow from them. */
  private Stream<Statement> firedThrough(Item key) {
    KeyRules rules = key.foreignKey().rules();
    if (Stream.of(rules.onDelete(), rules.onUpdate())
            .allMatch(each -> each == KeyRules.Action.NO_ACTION || each == KeyRules.Action.RESTRICT)
        || !followedIds.add(key.id())) {
      return Stream.empty();
    }
    Item child = requireNonNull(entries.byId(key.foreignKey().child().tableId()));
    return Stream.concat(
        firedBy(child, List.of(Trigger.Event.DELETE, Trigger.Event.UPDATE)),
        entries.foreignKeysTo(child.id()).flatMap(this::firedThrough));
  }

  private List<Statement> of(RoutineCode.Meaning meaning) {
    if (meaning.plan() != null) {
      return sent(meaning.plan());
    }
    List<SqlType> types = meaning.rewritten().types();
    if (types.isEmpty()) {
      new UtilityTrial(session, entries).check(meaning.tree());
    }
    return of(new Sourced<>(meaning.tree(), meaning.rewritten().text()), types);
  }

  private List<Statement> of(
      Sourced<? extends turntable.sql.syntax.Statement> statement, List<SqlType> types) {
    return switch (statement.tree()) {
      case Plannable _ when supposes -> sent(plan(Recipe.of(statement.text(), types)));
      case Plannable tree -> {
        Planned shared = planning.find(statement.text(), types);
        yield sent(shared != null ? shared : planning.plan(statement.text(), tree, types));
      }
      case Prepare prepare ->
          sent(
              planning.plan(
                  prepare.statement().text(),
                  prepare.statement().tree(),
                  prepare.parameters().stream()
                      .map(name -> Binder.parameterType(name, session.names(entries, List.of())))
                      .toList()));
      case Do block -> inside(RoutineRunner.blockOf(block.body()));
      case CallProcedure call when RoutineCommands.isStored(call) ->
          sent(planning.plan(Recipe.of(RoutineForms.procedureCall(call.text()), types)));
      case Declare declare -> {
        Refusals.ofDeclare(declare);
        yield of(declare.query(), types);
      }
      case CopyTo copy when copy.query() != null -> of(copy.query(), types);
      case CopyFrom copy -> {
        Item table = relation(copy.table());
        List<String> columns =
            copy.columns().isEmpty()
                ? Editor.columns(table).stream()
                    .filter(column -> !column.generated())
                    .map(Definition.TableColumn::name)
                    .toList()
                : copy.columns();
        yield sent(
            plan(
                new Recipe(
                    new StatementText.CopyInto(entries.asRelation(table), columns),
                    List.of(),
                    List.of())));
      }
      case Explain explain -> {
        if (explain.statement().tree() instanceof Plannable) {
          Refusals.ofExplained(plan(Recipe.of(explain.statement().text(), types)));
        }
        yield Explanation.check(explain) ? of(explain.statement(), types) : List.of();
      }
      case SchemaChange.Truncate truncate ->
          truncate.tables().stream()
              .flatMap(name -> firedBy(relation(name), List.of(Trigger.Event.TRUNCATE)))
              .toList();
      case SchemaChange.CreateTableAs table -> of(table.query(), types);
      case SchemaChange.CreateMaterializedView view -> {
        if (view.table().withData()) {
          requireFitForWrite(plan(Recipe.of(view.table().query().text(), types)));
        }
        yield of(view.table().query(), types);
      }
      case SchemaChange.Refresh refresh when refresh.withData() ->
          refresh(relation(refresh.name()));
      default -> List.of();
    };
  }

  private static void requireFitForWrite(CachedPlan query) {
    Refusals.ofWrite(query);
    if (query.needsProxy() && !query.callsRoutines()) {
      throw Environment.noSession();
    }
  }

  private List<Statement> refresh(Item view) {
    if (!view.isMaterialized()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + view.name() + "\" is not a materialized view");
    }
    Relation query =
        new Relation(view.id(), QUERY_SCHEMA, view.name(), requireNonNull(view.view()));
    String text = "TABLE " + Identifiers.quote(query.schema(), query.name());
    return sent(
        planning.plan(
            new Recipe(
                new StatementText.InsertInto(entries.asRelation(view), text),
                List.of(),
                List.of(query))));
  }

  private Item relation(QualifiedName name) {
    Item found =
        (name.schema() == null ? session.scope().searchPath() : List.of(name.schema()))
            .stream()
                .flatMap(
                    schema -> Stream.ofNullable(session.scope().find(entries, schema, name.name())))
                .findFirst()
                .orElse(null);
    if (found == null) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    return found;
  }

  private CachedPlan plan(Recipe recipe) {
    return supposes
        ? planning.planUnder(recipe, entries)
        : requireNonNull(planning.plan(recipe).plan());
  }

  private List<Statement> sent(Planned planned) {
    return sent(requireNonNull(planned.plan()));
  }

  private List<Statement> sent(CachedPlan whole) {
    if (whole.writes() || !whole.steps().isEmpty()) {
      Refusals.ofWrite(whole);
    }
    Stream<CachedPlan> parts =
        !whole.steps().isEmpty()
            ? whole.steps().stream().map(CachedPlan.Step::plan)
            : RowSteps.areNeeded(whole.bound())
                ? RowByRow.stepsOf(whole, session.host(), entries).all()
                : Stream.of(whole);
    return parts.flatMap(plan -> Stream.concat(sentFor(plan), calledBy(plan))).toList();
  }

  private Stream<Statement> sentFor(CachedPlan part) {
    new PlanTrial(session, entries).check(part);
    return part.sentParts().stream()
        .filter(plan -> plan.writes() || !plan.needsProxy())
        .map(CachedPlan::statement)
        .filter(statement -> statement.tableIds().length > 0);
  }
}
