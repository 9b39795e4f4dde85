package turntable.dialectb;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.dialectb.Rows.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/** Binds queries, which may refer to the names in {@code outer}. */
record QueryBinder(Compilation compilation, VisibleNames outer) {
  Rows bind(Query query) {
    return switch (query) {
      case Query.Select select -> new SelectBinder(this, select).bind(List.of());
      case Query.Values values -> values(values.rows());
      case Query.Combined combined -> combine(combined);
      case Query.Arranged arranged -> arrange(arranged);
      case Query.With with -> with(Idioms.plainRecursion(with));
    };
  }

  /** A plan whose output is exactly the fields, as the given types. */
  Plan plan(Rows rows, List<SparkType> types) {
    if (types.size() != rows.fields().size()) {
      throw Coercions.mismatch("queries have different numbers of columns");
    }
    return Projection.of(
        compilation,
        rows.plan(),
        IntStream.range(0, types.size())
            .mapToObj(i -> Coercions.widen(rows.fields().get(i).value(), types.get(i)))
            .toList());
  }

  TermBinder terms(VisibleNames scope) {
    return new TermBinder(compilation, scope, _ -> null);
  }

  Rows from(Query.@Nullable From from) {
    return switch (from) {
      case null -> new Rows(new Plan.Values(List.of(List.of()), List.of()), List.of());
      case Query.Table(var name, var alias) -> aliased(table(name), alias);
      case Query.Derived(var query, var alias) -> aliased(bind(query), alias);
      case Query.Generated(Term.Apply call, var alias) ->
          aliased(Pack.rows(call.name(), terms(outer).bind(call.arguments()), compilation), alias);
      case Query.Generated(var rows, var alias) -> aliased(table(Idioms.lastRound(rows)), alias);
      case Query.Join join -> {
        Rows left = from(join.left());
        Rows right =
            new QueryBinder(compilation, join.lateral() ? outer.with(left.fields()) : outer)
                .from(join.right());
        List<Field> fields =
            Stream.concat(left.fields().stream(), right.fields().stream()).toList();
        yield new Rows(
            new Plan.Join(
                join.kind(),
                left.plan(),
                right.plan(),
                terms(outer.with(fields)).condition(join.condition()),
                join.lateral()),
            fields);
      }
    };
  }

  private Rows table(String name) {
    VisibleNames.Shared shared = outer.findTable(name);
    return shared == null
        ? compilation.scan(name)
        : Rows.of(
            new Plan.SharedScan(shared.id(), compilation.newColumns(shared.types())),
            shared.names(),
            shared.types());
  }

  private static Rows aliased(Rows rows, Query.Alias alias) {
    List<Field> fields = new ArrayList<>(rows.fields().size());
    for (Field field : rows.fields()) {
      fields.add(
          new Field(
              alias.name(),
              alias.columns().isEmpty() ? field.name() : alias.columns().get(fields.size()),
              field.value()));
    }
    return new Rows(rows.plan(), fields);
  }

  private Rows values(List<List<Term>> written) {
    List<List<Typed>> rows = written.stream().map(terms(VisibleNames.EMPTY)::bind).toList();
    List<SparkType> types = commonTypes(rows);
    List<List<Expr>> exprs =
        rows.stream()
            .map(row ->
                IntStream.range(0, types.size())
                    .mapToObj(i -> Coercions.widen(row.get(i), types.get(i)).expr())
                    .toList())
            .toList();
    return Rows.of(
        new Plan.Values(exprs, compilation.newColumns(types)),
        IntStream.rangeClosed(1, types.size()).mapToObj(i -> "col" + i).toList(),
        types);
  }

  private static List<SparkType> commonTypes(List<List<Typed>> rows) {
    if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
      throw Coercions.mismatch("rows have different numbers of columns");
    }
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(i -> Coercions.common(rows.stream().map(row -> row.get(i)).toList()))
        .toList();
  }

  private Rows combine(Query.Combined query) {
    List<Rows> operands = query.operands().stream().map(this::bind).toList();
    List<SparkType> types = commonTypes(operands.stream().map(Rows::values).toList());
    return Rows.of(
        combine(query, operands.stream().map(rows -> plan(rows, types)).toList(), types),
        operands.getFirst().names(),
        types);
  }

  /** A long run of UNION ALL becomes a balanced tree, which keeps the stack shallow. */
  private Plan combine(Query.Combined query, List<Plan> plans, List<SparkType> types) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    int split =
        query.kind() == Plan.SetKind.UNION && query.all()
            ? (plans.size() + 1) / 2
            : plans.size() - 1;
    return new Plan.SetOperation(
        query.kind(),
        query.all(),
        combine(query, plans.subList(0, split), types),
        combine(query, plans.subList(split, plans.size()), types),
        compilation.newColumns(types));
  }

  private Rows arrange(Query.Arranged query) {
    Query.Select select =
        query.input() instanceof Query.Select own
            ? own
            : new Query.Select(
                List.of(),
                new Query.Derived(query.input(), new Query.Alias("", List.of())),
                null,
                List.of(),
                List.of());
    Rows rows = new SelectBinder(this, select).bind(query.order());
    return query.limit() == null && query.offset() == null
        ? rows
        : rows.over(
            new Plan.Limit(rows.plan(), count(query.limit()), count(query.offset()), List.of()));
  }

  private @Nullable Expr count(@Nullable Term term) {
    if (term == null) {
      return null;
    }
    if (term instanceof Term.Apply call
        && (call.name().equals("pg_limit") || call.name().equals("pg_offset"))) {
      // The kernel's Limit treats NULL and negative counts as these two do.
      return terms(VisibleNames.EMPTY).bind(call.arguments().getFirst()).expr();
    }
    if (term instanceof Term.Literal(Long count, var type) && type == Simple.INT && count >= 0) {
      return new Expr.Constant(count, SqlType.INT8);
    }
    throw Coercions.mismatch("LIMIT and OFFSET take an INT that is constant and not negative");
  }

  private Rows with(Query.With query) {
    Rows definition = query.recursive() ? recursive(query) : bind(query.definition());
    VisibleNames.Shared shared = share(query.name(), definition);
    Rows body = new QueryBinder(compilation, outer.with(shared)).bind(query.body());
    if (body.plan() instanceof Plan.SharedScan scan
        && scan.id() == shared.id()
        && query.body() instanceof Query.Select select
        && select.items().isEmpty()) {
      // Without the With, a LIMIT above can stop a recursion that never ends.
      return definition;
    }
    return body.over(new Plan.With(shared.id(), plan(definition, definition.types()), body.plan()));
  }

  private VisibleNames.Shared share(String name, Rows rows) {
    return new VisibleNames.Shared(name, compilation.newId(), rows.names(), rows.types());
  }

  private Rows recursive(Query.With query) {
    if (!(query.definition() instanceof Query.Combined(var kind, boolean all, var operands))
        || kind != Plan.SetKind.UNION
        || operands.size() != 2) {
      throw new SqlException(
          SqlState.INVALID_RECURSION, "engine B: a recursive query is a union of two");
    }
    Rows seed = bind(operands.getFirst());
    VisibleNames.Shared self = share(query.name(), seed);
    Rows step = new QueryBinder(compilation, outer.with(self)).bind(operands.getLast());
    if (!step.types().equals(self.types())) {
      throw Coercions.mismatch("the two halves of a recursive query have different types");
    }
    return Rows.of(
        new Plan.Recursive(
            self.id(),
            all,
            plan(seed, self.types()),
            plan(step, self.types()),
            compilation.newColumns(self.types())),
        self.names(),
        self.types());
  }
}
