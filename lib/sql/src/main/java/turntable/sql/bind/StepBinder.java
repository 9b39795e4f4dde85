package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RowsInStep;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;

/**
 * Binds the parts of a statement that has several writes, and puts them in the order that
 * PostgreSQL runs them in.
 */
final class StepBinder {
  /**
   * What a step computes, before the WITH queries are put around it. {@code id} is -1 for the main
   * one.
   */
  record Source(int id, Program<Plan> program) {}

  private final Binding binding;
  private final CommonTables tables;
  private final Source main;
  private final List<Source> common;
  private final int firstHidden;
  private final Map<Long, Integer> touched = new HashMap<>();
  private final List<WriteSteps.Part> parts = new ArrayList<>();
  private final Set<Integer> seen = new HashSet<>();
  private final Set<Integer> done = new HashSet<>();

  StepBinder(Statement.Plannable statement, Query.With with, Scope root) {
    binding = root.binding();
    firstHidden = binding.parameters().count();
    Set<Long> written = new HashSet<>();
    Stream.concat(with.tables().stream().map(Query.CommonTable::query), Stream.of(statement))
        .forEach(part -> {
          Relation target =
              part instanceof Modification write
                  ? WriteTarget.relationOf(write, binding)
                  : lockedBy(part);
          if (part instanceof Modification && target != null && !target.triggered().isEmpty()) {
            binding.noteTriggers();
          }
          if (target != null
              && (part instanceof Modification
                  ? !written.add(target.id())
                  : written.contains(target.id()))
              && target.definition() instanceof Definition.Table table
              && table.primaryKey() != null) {
            touched.putIfAbsent(target.id(), firstHidden + touched.size());
          }
        });
    binding.startSteps(with, touched);
    tables = CommonTables.ofSteps(with, root);
    common = tables.sources();
    if (statement instanceof Query query && !query.locking().isEmpty()) {
      throw LockingSubquery.unsupported();
    }
    main =
        new Source(
            -1,
            statement instanceof Modification write
                ? Binder.write(write, tables.scope())
                : new Program.Read<>(QueryBinder.bind((Query) statement, tables.scope())));
  }

  /** A lock that follows a write passes over the rows of that, as in PostgreSQL. */
  private @Nullable Relation lockedBy(Statement.Plannable part) {
    try {
      return part instanceof Query query
              && !query.locking().isEmpty()
              && query.body() instanceof Query.Select select
              && select.from().size() == 1
              && select.from().getFirst() instanceof FromItem.Named table
          ? binding.slots().find(table.name())
          : null;
    } catch (SqlException _) {
      return null; // It is a WITH query, or binding will say what is wrong.
    }
  }

  static boolean locksOnly(Program<Plan> program) {
    return program instanceof Program.Write<Plan> write && write.command().locksOnly();
  }

  static boolean writes(Source part) {
    return part.program() instanceof Program.Write && !locksOnly(part.program());
  }

  int hiddenParameters() {
    return touched.size() + common.size();
  }

  /** What the main part needs comes before it, and the writes that nothing reads come after. */
  List<WriteSteps.Part> parts() {
    add(main);
    common.reversed().stream().filter(StepBinder::writes).forEach(this::add);
    return parts;
  }

  private void add(Source source) {
    if (seen.add(source.id())) {
      addAfterInputs(drawingByTurns(source));
    }
  }

  /**
   * See {@link SharedDraws}. Adds the write that this one reads, if that is to compute its rows.
   */
  private Source drawingByTurns(Source source) {
    if (!(source.program() instanceof Program.Write<Plan> insert)
        || insert.command() != Program.Command.INSERT) {
      return source;
    }
    Plan.SharedScan scan = SharedDraws.onlySource(insert.changes());
    Source input =
        common.stream()
            .filter(each -> scan != null && each.id() == scan.id())
            .findFirst()
            .orElse(null);
    if (input == null
        || !(input.program() instanceof Program.Write<Plan> write)
        || !SharedDraws.between(write, new Program.Read<>(insert.changes()))
        || timesRead(input) > 1
        || !SharedDraws.cannotFail(requireNonNull(write.returning()))
        || queries().anyMatch(query -> Plans.anyExpression(query, RowsInStep::isLastValue))) {
      return source;
    }
    Plan returning = requireNonNull(write.returning());
    List<Column> returned = returning.output();
    List<Column> keys = returned.subList(visible(write, binding).output().size(), returned.size());
    Plan rows = SharedDraws.over(insert.changes(), returning, keys);
    if (rows == null) {
      return source;
    }
    add(new Source(input.id(), write.with(write.target(), rows, false)));
    Plan passed = new Plan.SharedScan(input.id(), binding.copies(insert.changes().output()));
    return new Source(
        source.id(), insert.map(query -> query.equals(insert.changes()) ? passed : query));
  }

  private int timesRead(Source source) {
    return queries().mapToInt(query -> CommonTables.uses(query, source.id())).sum();
  }

  private Stream<Plan> queries() {
    return Stream.concat(common.stream(), Stream.of(main))
        .flatMap(part -> part.program().queries().stream());
  }

  private void addAfterInputs(Source source) {
    if (common.stream().anyMatch(other -> locksOnly(other.program()))) {
      requireNoLateLock(source);
      // A lock passes over what was written before it, so it matters which is asked for first.
      source.program().queries().stream().flatMap(this::inputsOf).toList().forEach(this::add);
    }
    common.stream().filter(other -> reads(source, other)).forEach(this::add);
    // A query that several parts read is computed once, so that they agree on its rows.
    if (source.id() >= 0
        && source.program() instanceof Program.Read
        && Stream.concat(common.stream(), Stream.of(main))
                .filter(other -> reads(other, source))
                .count()
            < 2) {
      return;
    }
    Program<Plan> program = source.program().map(tables::around);
    Relation target =
        program instanceof Program.Write<Plan> write
            ? binding.slots().relations().get(write.target())
            : null;
    int touches = target == null || locksOnly(program) ? -1 : touched.getOrDefault(target.id(), -1);
    List<Column> output = visible(program, binding).output();
    int feeds =
        source.id() < 0
            ? -1
            : firstHidden
                + touched.size()
                + common.stream().map(Source::id).toList().indexOf(source.id());
    LockProbes probes =
        new LockProbes(Stream.concat(common.stream(), Stream.of(main)).toList(), binding);
    if (feeds >= 0) {
      boolean late = locksOnly(program) && probes.leavesOpen(source, done);
      tables.redefine(source.id(), WriteSteps.rows(feeds, output, late, binding));
    }
    Plan probe = locksOnly(program) ? probes.before(source, done) : null;
    parts.add(
        new WriteSteps.Part(
            program, feeds, touches, output.size(), probe == null ? null : tables.around(probe)));
    done.add(source.id());
  }

  /** In the order in which a plan comes to them. */
  private Stream<Source> inputsOf(Plan plan) {
    return plan instanceof Plan.SharedScan scan
        ? common.stream().filter(source -> source.id() == scan.id())
        : Stream.concat(
            Plans.children(plan).stream().flatMap(this::inputsOf),
            Plans.expressions(plan).stream().flatMap(this::inputsIn));
  }

  private Stream<Source> inputsIn(Expr expr) {
    return Stream.concat(
        Exprs.children(expr).stream().flatMap(this::inputsIn),
        Stream.ofNullable(Exprs.subquery(expr)).flatMap(this::inputsOf));
  }

  /** Adds all the parts that a plan needs, through others too. */
  private void gatherInputs(Plan plan, Map<Integer, Source> found) {
    for (Source input : inputsOf(plan).toList()) {
      if (found.put(input.id(), input) == null) {
        input.program().queries().forEach(query -> gatherInputs(query, found));
      }
    }
  }

  /** PostgreSQL would run it between two rows of the write. */
  private void requireNoLateLock(Source source) {
    if (!(source.program() instanceof Program.Write<Plan> write) || write.returning() == null) {
      return;
    }
    Map<Integer, Source> early = new HashMap<>();
    Map<Integer, Source> late = new HashMap<>();
    gatherInputs(write.changes(), early);
    gatherInputs(write.returning(), late);
    late.keySet().removeAll(early.keySet());
    if (late.values().stream().anyMatch(input -> locksOnly(input.program()))) {
      throw SqlException.unsupported("a locking subquery that only RETURNING reads");
    }
  }

  private static boolean reads(Source reader, Source other) {
    return reader.program().queries().stream()
        .anyMatch(query -> CommonTables.uses(query, other.id()) > 0);
  }

  /** A part's rows, without the keys that it returns only for the sake of later parts. */
  static Plan visible(Program<Plan> program, Binding binding) {
    if (!(program instanceof Program.Write<Plan> write)) {
      return program.queries().getFirst();
    }
    Plan rows = Objects.requireNonNullElse(write.returning(), FromBinder.ONE_ROW);
    Relation target = binding.slots().relations().get(write.target());
    int keys =
        binding.touchedRows(target) < 0 || locksOnly(program)
            ? 0
            : Slots.primaryKey(WriteTarget.definition(target)).size();
    return new Plan.Project(
        rows, Plans.passOn(rows.output().subList(0, rows.output().size() - keys)));
  }

  /** It is the main write, or else some write with the main query as its result. */
  BoundStatement whole(List<WriteSteps.Part> all) {
    Program<Plan> program =
        all.stream().filter(part -> part.feeds() < 0).findFirst().orElseThrow().program();
    Program.Write<Plan> write =
        Stream.concat(Stream.of(program), all.stream().map(WriteSteps.Part::program))
            .flatMap(
                each -> each instanceof Program.Write<Plan> it ? Stream.of(it) : Stream.empty())
            .min(Comparator.comparing(StepBinder::locksOnly))
            .orElseThrow(() -> SqlException.unsupported("a locking WITH query that nothing reads"));
    all.forEach(part -> binding.noteFunctionsOf(part.program()));
    return binding.write(
        write.with(write.target(), visible(program, binding), program instanceof Program.Read));
  }
}
