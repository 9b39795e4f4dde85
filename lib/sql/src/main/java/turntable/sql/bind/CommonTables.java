package turntable.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * The queries of one WITH clause. Each use is a SharedScan, and {@link #around} later supplies the
 * definitions.
 */
final class CommonTables {
  private final Scope outer;
  private final boolean recursive;
  private final Writes writes;
  private final Map<String, Table> tables = new HashMap<>();

  /** Each comes after those that it reads. */
  private final List<Table> defined = new ArrayList<>();

  private final Deque<Table> open = new ArrayDeque<>();

  /** Set before the write is bound, since under RECURSIVE binding it can reach a later one. */
  private boolean hasWrite;

  private Program.@Nullable Write<Plan> write;

  private enum Writes {
    NONE,
    ONE,
    AS_STEPS
  }

  private static final class Table {
    final Query.CommonTable written;
    final int id;

    /** The id under which a recursive term reads the last round's rows. */
    final int roundId;

    @Nullable Plan plan;
    @Nullable Plan seed;
    Program.@Nullable Write<Plan> step;

    /** In all of the statement's queries. */
    int reads;

    Table(Query.CommonTable written, Binding binding) {
      this.written = written;
      this.id = binding.newId();
      this.roundId = binding.newId();
    }
  }

  CommonTables(Query.@Nullable With with, Scope outer) {
    this(outer.binding().isOfSteps(with) ? null : with, outer, Writes.NONE);
  }

  static CommonTables allowingWrite(Query.@Nullable With with, Scope outer) {
    return new CommonTables(with, outer, Writes.ONE);
  }

  static CommonTables ofSteps(Query.With with, Scope outer) {
    return new CommonTables(with, outer, Writes.AS_STEPS);
  }

  /** Each query and write of the clause. */
  List<StepBinder.Source> sources() {
    return defined.stream()
        .map(table ->
            new StepBinder.Source(
                table.id,
                table.step != null ? table.step : new Program.Read<>(requireNonNull(table.plan))))
        .toList();
  }

  /** Has those who read a table get its rows in another way. */
  void redefine(int id, Plan rows) {
    defined.stream().filter(table -> table.id == id).forEach(table -> table.plan = rows);
  }

  private CommonTables(Query.@Nullable With with, Scope outer, Writes writes) {
    this.writes = writes;
    this.outer = outer;
    this.recursive = with != null && with.recursive();
    List<Query.CommonTable> written = with == null ? List.of() : with.tables();
    outer.binding().descend(written.size());
    List<Table> all = written.stream().map(table -> new Table(table, outer.binding())).toList();
    // Under RECURSIVE every name is visible from the start; otherwise only to later queries.
    if (recursive) {
      all.forEach(this::declare);
    }
    for (Table table : all) {
      define(table);
      if (!recursive) {
        declare(table);
      }
    }
    outer.binding().ascend(written.size());
  }

  /** The enclosing scope, with these names visible. */
  Scope scope() {
    return outer.with(this);
  }

  /** Whether a recursive term of this clause, or of an enclosing one, is being bound. */
  boolean isInRound() {
    CommonTables enclosing = outer.tables();
    return open.stream().anyMatch(table -> table.seed != null)
        || (enclosing != null && enclosing.isInRound());
  }

  private void declare(Table table) {
    if (tables.put(table.written.name(), table) != null) {
      throw new SqlException(
              SqlState.DUPLICATE_ALIAS,
              "WITH query name \"" + table.written.name() + "\" specified more than once")
          .at(table.written.position());
    }
  }

  private Plan define(Table table) {
    if (table.plan == null) {
      open.addLast(table);
      table.plan =
          switch (table.written.query()) {
            case Query query
                when recursive
                    && query.locking().isEmpty()
                    && query.body() instanceof Query.Combination union
                    && union.kind() == Plan.SetKind.UNION ->
                recursiveUnion(table, query, union);
            case Query query when NestedLocks.isHoisted(table.written) -> locked(table, query);
            case Query query -> QueryBinder.bind(query, scope());
            case Modification modification -> returned(table, modification);
          };
      open.removeLast();
      defined.add(table);
      scan(table, table.id, table.plan);
    }
    return table.plan;
  }

  private Plan locked(Table table, Query query) {
    Program<Plan> program = LockBinder.program(query, scope());
    table.step = program instanceof Program.Write<Plan> lock ? lock : null;
    return StepBinder.visible(program, outer.binding());
  }

  /** Binds a write, and gives the rows that it returns. */
  private Plan returned(Table table, Modification modification) {
    if (writes == Writes.NONE || hasWrite || modification instanceof Modification.Merge) {
      throw SqlException.unsupported(
          "a write inside WITH, other than an INSERT, UPDATE or DELETE at the top level of a statement,");
    }
    if (writes == Writes.AS_STEPS) {
      LockingSubquery outerSubquery = outer.binding().lockingSubquery();
      outer.binding().allow(null);
      table.step = Binder.write(modification, scope());
      outer.binding().allow(outerSubquery);
      return StepBinder.visible(table.step, outer.binding());
    }
    hasWrite = true;
    write = Binder.write(modification, scope());
    if (RoutineCall.anyVolatileIn(write.returning())) {
      // The query around it would compute only the values that it needs.
      throw SqlException.unsupported(
          "a volatile stored function in the RETURNING of a query's only write");
    }
    return write.returning() != null ? write.returning() : FromBinder.ONE_ROW;
  }

  /** The write in this clause, if any, with the whole query in place of its RETURNING. */
  Program.@Nullable Write<Plan> writeUnder(Plan query) {
    if (write == null) {
      return null;
    }
    return ((Program.Write<Plan>) write.map(this::around)).with(write.target(), query, true);
  }

  private Plan recursiveUnion(Table table, Query query, Query.Combination union) {
    CommonTables inner = new CommonTables(query.with(), scope());
    Plan seed = QueryBinder.bind(union.left(), inner.scope());
    table.seed = seed;
    Plan step = QueryBinder.untyped(union.right(), inner.scope());
    Plan wholeStep = inner.around(step);
    int uses = uses(wholeStep, table.roundId);
    if (uses == 0) {
      return QueryBinder.bind(query, scope());
    }
    if (uses > 1) {
      throw invalidRecursion(table, "must not appear more than once");
    }
    if (!query.order().isEmpty() || query.limit() != null || query.offset() != null) {
      throw SqlException.unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    if (!isLinear(wholeStep, table.roundId)) {
      throw invalidRecursion(
          table,
          "must not appear within a subquery, an outer join, INTERSECT, EXCEPT or an aggregate");
    }
    if (uses(step, table.roundId) == 0) {
      throw SqlException.unsupported("a recursive reference from a nested WITH");
    }
    return inner.around(recursion(table, seed, step, union.all(), outer.binding()));
  }

  private static Plan recursion(Table table, Plan seed, Plan step, boolean all, Binding binding) {
    List<SqlType> types =
        SetOperations.commonTypes(Plan.SetKind.UNION, seed.output(), step.output());
    for (int i = 0; i < types.size(); i++) {
      SqlType first = seed.output().get(i).type();
      if (!first.equals(types.get(i))) {
        throw new SqlException(
                SqlState.DATATYPE_MISMATCH,
                "recursive query \""
                    + table.written.name()
                    + "\" column "
                    + (i + 1)
                    + " has type "
                    + Types.displayName(first)
                    + " in non-recursive term but type "
                    + Types.displayName(types.get(i))
                    + " overall")
            .with('H', "Cast the output of the non-recursive term to the correct type.");
      }
      requireOneCollation(table, i, seed, step, binding.collations());
    }
    return new Plan.Recursive(
        table.roundId,
        all,
        seed,
        SetOperations.converted(step, types, binding),
        binding.copies(seed.output()));
  }

  private static void requireOneCollation(
      Table table, int column, Plan seed, Plan step, Collations collations) {
    Derivation first = collations.of(seed.output().get(column));
    Derivation overall = first.meet(collations.of(step.output().get(column)));
    if (!first.outside().equals(overall.outside())) {
      ClientText.reject(
          table.written,
          () ->
              new SqlException(
                      SqlState.COLLATION_MISMATCH,
                      "recursive query \"%s\" column %d has collation \"%s\" in non-recursive term but another overall"
                          .formatted(
                              table.written.name(),
                              column + 1,
                              requireNonNullElse(first.name(), "default")))
                  .with(
                      'H',
                      "Use the COLLATE clause to set the collation of the non-recursive term."));
    }
  }

  /**
   * Whether the last round's rows reach the result only through operations that treat them one by
   * one.
   */
  private static boolean isLinear(Plan plan, int id) {
    List<Plan> inputs =
        switch (plan) {
          case Plan.Join join ->
              switch (join.kind()) {
                case INNER -> List.of(join.left(), join.right());
                case LEFT -> List.of(join.left());
                case RIGHT -> List.of(join.right());
                case FULL -> List.of();
              };
          case Plan.SetOperation set when set.kind() == Plan.SetKind.EXCEPT && !set.all() ->
              List.of(set.left());
          case Plan.SetOperation set when set.kind() != Plan.SetKind.UNION && set.all() ->
              List.of();
          case Plan.Aggregate aggregate when !aggregate.calls().isEmpty() -> List.of();
          default -> Plans.children(plan);
        };
    return (plan instanceof Plan.SharedScan scan && scan.id() == id)
        || inputs.stream().anyMatch(input -> isLinear(input, id));
  }

  private static SqlException invalidRecursion(Table table, String problem) {
    return new SqlException(
            SqlState.INVALID_RECURSION,
            "recursive reference to query \"" + table.written.name() + "\" " + problem)
        .at(table.written.position());
  }

  /** A scan of the common table that a name stands for, or null if it names none. */
  static @Nullable Plan read(QualifiedName name, Scope scope) {
    for (CommonTables level = scope.tables();
        level != null && name.schema() == null;
        level = level.outer.tables()) {
      Table table = level.tables.get(name.name());
      if (table != null) {
        return level.read(table);
      }
    }
    return null;
  }

  private Plan read(Table table) {
    if (!open.contains(table)) {
      Plan definition = define(table);
      if (table.written.query() instanceof Modification && definition.output().isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "WITH query \"" + table.written.name() + "\" does not have a RETURNING clause");
      }
      table.reads++;
      return scan(table, table.id, definition);
    }
    if (!open.getLast().equals(table)) {
      throw SqlException.unsupported("mutual recursion between WITH items");
    }
    if (table.seed == null) {
      throw invalidRecursion(table, "must appear only after UNION, in the recursive term");
    }
    return scan(table, table.roundId, table.seed);
  }

  private Plan scan(Table table, int id, Plan shape) {
    List<Field> fields =
        Field.renamed(
            Field.of(shape.output()),
            table.written.columns(),
            "WITH query \"" + table.written.name() + '"');
    return new Plan.SharedScan(
        id,
        fields.stream().map(field -> outer.binding().column(field.name(), field.value())).toList());
  }

  /**
   * Gives a query the definitions that it reads. One that is read in one place goes there, so that
   * filters can reach it, unless it is MATERIALIZED.
   */
  Plan around(Plan query) {
    Plan plan = query;
    for (Table table : defined.reversed()) {
      Plan definition = requireNonNull(table.plan);
      int uses = uses(plan, table.id);
      Plan inlined =
          uses == 1
                  && table.reads == 1
                  && !table.written.materialized()
                  && !outer.binding().isVolatile(definition)
              ? inline(plan, table.id, definition)
              : plan;
      if (uses > 0) {
        plan = uses(inlined, table.id) == 0 ? inlined : new Plan.With(table.id, definition, plan);
      }
    }
    return plan;
  }

  static int uses(Plan plan, int id) {
    List<Plan> scans = new ArrayList<>();
    Plans.forEach(
        plan,
        node -> {
          if (node instanceof Plan.SharedScan scan && scan.id() == id) {
            scans.add(scan);
          }
        });
    return scans.size();
  }

  /** Leaves alone the places that may run many times: subqueries and recursive terms. */
  private static Plan inline(Plan plan, int id, Plan definition) {
    if (plan instanceof Plan.SharedScan(var scanned, var output) && scanned == id) {
      List<Expr> values = Exprs.references(definition.output());
      return new Plan.Project(
          definition,
          IntStream.range(0, output.size())
              .mapToObj(i -> new Plan.Assignment(output.get(i), values.get(i)))
              .toList());
    }
    return plan instanceof Plan.Recursive
        ? plan
        : Plans.mapChildren(plan, child -> inline(child, id, definition));
  }
}
