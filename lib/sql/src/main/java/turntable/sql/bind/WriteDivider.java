package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.bind.Pieces.Here;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SavedSources;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.type.SqlType;

/** Divides a write between the proxy and its writer. See {@link Pieces}. */
final class WriteDivider {
  private final BoundStatement whole;
  private final PlanCutter cutter;
  private final Division division;
  private final Binding binding = new Binding(Namespace.EMPTY, List.of());
  private final List<Program<Plan>> writes = new ArrayList<>();

  /** The parameter that has the rows of changes. */
  private final int given;

  /** With more slots, for the rows that are locked or written. */
  private BoundStatement widened;

  WriteDivider(BoundStatement whole, PlanCutter cutter, int given, Division division) {
    this.division = division;
    this.whole = whole;
    this.widened = whole;
    this.cutter = cutter;
    this.given = given;
  }

  /** The pieces for the writer. */
  List<Program<Plan>> writes() {
    return writes;
  }

  BoundStatement widened() {
    return widened;
  }

  Here divide(Program.Write<Plan> write) {
    return write.fires() == null ? forRoutines(write) : forTriggers(write);
  }

  private static boolean needProxy(@Nullable Plan query) {
    return query != null && Plans.anyExpression(query, SessionValues::isSessionCall);
  }

  /**
   * Whether the proxy can run every query that reads a saved source. A writer picks locked rows.
   */
  static boolean canShare(BoundStatement split) {
    return !(split.program() instanceof Program.Write<Plan> write)
        || write.subqueryLock() == null
        || savedSlotsOf(write.changes(), split).isEmpty();
  }

  /** Whether the writer that picks the rows of a locking subquery can compute their changes too. */
  static boolean canPick(BoundStatement statement) {
    BoundStatement split = SavedSources.splitForProxy(statement);
    Program.Write<Plan> write = (Program.Write<Plan>) split.program();
    return !needProxy(statement.program().queries().getFirst())
        && !checksWithoutTriggers(write)
        && Collections.disjoint(
            savedSlotsOf(write.changes(), split), savedSlotsOf(write.returning(), split));
  }

  private static boolean checksWithoutTriggers(Program.Write<Plan> write) {
    return write.fires() == null && needProxy(write.violations());
  }

  /** Those that it reads, through others too. */
  private static Set<Integer> savedSlotsOf(@Nullable Plan query, BoundStatement split) {
    List<Plan> saved = ((Program.Write<Plan>) split.program()).saved();
    int first = split.sources().size() - saved.size();
    Set<Integer> slots = slotsOf(query);
    // Each comes after those that it reads.
    for (int i = saved.size() - 1; i >= 0; i--) {
      if (slots.contains(first + i)) {
        slots.addAll(slotsOf(saved.get(i)));
      }
    }
    slots.removeIf(slot -> slot < first);
    return slots;
  }

  private static Set<Integer> slotsOf(@Nullable Plan query) {
    Set<Integer> slots = new HashSet<>();
    if (query != null) {
      Plans.forEach(
          query,
          node -> {
            if (node instanceof Plan.Scan scan) {
              slots.add(scan.slot());
            }
          });
    }
    return slots;
  }

  private boolean reads(@Nullable Plan query, Source.Role role) {
    return slotsOf(query).stream().anyMatch(slot -> whole.sources().get(slot).role() == role);
  }

  private @Nullable Plan cut(@Nullable Plan query) {
    return query == null ? null : cutter.cut(query, Pieces.STORED);
  }

  private Plan recheckOf(Program.Write<Plan> write) {
    return cutter.cut(
        Objects.requireNonNullElse(write.recheck(), write.changes()), Set.of(Source.Role.TABLE));
  }

  private Here forRoutines(Program.Write<Plan> write) {
    Program.OnConflict<Plan> onConflict = write.onConflict();
    Plan update = onConflict == null ? null : onConflict.update();
    if (needProxy(update)) {
      if (division.isInProxy()) {
        return forTriggers(write);
      }
      throw SqlException.unsupported(
          "calling a stored or session function in DO UPDATE, in a statement with stored functions,");
    }
    boolean checks = needProxy(write.violations());
    boolean byTurns = Pieces.drawsByTurns(write);
    boolean drawsLate = drawsLate(write);
    boolean computes =
        checks
            || drawsLate
            || division.isInProxy()
            || byTurns
            || Pieces.returnsRowByRow(write)
            || needProxy(write.changes())
            || reads(write.changes(), Source.Role.SAVED);

    // A writer gives each lot a new snapshot, and has written a row before the proxy can check it.
    if (update != null
        && (byTurns
            || RoutineCall.anyVolatileIn(write.violations())
            || reads(update, Source.Role.SAVED)
            || reads(update, Source.Role.SUPPLIED)
            || (computes && reads(update, Source.Role.TABLE)))) {
      return forTriggers(write);
    }
    boolean returns =
        checks
            || byTurns
            || drawsLate
            || reads(write.returning(), Source.Role.SAVED)
            || reads(write.returning(), Source.Role.SUPPLIED)
            || (computes && reads(write.returning(), Source.Role.TABLE))
            || (computes && onConflict != null && onConflict.update() != null)
            || write.enclosed()
            || needProxy(write.returning());
    boolean locks = computes && write.command() != Program.Command.INSERT;

    if (returns && whole.sources().stream().noneMatch(each -> each.role() == Source.Role.CHANGED)) {
      List<Column> row = scanOf(Source.Role.TARGET).output();
      addChanged(row.subList(0, row.size() - 2), write);
    }
    Plan changed = returns ? scanOf(Source.Role.CHANGED) : null;
    if (drawsLate) {
      writes.add(barePickOf(write));
    }
    if (locks) {
      writes.add(lockOf(write));
    }
    writes.add(
        new Program.Write<>(
            write.command(),
            write.target(),
            computes
                ? WriteSteps.rowsAs(given, binding.copies(withoutJoined(write.changes())), binding)
                : write.changes(),
            onConflict,
            checks ? brokenCheck(requireNonNull(changed)) : write.violations(),
            changed != null
                ? binding.project(changed, Field.of(changed.output()))
                : write.returning(),
            computes ? null : write.recheck(),
            List.of(),
            computes ? null : write.subqueryLock(),
            computes ? null : write.lateTies(),
            write.strength(),
            false,
            null));
    return new Here(
        computes && !drawsLate ? cut(write.changes()) : null,
        locks ? recheckOf(write) : null,
        checks ? write.violations() : null,
        returns ? cut(write.returning()) : null,
        null,
        computes && !drawsLate ? shiftOf(write) : null);
  }

  /** Every row passes through the proxy. */
  private Here forTriggers(Program.Write<Plan> write) {
    if (whole.relations().get(write.target()).definition() instanceof Definition.View) {
      return new Here(cut(write.changes()), null, null, cut(write.returning()), null, null);
    }
    boolean picks = write.subqueryLock() != null;

    Program.OnConflict<Plan> onConflict = write.onConflict();
    Plan update = onConflict == null ? null : onConflict.update();
    List<Column> stored = scanOf(Source.Role.TARGET).output();
    // With DO UPDATE, a row that is in the way comes back with its id and stamp.
    List<Column> row = update == null ? stored.subList(0, stored.size() - 2) : stored;
    int changed = whole.sources().stream().map(Source::role).toList().indexOf(Source.Role.CHANGED);
    if (changed < 0) {
      addChanged(row, write);
    } else {
      widened = whole.withSource(changed, Slots.keyless(Source.Role.CHANGED, row));
    }
    boolean checks = needProxy(write.violations());
    Plan violations = checks ? brokenCheck(scanOf(Source.Role.CHANGED)) : write.violations();
    List<Column> head = write.changes().output().subList(0, firstColumn(write));
    Plan changes =
        WriteSteps.rowsAs(
            given, binding.copies(Stream.concat(head.stream(), row.stream()).toList()), binding);
    Program<Plan> main =
        plain(
            write,
            write.command(),
            changes,
            onConflict == null || update == null
                ? onConflict
                : new Program.OnConflict<>(onConflict.arbiter(), lockOfConflict(write)),
            violations,
            onConflict == null ? null : scanOf(Source.Role.CHANGED));
    if (update != null) {
      writes.add(plain(write, Program.Command.UPDATE, changes, null, violations, null));
    } else if (picks) {
      writes.add(drawsLate(write) ? barePickOf(write) : pickOf(write));
    }
    boolean locks = write.command() != Program.Command.INSERT;
    if (locks || update != null) {
      writes.add(lockOf(write));
    }
    writes.add(main);
    return new Here(
        picks ? null : cut(write.changes()),
        locks && (!picks || drawsLate(write)) ? recheckOf(write) : null,
        checks ? write.violations() : null,
        cut(write.returning()),
        cut(update),
        shiftOf(write));
  }

  private @Nullable KeyShift shiftOf(Program.Write<Plan> write) {
    return KeyShift.of(write, whole, query -> cutter.cut(query, Pieces.STORED));
  }

  private static Program<Plan> plain(
      Program.Write<Plan> write,
      Program.Command command,
      Plan changes,
      Program.@Nullable OnConflict<Plan> onConflict,
      @Nullable Plan violations,
      @Nullable Plan returning) {
    return new Program.Write<>(
        command,
        write.target(),
        changes,
        onConflict,
        violations,
        returning,
        null,
        List.of(),
        null,
        null,
        write.strength(),
        false,
        null);
  }

  /** The new row follows the action, the row id, the stamp and the old key. */
  private int firstColumn(Program.Write<Plan> write) {
    return 3 + whole.sources().get(write.target()).key().size();
  }

  private Plan lockOfConflict(Program.Write<Plan> write) {
    Plan conflicts = scanOf(Source.Role.CONFLICTS);
    int width = whole.sources().get(write.target()).types().size();
    return binding.project(conflicts, locking(conflicts.output().subList(0, width), write));
  }

  /** A change that only locks a stored row, and has its id and stamp as extra columns. */
  private List<Field> locking(List<Column> stored, Program.Write<Plan> write) {
    List<Field> row = Field.of(stored);
    List<Field> changes = new ArrayList<>(row.subList(row.size() - 2, row.size()));
    changes.addFirst(new Field("_action", WriteTarget.action(Program.Action.LOCK)));
    whole.sources().get(write.target()).key().forEach(place -> changes.add(row.get(place)));
    changes.addAll(row);
    return changes;
  }

  /** Has the writer pick and lock the rows of a locking subquery, and return their changes. */
  private Program<Plan> pickOf(Program.Write<Plan> write) {
    int first = firstColumn(write);
    int width = whole.sources().get(write.target()).types().size() - 2;
    int withExtras =
        whole.sources().stream()
            .filter(each -> each.role() == Source.Role.CHANGED)
            .mapToInt(each -> each.types().size())
            .findFirst()
            .orElse(width);
    Plan changes = picking(write.changes(), first, width);
    addChanged(changes.output().subList(first, first + first + width + withExtras), write);
    Plan picked = scanOf(Source.Role.CHANGED);
    List<Field> change = Field.of(picked.output());
    Collections.rotate(change.subList(0, width + first), first);
    Plan recheck = write.recheck();
    return pick(
        write,
        changes,
        binding.project(picked, change),
        recheck == null ? null : picking(recheck, first, width));
  }

  private boolean drawsLate(Program.Write<Plan> write) {
    return division.isInProxy() ? write.subqueryLock() != null : LateDraws.suit(write);
  }

  /** For {@link LateDraws}. It returns each picked row as it was before any wait. */
  private Program<Plan> barePickOf(Program.Write<Plan> write) {
    int first = firstColumn(write);
    Source target = whole.sources().get(write.target());
    int width = target.types().size() - 2;
    Plan changes = picking(LateDraws.without(write.changes()), first, width);
    addChanged(changes.output().subList(first, first + width + first), write);
    Plan picked = scanOf(Source.Role.CHANGED);
    List<Field> head = Field.of(picked.output().subList(width, width + first));
    widened =
        widened.withSlot(
            new Source(Source.Role.TABLE, target.names(), target.types(), target.key()),
            whole.relations().get(write.target()));
    Plan found = scanOf(Source.Role.TABLE);
    List<Expr> sameKey = new ArrayList<>();
    for (int place : target.key()) {
      sameKey.add(
          new Expr.Compare(
              Expr.Comparison.EQUAL,
              new Expr.Reference(found.output().get(place)),
              head.get(3 + sameKey.size()).value()));
    }
    Plan recheck = write.recheck();
    Plan rows = new Plan.Join(Plan.JoinKind.INNER, picked, found, Exprs.and(sameKey), false);
    return pick(
        write,
        changes,
        binding.project(rows, Field.of(found.output())),
        recheck == null ? null : picking(LateDraws.without(recheck), first, width));
  }

  private static Program<Plan> pick(
      Program.Write<Plan> write, Plan changes, Plan returning, @Nullable Plan recheck) {
    return new Program.Write<>(
        write.command(),
        write.target(),
        changes,
        null,
        null,
        returning,
        recheck,
        List.of(),
        write.subqueryLock(),
        write.lateTies(),
        write.strength(),
        false,
        null);
  }

  /** The same changes, left unmade. Their first columns are repeated after the new row. */
  private static Plan picking(Plan changes, int first, int width) {
    int id = PlanCutter.unusedId(changes);
    List<Plan.Assignment> columns = Plans.passOn(changes.output());
    for (int i = 0; i < first; i++) {
      Expr value = columns.get(i).value();
      columns.add(
          first + width + i,
          new Plan.Assignment(new Column(id++, "_head" + i, value.type()), value));
    }
    Expr lock = WriteTarget.action(Program.Action.LOCK);
    Expr.When onlyLocks =
        new Expr.When(
            new Expr.Compare(Expr.Comparison.EQUAL, columns.getFirst().value(), lock), lock);
    columns.set(
        0,
        new Plan.Assignment(
            new Column(id, "_action", SqlType.INT4),
            new Expr.Case(
                List.of(onlyLocks), WriteTarget.action(Program.Action.PICK), SqlType.INT4)));
    return new Plan.Project(changes, columns);
  }

  private void addChanged(List<Column> columns, Program.Write<Plan> write) {
    widened =
        widened.withSlot(
            Slots.keyless(Source.Role.CHANGED, columns), whole.relations().get(write.target()));
  }

  private List<Column> withoutJoined(Plan changes) {
    int joined =
        whole.sources().stream()
            .filter(each -> each.role() == Source.Role.JOINED)
            .mapToInt(each -> each.types().size() - 2)
            .sum();
    return changes.output().subList(0, changes.output().size() - joined);
  }

  /** The writer words the error, after its own tests of the row. */
  private Plan brokenCheck(Plan changed) {
    Expr name = new Expr.Parameter(given + 1, SqlType.TEXT);
    return binding.project(
        new Plan.Filter(changed, new Expr.Not(new Expr.IsNull(name))),
        List.of(new Field("constraint", name)));
  }

  /** Reads the last slot with this role. */
  private Plan scanOf(Source.Role role) {
    int slot = widened.sources().stream().map(Source::role).toList().lastIndexOf(role);
    Source source = widened.sources().get(slot);
    return Slots.scan(
        slot,
        IntStream.range(0, source.types().size())
            .mapToObj(i -> binding.column(source.names().get(i), source.types().get(i)))
            .toList());
  }

  /**
   * It finds no rows by itself, but is offered their ids, stamps and keys. Its second test passes
   * all.
   */
  private Program<Plan> lockOf(Program.Write<Plan> write) {

    Plan stored = scanOf(Source.Role.TARGET);
    List<Field> changes = locking(stored.output(), write);
    Plan newest = binding.project(stored, changes);
    addChanged(stored.output(), write);
    return new Program.Write<>(
        Program.Command.LOCK,
        write.target(),
        binding.project(new Plan.Filter(stored, Exprs.FALSE), changes),
        null,
        null,
        scanOf(Source.Role.CHANGED),
        newest,
        List.of(),
        null,
        null,
        write.command() == Program.Command.DELETE
            ? Program.Strength.UPDATE
            : Program.Strength.NO_KEY_UPDATE,
        false,
        null);
  }
}
