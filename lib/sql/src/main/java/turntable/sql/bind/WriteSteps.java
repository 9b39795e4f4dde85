package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.OuterJoins;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.Source;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A statement with several writes or with {@link NestedLocks}, as steps that each write one table
 * or only read. They run in order at one read point. The rows that a step returns reach the later
 * ones as a parameter, which follows the statement's own.
 *
 * @param whole the statement as its client sees it. It has every step's tables, but cannot be run.
 */
public record WriteSteps(BoundStatement whole, List<Step> steps) {
  /**
   * A piece cannot lock between its steps, interleave them, or let one read past another's changes.
   */
  public static boolean fitInAPiece(List<Step> steps) {
    return steps.stream().noneMatch(step -> step.locksOnly() || step.asks())
        && !readsBehindWrites(steps);
  }

  /** Whether two of them draw from one sequence. */
  public static boolean shareSequence(List<Step> steps) {
    List<Expr> drawn =
        steps.stream()
            .flatMap(step -> SharedDraws.draws(step.statement().program()).stream())
            .toList();
    return Set.copyOf(drawn).size() < drawn.size();
  }

  /**
   * Whether a query follows a write of one of its tables, and so needs the statement's first
   * snapshot.
   */
  public static boolean readsBehindWrites(List<Step> steps) {
    Set<Long> written = new HashSet<>();
    for (Step step : steps) {
      List<Relation> tables = step.statement().relations();
      if (step.statement().program() instanceof Program.Write) {
        written.add(tables.getFirst().id());
      } else if (tables.stream().anyMatch(table -> written.contains(table.id()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * One write or query.
   *
   * @param feeds the parameter that takes its rows, or -1 for the step whose rows are the client's
   * @param touches for a table that several steps write, the parameter that gathers the keys of the
   *     rows written, which later steps leave alone; else -1. The keys are its last columns.
   * @param width how many of its columns come before those keys
   * @param probe for a lock, a query that has no row if the statement never gets to it
   * @param asks whether it must run in the proxy, to take turns with other steps
   */
  public record Step(
      BoundStatement statement,
      int feeds,
      int touches,
      int width,
      @Nullable BoundStatement probe,
      Turn turn,
      boolean asks) {
    public boolean locksOnly() {
      return StepBinder.locksOnly(statement.program());
    }

    public boolean callsVolatile() {
      return statement.program().queries().stream().anyMatch(RoutineCall::anyVolatileIn);
    }
  }

  /** When a step runs. See {@link StepTurns}. */
  public enum Turn {
    /** At its place among the steps. */
    AT_ONCE,
    /** All of it, when its first row is asked for. */
    WHEN_ASKED,
    /** Each row when that is asked for. */
    BY_ROW
  }

  /** A step before its slots are numbered afresh. */
  record Part(Program<Plan> program, int feeds, int touches, int width, @Nullable Plan probe) {}

  /** The probes are numbered after the steps, whose numbers an older engine node shares. */
  public int numberOfProbe(int step) {
    return steps.size() + step;
  }

  /** A step or a probe. */
  public BoundStatement statement(int number) {
    return number < steps.size()
        ? steps.get(number).statement()
        : requireNonNull(steps.get(number - steps.size()).probe());
  }

  static final SqlType ROWS = SqlType.of(TypeKind.RECORD).asArray();

  public static boolean areNeeded(
      Statement.Plannable statement, Namespace namespace, List<SqlType> declared) {
    if (hasSeveralWrites(statement)) {
      return true;
    }
    try {
      if (NestedLocks.in(statement).findAny().isPresent()) {
        var _ = Binder.bindAsWritten(statement, namespace, declared);
      }
      return false;
    } catch (SqlException error) {
      return LockingSubquery.isNotEnough(error);
    }
  }

  /** One write in the WITH of a query needs no steps. */
  private static boolean hasSeveralWrites(Statement.Plannable statement) {
    Query.With with = with(statement);
    return with != null
        && with.tables().stream().filter(table -> table.query() instanceof Modification).count()
            > (statement instanceof Query ? 1 : 0);
  }

  static Query.@Nullable With with(Statement.Plannable statement) {
    return statement instanceof Modification write ? write.with() : ((Query) statement).with();
  }

  public static WriteSteps bind(
      Statement.Plannable statement, Namespace namespace, List<SqlType> declared) {
    try {
      if (hasSeveralWrites(statement)) {
        return bindParts(statement, statement, namespace, declared);
      }
    } catch (SqlException error) {
      if (!LockingSubquery.isNotEnough(error)) {
        throw error;
      }
    }
    if (statement instanceof Query query && !query.locking().isEmpty()) {
      throw SqlException.unsupported(
          "FOR UPDATE on a query that has a write or another locking query in it");
    }
    // This raises the statement's own errors, and types its parameters in the order that they were
    // written.
    Statement.Plannable unlocked = NestedLocks.removed(statement);
    List<SqlType> types =
        (hasSeveralWrites(unlocked)
                ? bindParts(unlocked, statement, namespace, declared).whole
                : Binder.bindAsWritten(unlocked, namespace, declared))
            .parameters();
    try {
      return bindParts(NestedLocks.hoisted(statement), statement, namespace, types);
    } catch (SqlException error) {
      throw Set.of(SqlState.UNDEFINED_COLUMN, SqlState.UNDEFINED_TABLE, SqlState.DATATYPE_MISMATCH)
              .contains(error.state())
          ? NestedLocks.notSelfContained()
          : error;
    }
  }

  private static WriteSteps bindParts(
      Statement.Plannable statement,
      Statement.Plannable written,
      Namespace namespace,
      List<SqlType> declared) {
    List<Part> parts = new ArrayList<>();
    int[] hidden = {0};
    BoundStatement whole =
        Binding.run(
            written,
            namespace,
            declared,
            root -> {
              StepBinder binder = new StepBinder(statement, requireNonNull(with(statement)), root);
              parts.clear();
              parts.addAll(binder.parts());
              hidden[0] = binder.hiddenParameters();
              return binder.whole(parts);
            });
    List<SqlType> parameters =
        Stream.concat(whole.parameters().stream(), Collections.nCopies(hidden[0], ROWS).stream())
            .toList();
    List<Step> steps =
        parts.stream()
            .map(part ->
                new Step(
                    alone(part.program(), whole, parameters),
                    part.feeds(),
                    part.touches(),
                    part.width(),
                    part.probe() == null
                        ? null
                        : alone(new Program.Read<>(part.probe()), whole, parameters),
                    Turn.AT_ONCE,
                    false))
            .toList();
    steps.forEach(step -> LockingSubquery.requireWriterCanPick(step.statement()));
    requireOneSnapshot(steps);
    if (steps.stream().anyMatch(step -> RowSteps.areNeeded(step.statement()))) {
      throw SqlException.unsupported(
          "a locking subquery with several locked tables, OFFSET, WITH TIES or a stored function");
    }
    return new WriteSteps(whole, StepTurns.assigned(steps));
  }

  /** Columns {@code from} up to {@code to} of a step's rows, as a parameter holds them. */
  public static List<RowValue> asPassed(
      List<@Nullable Object[]> rows, List<SqlType> types, int from, int to) {
    List<String> names = RowValue.defaultNames(to - from);
    return rows.stream()
        .map(row -> new RowValue(names, types.subList(from, to), Arrays.copyOfRange(row, from, to)))
        .toList();
  }

  /** The rows of a parameter, under these columns' names and types. */
  static Plan rows(int parameter, List<Column> shape, Binding binding) {
    return rows(parameter, shape, false, binding);
  }

  /** With {@code late} they are {@link LateRows}. */
  static Plan rows(int parameter, List<Column> shape, boolean late, Binding binding) {
    if (shape.stream().anyMatch(column -> column.type().kind() == TypeKind.RECORD)) {
      throw SqlException.unsupported("a whole row that passes between the writes of one statement");
    }
    return rowsAs(parameter, binding.copies(shape), late ? LateRows.COLUMN : "row", binding);
  }

  /** The first fields of a parameter's rows, as these very columns. */
  static Plan rowsAs(int parameter, List<Column> columns, Binding binding) {
    return rowsAs(parameter, columns, "row", binding);
  }

  private static Plan rowsAs(int parameter, List<Column> columns, String name, Binding binding) {
    Column row = binding.column(name, ROWS.element());
    Plan scan =
        new Plan.FunctionScan(
            Functions.table("unnest", List.of(ROWS)),
            List.of(new Expr.Parameter(parameter, ROWS)),
            false,
            List.of(row));
    return new Plan.Project(
        scan,
        IntStream.range(0, columns.size())
            .mapToObj(i ->
                new Plan.Assignment(
                    columns.get(i),
                    binding.call(
                        Functions.field(columns.get(i).type()),
                        List.of(new Expr.Reference(row), Coercions.int4(i)))))
            .toList());
  }

  /** The program with just the slots that it uses. */
  static BoundStatement alone(Program<Plan> bound, BoundStatement whole, List<SqlType> parameters) {
    List<Integer> slots = new ArrayList<>();
    if (bound instanceof Program.Write<Plan> write) {
      slots.add(write.target());
    }
    Program<Plan> program =
        bound.map(query -> renumbered(OuterJoins.reduce(Folding.prune(query)), slots));
    Plan answer =
        program instanceof Program.Write<Plan> write
            ? Objects.requireNonNullElse(write.returning(), FromBinder.ONE_ROW)
            : program.queries().getFirst();
    return new BoundStatement(
        program instanceof Program.Write<Plan> write
            ? write.with(0, write.returning(), false)
            : program,
        slots.stream().map(whole.sources()::get).map(it -> sourceIn(bound, it)).toList(),
        slots.stream().map(whole.relations()::get).toList(),
        whole.dependencies(),
        parameters,
        answer.output().stream()
            .map(column ->
                new BoundStatement.ResultColumn(
                    column.name(), column.type(), -1, 0, 0, column.type().typmod(), null))
            .toList(),
        whole.volatility(),
        whole.uses());
  }

  /** A step that only reads has no target. */
  private static Source sourceIn(Program<Plan> step, Source source) {
    return step instanceof Program.Read && source.role() == Source.Role.TARGET
        ? new Source(Source.Role.TABLE, source.names(), source.types(), source.key())
        : source;
  }

  private static Plan renumbered(Plan plan, List<Integer> slots) {
    if (plan instanceof Plan.Scan(int slot, var fields, var output)) {
      if (!slots.contains(slot)) {
        slots.add(slot);
      }
      return new Plan.Scan(slots.indexOf(slot), fields, output);
    }
    return Plans.mapExpressions(
        Plans.mapChildren(plan, child -> renumbered(child, slots)),
        expr -> renumbered(expr, slots));
  }

  private static Expr renumbered(Expr expr, List<Integer> slots) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, child -> renumbered(child, slots)),
        query -> renumbered(query, slots));
  }

  /**
   * In PostgreSQL no part of a statement sees another's changes, whereas a step that writes would
   * see earlier ones.
   */
  private static void requireOneSnapshot(List<Step> steps) {
    Set<Long> marked = new HashSet<>();
    Set<Long> written = new HashSet<>();
    for (Step step : steps) {
      BoundStatement statement = step.statement();
      Program.Write<Plan> write = statement.program() instanceof Program.Write<Plan> it ? it : null;
      for (int slot = 0; write != null && slot < statement.sources().size(); slot++) {
        boolean blind =
            statement.sources().get(slot).role() != Source.Role.TABLE
                && (write.onConflict() == null || write.onConflict().update() == null)
                && write.subqueryLock() == null
                && write.command() != Program.Command.MERGE
                && (write.command() == Program.Command.INSERT
                    || step.touches() >= 0
                    || (step.locksOnly()
                        && marked.contains(statement.relations().getFirst().id())));
        if (!blind && written.contains(statement.relations().get(slot).id())) {
          throw SqlException.unsupported(
              "reading table \""
                  + statement.relations().get(slot).name()
                  + "\" after another part of the statement has written it");
        }
      }
      if (write != null && !step.locksOnly()) {
        written.add(statement.relations().getFirst().id());
        if (step.touches() >= 0) {
          marked.add(statement.relations().getFirst().id());
        }
      }
    }
  }
}
