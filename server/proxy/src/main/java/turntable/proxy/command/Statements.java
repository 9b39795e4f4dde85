package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.constraint.ForeignKeys;
import turntable.proxy.cursor.Portal;
import turntable.proxy.cursor.Portals;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Authority;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Executor;
import turntable.proxy.piece.OnePiece;
import turntable.proxy.piece.Sent;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Prepared;
import turntable.proxy.routine.Commands;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.session.UsableSchemas;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/**
 * Prepares, describes and runs every kind of statement, by handing it to the class for its family.
 */
public final class Statements {
  /** An estimate of what a token comes to as a tree, a plan and a rewritten text. */
  private static final int BYTES_PER_TOKEN = 100;

  private final Session session;
  private final Connection connection;
  private final CommandContext context;
  private final TransactionState transaction;
  private final Planning planning;
  private final Executor executor;
  private final SchemaCommands schema;
  private final OnePiece piece;

  /** The statements of a piece that were prepared before their messages' turn. */
  private final Deque<Prepared> ahead = new ArrayDeque<>(0);

  public Statements(Session session, NamedStatements named, Connection connection) {
    this.connection = connection;
    this.session = session;
    this.transaction = session.transaction();
    this.planning = new Planning(session);
    this.executor = new Executor(session.host(), planning, new ForeignKeys(session, planning));
    RoutineRunner routines = new RoutineRunner(session, planning, executor, new ForRoutines());
    session.nesting().runRoutinesWith(routines);
    this.context =
        new CommandContext(
            session, planning, executor, named.statements(), named.portals(), routines);
    this.schema = new SchemaCommands(context);
    this.piece = new OnePiece(session, planning, executor.engines(), routines);
  }

  /**
   * Parses a simple query. Each statement is bound only when its turn comes, after those before it
   * have run.
   */
  public List<Supplier<Prepared>> parseScript(String text) {
    planning.forgetReadPoint();
    Prepared cached = known(text, List.of());
    if (cached != null) {
      return List.of(() -> withoutParameters(cached));
    }
    List<Sourced<Statement>> script = parse(text);
    if (script.size() == 1) {
      return List.of(() -> withoutParameters(prepare(text, script.getFirst().tree(), List.of())));
    }
    return IntStream.range(0, script.size())
        .<Supplier<Prepared>>mapToObj(
            i -> () -> withoutParameters(prepareFirstOf(script.subList(i, script.size()))))
        .toList();
  }

  /** The statement, if it needs no parsing. */
  private @Nullable Prepared known(String text, List<SqlType> declared) {
    return piece.hasRun()
        ? ahead.remove()
        : transaction.failed() ? null : planning.find(text, declared);
  }

  public boolean mayStartPiece() {
    return piece.mayStart() && context.portals().toHold().isEmpty();
  }

  /** For each statement of a piece, whose commit has come before its turn. */
  public void recallEffectOfPiece() {
    piece.recallEffect();
  }

  public Gathering gather() {
    return new Gathering(session, planning, this);
  }

  void runPiece(List<Sent> statements, List<Prepared> prepared, boolean undone) {
    ahead.clear();
    piece.run(statements, undone);
    if (piece.hasRun()) {
      ahead.addAll(prepared);
    }
  }

  /**
   * Takes no lock and no read point. Null unless the text is one statement that a piece may have.
   */
  @Nullable Prepared prepareAhead(String text, List<SqlType> declared) {
    Planned planned = planning.find(text, declared);
    if (planned == null) {
      List<Sourced<Statement>> script = parse(text);
      Statement tree = script.size() == 1 ? script.getFirst().tree() : null;
      if (!(tree instanceof Statement.Plannable plannable)) {
        return tree != null && (Gathering.goesOn(tree) || Gathering.ends(tree))
            ? new Prepared.Utility(text, tree, declared)
            : null;
      }
      planned = planning.plan(text, plannable, declared);
    }
    return planned;
  }

  /**
   * For a Parse message. {@code foreseen} gives the call that is about to follow, if it is known.
   */
  public Prepared prepare(
      String text, List<SqlType> declared, Function<Planned, @Nullable Call> foreseen) {
    Prepared prepared = known(text, declared);
    if (piece.hasRun()) {
      return requireNonNull(prepared);
    }
    if (prepared == null) {
      List<Sourced<Statement>> script = parse(text);
      if (script.size() > 1) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
      }
      prepared =
          script.isEmpty()
              ? new Prepared.Empty(text, declared)
              : prepare(text, script.getFirst().tree(), declared);
    }
    if (prepared instanceof Planned planned) {
      prepared = planning.toKeep(planned, declared);
    }
    if (prepared instanceof Planned planned
        && planned.tellsNothingOfDefinitions(declared)
        && foreseen.apply(planned) != null) {
      // Its Execute is on its way, and confirms it.
      planned.fixTypes();
    } else if (prepared instanceof Planned planned) {
      planning.confirmAndFix(planned);
    }
    return prepared;
  }

  /** The result's columns, or null if the statement returns no rows. */
  public @Nullable List<Field> fields(Prepared statement) {
    return switch (statement) {
      case Planned planned -> planned.fields();
      case Prepared.Empty _ -> null;
      case Prepared.Utility utility ->
          switch (utility.tree()) {
            case Statement.Show show -> SettingCommands.fields(show);
            case Statement.Explain _ -> Explanation.FIELDS;
            case Statement.Fetch fetch -> new CursorCommands(context).fields(fetch);
            case Statement.CallProcedure call when RoutineCommands.isStored(call) ->
                new RoutineCommands(context).fields(call, utility.parameters());
            case Statement.CallProcedure call -> new ProcedureCall(session, call).fields();
            case Statement.Execute execute ->
                context.statements().find(execute.name()) instanceof Planned planned
                    ? planned.fields()
                    : null;
            default -> null;
          };
    };
  }

  public void requireRunnable(Prepared statement) {
    requireRunnable(statement instanceof Prepared.Utility utility ? utility.tree() : null);
  }

  /** For a statement that is bound, and does not run at once. */
  public void lockTablesOf(Planned statement) {
    executor.lockTablesOf(statement);
  }

  public Answer execute(Prepared statement, Call call) {
    transaction.countStatement();
    return switch (statement) {
      case Planned planned -> {
        Answer ready = piece.answer(planned, call);
        yield ready != null ? ready : executor.run(planned, call);
      }
      case Prepared.Empty _ -> Answer.done("");
      case Prepared.Utility utility -> {
        planning.forgetReadPoint();
        if (!onlyRunsItsQuery(utility.tree())) {
          transaction.showOwnWrites();
        }
        if (transaction.past().isWanted()) {
          PastCommands.admit(utility.tree(), transaction.past());
        }
        if (countsAsQuery(utility.tree())) {
          transaction.modes().noteQueried();
        }
        if (!(utility.tree() instanceof Statement.TransactionControl)) {
          UsableSchemas.requireNamedBy(utility.tree(), session);
        }
        yield execute(utility, call);
      }
    };
  }

  private static boolean onlyRunsItsQuery(Statement tree) {
    return tree instanceof Statement.CursorCommand
        || tree instanceof Statement.CopyTo
        || tree instanceof Statement.Execute
        || tree instanceof Statement.Explain
        || tree instanceof SchemaChange.CreateTableAs;
  }

  /** Whether SET TRANSACTION can no longer follow it. */
  private static boolean countsAsQuery(Statement tree) {
    return !(tree instanceof Statement.TransactionControl
        || tree instanceof Statement.LockTable
        || tree instanceof Statement.SetSetting
        || tree instanceof Statement.Reset
        || tree instanceof Statement.Show
        || tree instanceof Statement.SetConstraints
        || tree instanceof Statement.Fetch
        || tree instanceof Statement.Listen
        || tree instanceof Statement.Notify
        || tree instanceof Statement.Unlisten);
  }

  /**
   * Whether it is refused, or locks more, unless it is known to be alone. None of these frees
   * anything that another session may wait for.
   */
  public static boolean needsItsPlace(Statement tree) {
    return tree instanceof SchemaChange
        || tree instanceof AccessChange
        || tree instanceof Statement.SubscriptionChange
        || (tree instanceof Statement.CallProcedure call && !RoutineCommands.isStored(call));
  }

  /** Only then may the last statement of an implicit transaction commit by itself. */
  public boolean nothingAwaitsCommit() {
    return transaction.inBlock() || context.portals().toHold().isEmpty();
  }

  /** For a session that is ending, while it can still change the lasting tables. */
  public void dropWhatRestsOnTemporaries() {
    if (session.temporary().name() == null) {
      return;
    }
    transaction.rollback();
    context.portals().closeAll();
    if (session.temporary().isNeededOutside()) {
      session.clock().forgetCancel();
      session.clock().start(session.settings().values());
      transaction.touch(Session.now());
      schema.discardTemporary(new Call(List.of(), null, PlaceInTransaction.ALONE));
    }
  }

  public void endImplicitTransaction() {
    planning.forgetReadPoint();
    if (!transaction.inBlock()) {
      commit();
    }
  }

  /** Whatever can fail comes first, and ends the transaction if it does. */
  private void commit() {
    // PostgreSQL builds an index within a statement, and so under its time-out.
    if (transaction.staged().newlyIndexed().isEmpty()) {
      session.clock().endTimeout();
    }
    commitUnderTimeout();
  }

  private void commitUnderTimeout() {
    try {
      prepareCommit();
      schema.commit();
    } catch (RuntimeException | Error failure) {
      transaction.rollback();
      throw failure;
    }
  }

  /** Does all that the transaction's statements and routines have put off until its commit. */
  private void prepareCommit() {
    piece.requireNoError();
    executor.runDeferred(true);
    for (Portal held : context.portals().toHold()) {
      session.alsoRunning(held.cancellation());
      held.readAll();
    }
    // Their functions may have written.
    executor.runDeferred(true);
    schema.prepareCommit();
  }

  /**
   * The COMMIT of a block that may have committed as a piece must not be answered with ROLLBACK. A
   * client that has been told 08007 ends the block with a ROLLBACK of its own, which succeeds.
   */
  private Answer control(Statement.TransactionControl command) {
    if (piece.hasRun() && !Gathering.ends(command)) {
      return Answer.done(command instanceof Statement.Savepoint ? "SAVEPOINT" : "RELEASE");
    }
    boolean mayMislead =
        !(command instanceof Statement.Rollback)
            && transaction.failed()
            && piece.mayHaveCommitted();
    String tag = new TransactionCommands(session, this::commit).execute(command);
    if (mayMislead) {
      throw Effect.outcomeUnknown();
    }
    return Answer.done(tag);
  }

  private Answer execute(Prepared.Utility utility, Call call) {
    List<SqlType> types = utility.parameters();
    return switch (utility.tree()) {
      case Statement.Plannable _ -> throw new IllegalArgumentException("not a utility statement");
      case Statement.TransactionControl control -> control(control);
      case Statement.Discard(var what) when what == Statement.Discarded.TEMP ->
          schema.discardTemporary(call);
      case Statement.SessionCommand command ->
          new SessionCommands(context).execute(command, utility.text(), call);
      case Statement.CursorCommand command ->
          new CursorCommands(context).execute(command, utility, call);
      case Statement.CopyFrom copy ->
          Answer.done("COPY " + new CopyCommands(context, connection).load(copy));
      case Statement.CopyTo copy ->
          Answer.done("COPY " + new CopyCommands(context, connection).unload(copy, call));
      case Statement.Explain explain -> new Explanation(context).explain(explain, types, call);
      case Statement.SubscriptionChange change -> {
        session.transaction().requireUntouched("a change to a subscription", call.place());
        session.transaction().modes().requireWritable("a change to a subscription");
        yield Answer.done(
            session
                .services()
                .subscriptions()
                .run(change, new StatementContext(session).session()));
      }
      case Statement.Do block -> new RoutineCommands(context).run(block, call.place());
      case Statement.CallProcedure procedure when RoutineCommands.isStored(procedure) ->
          new RoutineCommands(context).run(procedure, types, call);
      case Statement.CallProcedure procedure ->
          new ProcedureCall(session, procedure).run(types, call);
      case Statement.Vacuum vacuum -> schema.vacuum(vacuum, call);
      case Statement.LockTable lock -> schema.lock(lock, call);
      case Statement.AlterSystem alter -> schema.alterSystem(alter, call);
      case SchemaChange.Truncate truncate -> {
        Answer done = schema.change(truncate, types, call);
        transaction.staged().noteTruncated(truncate.tables());
        yield done;
      }
      case SchemaChange change ->
          new EventTriggers(session)
              .around(change, call, (placed, fire) -> define(change, types, placed, fire));
      case AccessChange change ->
          new EventTriggers(session)
              .around(change, call, (placed, _) -> schema.change(change, placed));
    };
  }

  private Answer define(SchemaChange tree, List<SqlType> types, Call call, Runnable fire) {
    Runnable beforeCommit =
        () -> {
          long calls = session.nesting().calls();
          fire.run();
          if (session.nesting().calls() != calls) {
            prepareCommit();
          }
        };
    return switch (tree) {
      case SchemaChange.CreateIndex create ->
          new IndexCommand(context, schema, call, beforeCommit).create(create);
      case SchemaChange.Drop drop when drop.concurrently() ->
          new IndexCommand(context, schema, call, beforeCommit).dropConcurrently(drop);
      case SchemaChange change -> schema.change(change, types, call);
    };
  }

  /**
   * Each space or sign is counted as a token, which needs no lexer and spares long plain values.
   */
  private List<Sourced<Statement>> parse(String text) {
    if (!PlanCache.admits(text)) {
      long tokens =
          text.chars().filter(c -> c <= Byte.MAX_VALUE && !Character.isLetterOrDigit(c)).count();
      WorkMemory.expect(connection.bytesToWorkOn() + tokens * BYTES_PER_TOKEN);
    }
    return Parser.parse(text, session.database().name());
  }

  /** {@code rest} is what is left of a string of several statements. */
  private Prepared prepareFirstOf(List<Sourced<Statement>> rest) {
    Sourced<Statement> statement = rest.getFirst();
    boolean plannable = statement.tree() instanceof Statement.Plannable;
    if (plannable && mayStartPiece()) {
      gather().runString(rest);
    }
    Prepared shared = plannable ? known(statement.text(), List.of()) : null;
    return shared != null ? shared : prepare(statement.text(), statement.tree(), List.of());
  }

  private Prepared prepare(String text, Statement tree, List<SqlType> declared) {
    requireRunnable(tree);
    if (tree instanceof Statement.Plannable plannable) {
      return planning.planToRun(text, plannable, declared);
    }
    return new Prepared.Utility(text, tree, parameters(tree, declared));
  }

  /** A utility statement's parameters are those of the query inside it. */
  private List<SqlType> parameters(Statement tree, List<SqlType> declared) {
    Sourced<? extends Statement> inner =
        switch (tree) {
          case Statement.Declare declare -> declare.query();
          case Statement.Explain explain -> explain.statement();
          case SchemaChange.CreateTableAs create -> create.query();
          default -> null;
        };
    if (inner != null && inner.tree() instanceof Statement.Plannable plannable) {
      return planning.planToRun(inner.text(), plannable, declared).parameters();
    }
    if (tree instanceof Statement.CallProcedure call && RoutineCommands.isStored(call)) {
      return new RoutineCommands(context).plan(call, declared).parameters();
    }
    return tree instanceof Statement.CallProcedure call
        ? new ProcedureCall(session, call).parameters(declared)
        : declared;
  }

  private void requireRunnable(@Nullable Statement tree) {
    if (transaction.failed()
        && !(tree instanceof Statement.Commit
            || tree instanceof Statement.Rollback
            || tree instanceof Statement.RollbackToSavepoint)) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  private static Prepared withoutParameters(Prepared statement) {
    if (!statement.parameters().isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    return statement;
  }

  private final class ForRoutines implements Commands {
    @Override
    public List<Sourced<Statement>> parse(String text) {
      return Statements.this.parse(text);
    }

    @Override
    public Answer run(Prepared.Utility statement, Call call) {
      return execute((Prepared) statement, call);
    }

    @Override
    public Executed resolve(Statement.Execute execute) {
      SessionCommands commands = new SessionCommands(context);
      Planned planned = commands.prepared(execute);
      return new Executed(planned, commands.arguments(execute, planned));
    }

    @Override
    public String pause(Prepared.Utility query, Call call, Authority authority) {
      return cursors().pause(query, call, authority);
    }

    @Override
    public Answer nextOfPaused(String paused, Call call) {
      return cursors().nextOfPaused(paused, call);
    }

    private CursorCommands cursors() {
      transaction.countStatement();
      planning.forgetReadPoint();
      return new CursorCommands(context);
    }

    @Override
    public Portals portals() {
      return context.portals();
    }

    @Override
    public void commit() {
      commitUnderTimeout();
    }

    @Override
    public SqlException disclosed(SqlException error) {
      return Errors.asSeenBy(session, error);
    }
  }
}
