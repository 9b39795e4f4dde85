package turntable.proxy.command;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Executor;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.settings.Options;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** One EXPLAIN: where the statement would run, on which versions, and in what words. */
final class Explanation {
  static final List<Field> FIELDS = List.of(Field.of("QUERY PLAN", SqlType.TEXT));

  private static final Set<String> DETAIL_OPTIONS =
      Set.of("verbose", "costs", "settings", "buffers", "wal", "timing", "summary");

  private final CommandContext context;
  private final Session session;
  private final Planning planning;
  private final Executor executor;
  private final List<@Nullable Object[]> lines = new ArrayList<>();

  /** Whether to leave out all that follows from the tables' rows, as some are hidden. */
  private boolean discreet;

  Explanation(CommandContext context) {
    this.context = context;
    this.session = context.session();
    this.planning = context.planning();
    this.executor = context.executor();
  }

  Answer explain(Statement.Explain explain, List<SqlType> types, Call call) {
    boolean analyze = check(explain);
    Planned statement;
    Call inner = call;
    if (explain.statement().tree() instanceof Statement.Execute execute) {
      SessionCommands commands = new SessionCommands(context);
      statement = commands.prepared(execute);
      inner = commands.callOf(execute, statement, call);
    } else {
      statement =
          planning.plan(
              explain.statement().text(), (Statement.Plannable) explain.statement().tree(), types);
    }
    Confirmed confirmed = executor.authorize(statement, inner.place());
    Refusals.ofExplained(confirmed.plan());
    discreet = passesBarrier(confirmed.plan());
    describe(
        confirmed,
        executor.engines().arguments(confirmed, statement.arguments(inner.parameters())));
    add("Route: " + executor.describeRoute(confirmed));
    if (analyze) {
      measure(statement, new Call(inner.parameters(), null, inner.place()));
    }
    return Answer.of(FIELDS, lines, call, new StatementContext(session), "EXPLAIN");
  }

  private boolean passesBarrier(CachedPlan plan) {
    BoundStatement bound = plan.bound();
    return bound.dependencies().stream()
            .anyMatch(each -> each.definition() instanceof Definition.View view && view.isBarrier())
        && !bound.dependencies().stream()
            .filter(each -> each.definition() instanceof Definition.Table)
            .allMatch(this::mayRead);
  }

  private boolean mayRead(Relation table) {
    Entries entries = session.transaction().entries();
    Item item = entries.byId(table.id());
    return item != null && session.roles().rights(entries).readsAllOf(item);
  }

  private void describe(Confirmed confirmed, List<@Nullable Object> arguments) {
    CachedPlan plan = confirmed.plan();
    ReadPoint point = confirmed.point();
    if (plan.callsRoutines()) {
      add("Stored functions: the proxy runs them");
      for (CachedPlan piece : plan.sentParts()) {
        describe(
            new Confirmed(piece, confirmed.runner(), point, confirmed.entries()),
            Arrays.asList(Arrays.copyOf(arguments.toArray(), piece.bound().parameters().size())));
      }
      return;
    }
    Dispatcher.Routing routing =
        point == null || executor.engines().runsHere(plan)
            ? null
            : session
                .services()
                .dispatcher()
                .explain(
                    plan.statement(),
                    executor.engines().invocation(arguments, List.of(), null),
                    point);
    add("Engine: " + (routing == null ? "none; the proxy answers" : lower(routing.engine())));
    if (point != null) {
      add("Read point: " + point.position());
      describeTables(plan.bound(), point);
      if (!discreet
          && routing != null
          && (routing.blocker() == null || routing.engine() == Engine.A)) {
        describeIndexes(plan, arguments, point);
        if (routing.engine() == Engine.B) {
          describeBatch(plan, executor.engines().invocation(arguments, List.of(), null), point);
        }
      }
    }
    if (routing != null && routing.blocker() != null) {
      add("Blocked on engine b: " + routing.blocker());
    }
    Rewritten rewritten = routing == null ? null : routing.rewritten();
    if (rewritten != null) {
      describeProgram(rewritten.program());
      add(
          "Rules: "
              + (rewritten.rules().isEmpty() ? "none" : String.join(", ", rewritten.rules())));
    }
  }

  private void describeTables(BoundStatement bound, ReadPoint point) {
    for (int slot = 0; slot < bound.sources().size(); slot++) {
      Source.Role role = bound.sources().get(slot).role();
      Relation table = bound.relations().get(slot);
      if (role == Source.Role.TABLE || role == Source.Role.TARGET) {
        TableHead head = point.tables().get(table.id());
        add(
            "Table t"
                + slot
                + " = "
                + Identifiers.quote(table.schema(), table.name())
                + ": "
                + (head == null
                    ? "not committed yet"
                    : "engine "
                        + lower(head.route().engine())
                        + ", epoch "
                        + head.route().epoch()
                        + (session.transaction().past().isEntered()
                            ? ", as it was at the read point"
                            : mayRead(table) ? ", version " + head.version() : "")));
      }
    }
  }

  private void describeBatch(CachedPlan plan, Invocation invocation, ReadPoint point) {
    long limit = invocation.cancellation().terms().batchRows();
    if (limit == Terms.NEVER_BATCH || session.transaction().changesSchema()) {
      return;
    }
    BatchProtocol.Choice choice =
        session.services().dispatcher().batchChoice(plan.statement(), invocation, point);
    if (choice != null) {
      add("Spark cluster: " + (choice.onCluster() ? "yes" : "no") + ", as " + choice.why());
    } else if (limit == Terms.ALWAYS_BATCH) {
      add("Spark cluster: no, as no batch node is running");
    }
  }

  /** An engine is asked, as it chooses among a table's indexes by the values that are sought. */
  private void describeIndexes(CachedPlan plan, List<@Nullable Object> arguments, ReadPoint point) {
    List<Relation> slots = plan.bound().relations();
    if (session.transaction().changesSchema()
        || slots.stream()
            .noneMatch(
                slot -> slot.definition() instanceof Definition.Table table && table.isIndexed())) {
      return;
    }
    for (EngineProtocol.IndexUse use :
        session
            .services()
            .dispatcher()
            .indexUses(
                plan.statement(),
                executor.engines().invocation(arguments, List.of(), null),
                point)) {
      session
          .transaction()
          .entries()
          .dependents(slots.get(use.slot()).id())
          .filter(item ->
              item.object() instanceof StoredObject.Index index
                  && use.index()
                      .equals(index.kept((Definition.Table) slots.get(use.slot()).definition())))
          .min(Comparator.comparingLong(Item::id))
          .ifPresent(index ->
              add(
                  "Index on t"
                      + use.slot()
                      + ": "
                      + Identifiers.quote(index.name())
                      + (use.ordered() ? ", in order" : "")));
    }
  }

  private void describeProgram(Program<String> program) {
    switch (program) {
      case Program.Read<String> read -> add("Rewritten: " + read.query());
      case Program.Write<String> write -> {
        add("Rewritten: " + write.changes());
        if (write.onConflict() != null && write.onConflict().update() != null) {
          add("Rewritten on conflict: " + write.onConflict().update());
        }
        if (write.violations() != null) {
          add("Rewritten checks: " + write.violations());
        }
        if (write.returning() != null) {
          add("Rewritten returning: " + write.returning());
        }
      }
    }
  }

  private void measure(Planned statement, Call call) {
    long start = System.nanoTime();
    long profile = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    String tag =
        session
            .cancellation()
            .profiledAs(
                discreet ? 0 : profile,
                () -> {
                  try (Answer answer = executor.run(statement, call)) {
                    return answer.tag(answer.rows().count());
                  }
                });
    double millis = (System.nanoTime() - start) / 1e6;
    if (discreet) {
      add("Steps: not shown, as a barrier view hides rows from this role");
    } else {
      session.services().dispatcher().ranPlans(profile).forEach(this::add);
    }
    add("Result: " + tag);
    add(String.format(Locale.ROOT, "Execution Time: %.3f ms", millis));
  }

  /** Refuses what cannot be explained, and returns whether the statement is to run. */
  static boolean check(Statement.Explain explain) {
    boolean analyze = analyze(explain.options());
    Statement inner = explain.statement().tree();
    if (!(inner instanceof Statement.Execute || inner instanceof Statement.Plannable)) {
      throw SqlException.unsupported("EXPLAIN of a statement that is not a query or a write");
    }
    return analyze;
  }

  private static boolean analyze(List<Statement.Option> options) {
    boolean analyze = false;
    for (Statement.Option option : options) {
      switch (option.name()) {
        case "analyze", "analyse" -> analyze = Options.flag(option);
        case "format" -> {
          if (!Options.text(option).equalsIgnoreCase("text")) {
            throw SqlException.unsupported("EXPLAIN in a format other than text");
          }
        }
        default -> {
          if (!DETAIL_OPTIONS.contains(option.name())) {
            throw new SqlException(
                SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + option.name() + "\"");
          }
        }
      }
    }
    return analyze;
  }

  private void add(String line) {
    lines.add(new Object[] {line});
  }

  private static String lower(Engine engine) {
    return engine.name().toLowerCase(Locale.ROOT);
  }
}
