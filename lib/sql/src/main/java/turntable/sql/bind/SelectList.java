package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ArrayOf;
import turntable.sql.syntax.Expression.ArrayQuery;
import turntable.sql.syntax.Expression.CaseWhen;
import turntable.sql.syntax.Expression.Cast;
import turntable.sql.syntax.Expression.Collate;
import turntable.sql.syntax.Expression.ColumnName;
import turntable.sql.syntax.Expression.ExistsQuery;
import turntable.sql.syntax.Expression.FieldOf;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.SpecialForm;
import turntable.sql.syntax.Expression.Star;
import turntable.sql.syntax.Expression.Subquery;
import turntable.sql.syntax.Expression.Subscript;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * The items that a query computes for each row: those that it returns, then hidden ones that it
 * only sorts by.
 */
final class SelectList {
  private static final String NO_NAME = "?column?";

  private final List<Field> items;
  private final int visible;
  private final Scope scope;

  /**
   * The written form of each item that holds a subquery, a window function or an aggregate. Two
   * bindings of one need not come out equal, as each can make columns of its own.
   */
  private final Map<Integer, Expression> withSubqueries = new TreeMap<>();

  private final Map<Integer, Expression> spellings = new HashMap<>();

  SelectList(List<Field> items, Scope scope) {
    this.items = new ArrayList<>(items);
    this.visible = items.size();
    this.scope = scope;
  }

  static SelectList bind(List<Query.Item> written, Scope scope) {
    List<Field> items = new ArrayList<>();
    Map<Integer, Expression> single = new HashMap<>();
    for (Query.Item item : written) {
      List<Field> fields = expand(item.value(), scope);
      if (!isStar(item.value())) {
        single.put(items.size(), item.value());
        scope
            .binding()
            .slots()
            .note(found ->
                found.item(item, item.alias() == null ? fields.getFirst().name() : item.alias()));
      }
      items.addAll(
          item.alias() == null || isStar(item.value())
              ? fields
              : List.of(new Field(item.alias(), fields.getFirst().value())));
      if (items.size() > StatementLimits.MAX_COLUMNS) {
        throw new SqlException(
            SqlState.TOO_MANY_COLUMNS,
            "target lists can have at most " + StatementLimits.MAX_COLUMNS + " entries");
      }
    }
    SelectList list = new SelectList(items, scope);
    single.forEach(list::noteSpelling);
    list.spellings.putAll(single);
    return list;
  }

  /** To be called once no clause has yet to find its items. Grouping keys stay shared. */
  void separateRepeatedCalls(List<Plan.FunctionScan> inKeys) {
    SetFunctions.separateRepeats(items, spellings, inKeys, scope);
  }

  private void noteSpelling(int item, Expression written) {
    Expr value = items.get(item).value();
    if (Exprs.any(value, node -> Exprs.subquery(node) != null)
        || scope.block().hasWindow(value)
        || scope.block().hasAggregate(value)) {
      withSubqueries.put(item, written);
    }
  }

  private static boolean isStar(Expression expression) {
    return expression instanceof Star
        || (expression instanceof FieldOf access && access.field() == null);
  }

  /** The columns of a star, or else the one value. */
  static List<Field> expand(Expression expression, Scope scope) {
    if (expression instanceof Star(var qualifier, var position)) {
      if (!qualifier.isEmpty()) {
        return ofStar(expression, scope.range(qualifier, position).readAll(), scope);
      }
      if (scope.ranges().isEmpty()) {
        throw new SqlException(
                SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
            .at(position);
      }
      return ofStar(expression, JoinBinder.bareFields(scope.ranges()), scope);
    }
    if (expression instanceof FieldOf access && access.field() == null) {
      return CompositeBinder.fields(access, scope);
    }
    Expr value = scope.bind(expression);
    boolean named = expression instanceof Subquery && value instanceof Expr.ScalarSubquery;
    return List.of(
        new Field(
            named
                ? ((Expr.ScalarSubquery) value).query().output().getFirst().name()
                : label(expression),
            value));
  }

  static List<Field> ofStar(Expression star, List<Field> fields, Scope scope) {
    scope.binding().slots().note(found -> found.star(star, fields));
    return fields;
  }

  /** The name that PostgreSQL gives an item without an alias. */
  static String label(Expression expression) {
    String name = ownName(expression);
    if (name != null) {
      return name;
    }
    return switch (expression) {
      // B'01' is read as a cast that stands where its literal does.
      case Cast cast
          when cast.position() != 0
              && cast.position() == cast.operand().position()
              && cast.type().name().name().equals("bit") ->
          NO_NAME;
      case Cast cast -> cast.type().name().name();
      case CaseWhen _ -> "case";
      case Collate collate -> label(collate.operand());
      case Subscript subscript -> label(subscript.container());
      default -> NO_NAME;
    };
  }

  /** A name that shows through a cast or a CASE. */
  private static @Nullable String ownName(Expression expression) {
    return switch (expression) {
      case ColumnName column -> column.parts().getLast();
      case Star star -> star.qualifier().isEmpty() ? null : star.qualifier().getLast();
      case FieldOf access -> access.field();
      case FunctionCall call -> call.name().name();
      case SpecialForm form -> form.form().name().toLowerCase(Locale.ROOT);
      case Cast cast -> ownName(cast.operand());
      case Collate collate -> ownName(collate.operand());
      case Subscript subscript -> ownName(subscript.container());
      case CaseWhen choice -> choice.otherwise() == null ? null : ownName(choice.otherwise());
      case ArrayOf _, ArrayQuery _ -> "array";
      case RowOf _ -> "row";
      case ExistsQuery _ -> "exists";
      case Subquery subquery -> firstLabel(subquery.query());
      default -> null;
    };
  }

  private static String firstLabel(Query query) {
    Query.Body body = query.body();
    while (body instanceof Query.Combination combination) {
      body = combination.left().body();
    }
    if (!(body instanceof Query.Select select)) {
      return "column1";
    }
    Query.Item first = select.items().getFirst();
    return first.alias() != null ? first.alias() : label(first.value());
  }

  List<Field> items() {
    return items;
  }

  int visible() {
    return visible;
  }

  boolean hasHidden() {
    return items.size() > visible;
  }

  /**
   * The item that an entry of ORDER BY or DISTINCT ON stands for, which is added if there is none.
   */
  int find(Expression entry, String clause) {
    int index = byNameOrNumber(entry, clause);
    if (index >= 0) {
      return index;
    }
    Expr value = scope.bind(entry);
    index = indexOf(value);
    // An equal item cannot be the key if it lacks the collation that the entry may state.
    if (index >= 0 && !scope.binding().collations().of(items.get(index).value()).isKnown()) {
      index = -1;
    }
    if (index < 0) {
      items.add(new Field(NO_NAME, value));
      noteSpelling(items.size() - 1, entry);
    } else {
      scope.block().merged.add(value);
    }
    return index >= 0 ? index : items.size() - 1;
  }

  /** Under grouping sets, an equal value that is spelled otherwise may be another key. */
  private int indexOf(Expr value) {
    KeySpellings keys = new KeySpellings(scope);
    return IntStream.range(0, items.size())
        .filter(i ->
            scope.block().hasGroupingSets
                ? keys.areSame(items.get(i).value(), value)
                : items.get(i).value().equals(value))
        .findFirst()
        .orElse(-1);
  }

  /** The item that a bare name, a number or a repeated subquery stands for, or -1. */
  int byNameOrNumber(Expression entry, String clause) {
    if (entry instanceof Literal literal) {
      return byNumber(literal, clause);
    }
    if (!(entry instanceof ColumnName(var parts, var position)) || parts.size() > 1) {
      for (Map.Entry<Integer, Expression> item : withSubqueries.entrySet()) {
        if (scope.repeats(entry, item.getValue())) {
          return item.getKey();
        }
      }
      return -1;
    }
    int found = -1;
    for (int i = visible - 1; i >= 0; i--) {
      if (items.get(i).name().equals(parts.getFirst())) {
        if (found >= 0 && !items.get(found).value().equals(items.get(i).value())) {
          throw new SqlException(
                  SqlState.AMBIGUOUS_COLUMN, clause + " \"" + parts.getFirst() + "\" is ambiguous")
              .at(position);
        }
        found = i;
      }
    }
    int item = found;
    if (item >= 0) {
      scope.binding().slots().note(names -> names.key(entry, item));
    }
    return found;
  }

  private int byNumber(Literal literal, String clause) {
    if (literal.kind() != LiteralKind.NUMBER
        || !Literal.numberType(literal.text()).equals(SqlType.INT4)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause)
          .at(literal.position());
    }
    int number = Integer.parseInt(literal.text());
    if (number < 1 || number > visible) {
      throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE,
              clause + " position " + number + " is not in select list")
          .at(literal.position());
    }
    return number - 1;
  }

  /** An item's value as a key to sort or group by. */
  Expr key(int index, boolean ordering) {
    Expr key = Coercions.comparable(scope.binding(), items.get(index).value(), ordering);
    items.set(index, new Field(items.get(index).name(), key));
    return key;
  }
}
