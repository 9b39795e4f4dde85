package turntable.sql.bind;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.RoutineCall;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Under grouping sets, a part of an expression that equals a key is NULL in the sets without that
 * key. PostgreSQL compares the trees that its planner has simplified, and those have other parts
 * than the binder's. A value's form has the same meaning, and PostgreSQL's parts.
 */
final class KeyForms {
  private static final ScalarFunction.Body OWN = (arguments, _) -> arguments[0];
  private static final ScalarFunction.Body COLLATE = (arguments, _) -> arguments[0];
  private static final Pattern MATCHING = Pattern.compile("!?~~?\\*?");

  private enum Mark {
    OWN,
    CASE_TEST,
    LIST,
    NARROW_ARRAY
  }

  /** A COLLATE clause. PostgreSQL's planner drops one that changes nothing. */
  private record Stated(String collation, boolean changes) {}

  private final Binding binding;
  private final StoredBodies stored;
  private final IdentityHashMap<Expr, Stated> clauses = new IdentityHashMap<>(0);

  /** While a stored function's body is taken in, the form of each parameter's argument. */
  private Map<Expr, Expr> arguments = Map.of();

  private final BuiltInBodies inlined;
  private final IdentityHashMap<Expr, Mark> marks = new IdentityHashMap<>(0);

  KeyForms(Binding binding) {
    this.binding = binding;
    this.inlined = new BuiltInBodies(binding);
    this.stored = new StoredBodies(binding);
  }

  /** Notes a COLLATE clause on a value that had this collation before. */
  void noteClause(Expr value, String collation, Derivation before) {
    clauses.put(
        value, new Stated(collation, !Derivation.implicit(collation).equals(before.outside())));
  }

  /** Puts the COLLATE clause of a value, if it has one, on something that stands for it. */
  Expr withClauseOf(Expr value, Expr standIn) {
    Stated clause = clauseOf(value);
    return clause == null ? standIn : marked(clause.collation(), COLLATE, standIn);
  }

  private @Nullable Stated clauseOf(Expr value) {
    Stated own = clauses.get(value);
    return own == null && liftsClause(value) ? clauseOf(Exprs.children(value).getFirst()) : own;
  }

  /** PostgreSQL puts a cast under its operand's COLLATE clause. */
  static boolean liftsClause(Expr value) {
    return value instanceof Expr.Call call
        && call.function().name().equals("cast")
        && Types.category(call.type().element()) == 'S';
  }

  /** A form without a collation or a cast to text on top, neither of which a sort looks at. */
  static Expr unlabelled(Expr form) {
    Expr collated = operandOfClause(form);
    return KeySpellings.withoutCastToText(collated == null ? form : unwrapped(collated));
  }

  /** Null unless this part of a form is a COLLATE clause. */
  static @Nullable Expr operandOfClause(Expr part) {
    return part instanceof Expr.Call(var function, var operands) && function.body().equals(COLLATE)
        ? operands.getFirst()
        : null;
  }

  /** Whether some form holds the body of a stored function. */
  boolean hasStoredBodies() {
    return stored.anyTakenIn();
  }

  /** Notes that PostgreSQL has no such node in this place, though it has the operands. */
  Expr own(Expr node) {
    marks.put(node, Mark.OWN);
    return node;
  }

  /** The same for the cast, if any, that has been put on an operand. */
  Expr ownCast(Expr operand, Expr converted) {
    return converted instanceof Expr.Call && !converted.type().equals(operand.type())
        ? own(converted)
        : converted;
  }

  /** Notes how a simple CASE compares its operand, of which PostgreSQL casts only a stand-in. */
  Expr caseTest(Expr operand, Expr comparison) {
    ownCast(operand, Exprs.children(comparison).getFirst());
    marks.put(comparison, Mark.CASE_TEST);
    return comparison;
  }

  /** Notes a list that was written with IN, and not as an array. */
  Expr writtenAsList(Expr list) {
    marks.put(list, Mark.LIST);
    return list;
  }

  /** Notes a test of an array whose integers PostgreSQL does not widen, as it does those of IN. */
  Expr overNarrowArray(Expr test) {
    marks.put(test, Mark.NARROW_ARRAY);
    return test;
  }

  /** In a form, each of the binder's own nodes is wrapped, so that it equals only another such. */
  static Expr unwrapped(Expr part) {
    return part instanceof Expr.Call(var function, var arguments) && function.body().equals(OWN)
        ? unwrapped(arguments.getFirst())
        : part;
  }

  private static Expr wrapped(Expr node) {
    return marked("the binder's own", OWN, node);
  }

  private static Expr marked(String name, ScalarFunction.Body kind, Expr node) {
    return new Expr.Call(
        new ScalarFunction(
            name,
            List.of(node.type()),
            node.type(),
            ScalarFunction.Volatility.IMMUTABLE,
            false,
            ScalarFunction.Intrinsic.NONE,
            kind),
        List.of(node));
  }

  Expr of(Expr value) {
    Expr form = belowClause(value);
    Stated clause = clauseOf(value);
    return clause == null || !clause.changes() || form instanceof Expr.Constant
        ? form
        : withClauseOf(value, asOneLabel(form));
  }

  /** That of a stored function's body, given the forms of its parameters. */
  Expr of(Expr body, Map<Expr, Expr> given) {
    Map<Expr, Expr> outer = arguments;
    arguments = given;
    try {
      return of(body);
    } finally {
      arguments = outer;
    }
  }

  /** PostgreSQL has one node for a collation and a cast to text, whichever comes first. */
  private static Expr asOneLabel(Expr form) {
    return KeySpellings.withoutCastToText(form).equals(form) ? form : wrapped(form);
  }

  private Expr belowClause(Expr value) {
    if (value instanceof Expr.Reference) {
      return arguments.getOrDefault(value, value);
    }
    Expr node = Exprs.mapChildren(value, liftsClause(value) ? this::belowClause : this::of);
    Mark mark = marks.get(value);
    if (mark != Mark.CASE_TEST && (node instanceof Expr.Compare || node instanceof Expr.InList)) {
      node = Exprs.mapChildren(node, this::asCompared);
    }
    Expr constant = Folding.overConstants(node);
    if (constant != null) {
      return constant;
    }
    if (mark == Mark.OWN || mark == Mark.CASE_TEST) {
      return wrapped(node);
    }
    return switch (node) {
      case Expr.Not(var operand) -> negated(operand);
      case Expr.And(var terms) -> and(terms);
      case Expr.Or(var terms) -> or(terms);
      case Expr.Compare(var how, var left, var right) when how == Comparison.DISTINCT ->
          distinct(left, right);
      case Expr.Compare(var how, var left, var right) when how == Comparison.NOT_DISTINCT ->
          negated(distinct(left, right));
      case Expr.Compare test -> withoutTruthValue(test);
      case Expr.Case choice
          when choice.branches().stream().anyMatch(it -> it.condition() instanceof Expr.Constant) ->
          Folding.prune(node);
      case Expr.Coalesce choice -> upToConstant(choice);
      case Expr.CompareArray(var how, var all, var left, Expr.Constant(List<?> elements, var type))
          when how == (all ? Comparison.NOT_EQUAL : Comparison.EQUAL) && isPlain(elements) -> {
        Expr list =
            new Expr.InList(
                asCompared(left),
                elements.stream()
                    .<Expr>map(each -> new Expr.Constant(each, type.element()))
                    .toList());
        Expr test = mark == Mark.NARROW_ARRAY ? wrapped(list) : list;
        yield all ? negated(test) : test;
      }
      case Expr.InList list when mark == Mark.NARROW_ARRAY -> wrapped(list);
      case Expr.InList list when mark == Mark.LIST -> oneByOne(list);
      case Expr.Call call when call.function().body() instanceof RoutineCall routine ->
          stored.of(call, routine);
      case Expr.Call call -> call(call);
      default -> node;
    };
  }

  Expr asCompared(Expr operand) {
    Expr collated = operandOfClause(operand);
    if (collated != null && collated.type().kind() == TypeKind.VARCHAR) {
      return marked(
          ((Expr.Call) operand).function().name(), COLLATE, asOneLabel(asCompared(collated)));
    }
    return operand.type().kind() == TypeKind.VARCHAR && !operand.type().array()
        ? inlined.cast(operand, SqlType.TEXT)
        : operand;
  }

  private static boolean isPlain(List<?> elements) {
    return !elements.isEmpty() && !(elements.getFirst() instanceof List);
  }

  private static Expr upToConstant(Expr.Coalesce choice) {
    List<Expr> kept = new ArrayList<>();
    for (Expr operand : choice.operands()) {
      if (!(operand instanceof Expr.Constant(var value, _))) {
        kept.add(operand);
      } else if (value != null) {
        kept.add(operand);
        break;
      }
    }
    if (kept.isEmpty()) {
      return choice;
    }
    return kept.getFirst() instanceof Expr.Constant first
        ? first
        : new Expr.Coalesce(kept, choice.type());
  }

  /** Of {@code b = true} only {@code b} is left. */
  private Expr withoutTruthValue(Expr.Compare written) {
    Expr.Compare test = written.left() instanceof Expr.Constant ? written.mirrored() : written;
    boolean equal = test.comparison() == Comparison.EQUAL;
    if ((equal || test.comparison() == Comparison.NOT_EQUAL)
        && test.right() instanceof Expr.Constant(Boolean truth, _)) {
      return truth == equal ? test.left() : negated(test.left());
    }
    return written;
  }

  private static Expr distinct(Expr left, Expr right) {
    return right instanceof Expr.Constant(var value, _) && value == null
        ? opposite(new Expr.IsNull(left))
        : new Expr.Compare(Comparison.DISTINCT, left, right);
  }

  private Expr negated(Expr form) {
    return switch (form) {
      case Expr.Not(var operand) -> operand;
      case Expr.And(var terms) -> or(Exprs.map(terms, this::negated));
      case Expr.Or(var terms) -> and(Exprs.map(terms, this::negated));
      case Expr.Compare(var how, var left, var right) when how != Comparison.DISTINCT ->
          new Expr.Compare(how.negated(), left, right);
      case Expr.CompareArray(var how, var all, var value, var array) ->
          new Expr.CompareArray(how.negated(), !all, value, array);
      case Expr.IsNull _, Expr.InList _ -> opposite(form);
      case Expr.Call(var function, var operands) when MATCHING.matcher(function.name()).matches() ->
          ExpressionBinder.operator(binding, ("!" + function.name()).replace("!!", ""), operands);
      default ->
          switch (unwrapped(form)) {
            case Expr.Not(var test) -> inside(inside(test));
            case Expr.IsNull _, Expr.InList _ -> opposite(form);
            case Expr.Compare(var how, var left, var right) when form instanceof Expr.Call ->
                wrapped(new Expr.Compare(how.negated(), left, right));
            default -> new Expr.Not(form);
          };
    };
  }

  private static Expr inside(Expr wrapper) {
    return Exprs.children(wrapper).getFirst();
  }

  /** One node in PostgreSQL. The test is wrapped twice, since a key may be wrapped once. */
  private static Expr opposite(Expr test) {
    return wrapped(new Expr.Not(wrapped(wrapped(test))));
  }

  private static Expr and(List<Expr> terms) {
    return junction(terms, Expr.And.class, Exprs.TRUE, Expr.And::new);
  }

  private static Expr or(List<Expr> terms) {
    return junction(terms, Expr.Or.class, Exprs.FALSE, Expr.Or::new);
  }

  private static Expr junction(
      List<Expr> terms, Class<?> kind, Expr neutral, Function<List<Expr>, Expr> join) {
    List<Expr> flat =
        terms.stream()
            .flatMap(
                term -> kind.isInstance(term) ? Exprs.children(term).stream() : Stream.of(term))
            .filter(term -> !term.equals(neutral))
            .toList();
    return flat.isEmpty() ? neutral : flat.size() == 1 ? flat.getFirst() : join.apply(flat);
  }

  /**
   * Only the candidates that read no row stay a list, and only if they are several. The value is
   * not copied if that would show, or if it may itself hold copies.
   */
  private static Expr oneByOne(Expr.InList list) {
    Expr value = list.value();
    List<Expr> fixed = list.candidates().stream().filter(KeyForms::readsNoRow).toList();
    if (fixed.size() == list.candidates().size()
        || Repeated.wouldShow(value)
        || Exprs.any(
            value,
            node ->
                node instanceof Expr.Or
                    || node instanceof Expr.And
                    || Exprs.subquery(node) != null)) {
      return list;
    }
    List<Expr> tests = new ArrayList<>();
    if (fixed.size() > 1) {
      tests.add(new Expr.InList(value, fixed));
    }
    list.candidates().stream()
        .filter(candidate -> fixed.size() <= 1 || !readsNoRow(candidate))
        .forEach(candidate -> tests.add(new Expr.Compare(Comparison.EQUAL, value, candidate)));
    return or(tests);
  }

  private static boolean readsNoRow(Expr value) {
    return Exprs.freeColumns(value).isEmpty();
  }

  private Expr call(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    SqlType type = call.type();
    return call.function().name().equals("cast")
            && type.hasModifier()
            && type.named() == null
            && !type.array()
            && type.kind().isFittedAfterCast()
            && arguments.getFirst().type().kind() != type.kind()
        ? inlined.cast(inlined.cast(arguments.getFirst(), type.unmodified()), type)
        : inlined.of(call);
  }
}
