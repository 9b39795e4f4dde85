package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification.ColumnTarget;
import turntable.sql.syntax.Modification.ConflictClause;
import turntable.sql.syntax.Modification.Delete;
import turntable.sql.syntax.Modification.Insert;
import turntable.sql.syntax.Modification.Merge;
import turntable.sql.syntax.Modification.MergeAction;
import turntable.sql.syntax.Modification.MergeClause;
import turntable.sql.syntax.Modification.MergeDelete;
import turntable.sql.syntax.Modification.MergeInsert;
import turntable.sql.syntax.Modification.MergeNothing;
import turntable.sql.syntax.Modification.MergeUpdate;
import turntable.sql.syntax.Modification.NewRows;
import turntable.sql.syntax.Modification.Overriding;
import turntable.sql.syntax.Modification.SetClause;
import turntable.sql.syntax.Modification.Update;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Query.With;
import turntable.sql.syntax.Statement;

/** INSERT, UPDATE, DELETE and MERGE. */
final class ModificationParser {
  private ModificationParser() {}

  static Statement.Plannable plannable(Tokens in) {
    With with = QueryParser.with(in);
    return switch (in.acceptAny("insert", "update", "delete", "merge")) {
      case "insert" -> insert(in, with);
      case "update" -> update(in, with);
      case "delete" -> delete(in, with);
      case "merge" -> merge(in, with);
      default -> QueryParser.query(in, with);
    };
  }

  private static Insert insert(Tokens in, @Nullable With with) {
    in.expect("into");
    FromItem.Named target =
        new FromItem.Named(
            in.qualifiedName(), in.accept("as") ? new FromItem.Alias(in.name(), List.of()) : null);
    NewRows rows = newRows(in, QueryParser::query);
    return new Insert(with, target, rows, in.at("on") ? conflictClause(in) : null, returning(in));
  }

  private static NewRows newRows(Tokens in, Function<Tokens, Query> source) {
    if (in.accept("default", "values")) {
      return new NewRows(List.of(), Overriding.NOTHING, null);
    }
    List<ColumnTarget> columns =
        in.at("(") && !in.atParenthesizedQuery()
            ? in.parenthesizedList(ModificationParser::column)
            : List.of();
    Overriding overriding = Overriding.NOTHING;
    if (in.accept("overriding")) {
      overriding =
          in.expectAny("system", "user").equals("system")
              ? Overriding.SYSTEM_VALUE
              : Overriding.USER_VALUE;
      in.expect("value");
    }
    return new NewRows(columns, overriding, source.apply(in));
  }

  private static ColumnTarget column(Tokens in) {
    int position = in.position();
    String name = in.name();
    in.refuse("assigning to an element of a column", "[");
    // A dotted target is a field, or by mistake has a table's name. The binder tells which.
    return new ColumnTarget(in.accept(".") ? name + "." + in.label() : name, position);
  }

  private static ConflictClause conflictClause(Tokens in) {
    int position = in.position();
    in.expect("on", "conflict");
    List<ColumnTarget> columns = new ArrayList<>();
    List<Expression> expressions = new ArrayList<>();
    Expression predicate = null;
    boolean inferred = in.at("(");
    if (inferred) {
      for (Expression key : in.parenthesizedList(ModificationParser::conflictKey)) {
        if (key instanceof Expression.ColumnName name && name.parts().size() == 1) {
          columns.add(new ColumnTarget(name.parts().getFirst(), name.position()));
        } else {
          expressions.add(key);
        }
      }
      predicate = QueryParser.clause(in, "where");
    }
    String constraint = !inferred && in.accept("on", "constraint") ? in.name() : null;
    in.expect("do");
    if (in.accept("nothing")) {
      return new ConflictClause(
          columns, expressions, predicate, constraint, List.of(), null, position);
    }
    in.expect("update");
    return new ConflictClause(
        columns,
        expressions,
        predicate,
        constraint,
        setClauses(in),
        QueryParser.clause(in, "where"),
        position);
  }

  private static Expression conflictKey(Tokens in) {
    Expression key = OperandParser.operand(in);
    if (in.at("collate") || in.peek().isName()) {
      throw in.unsupported("a collation or an operator class in ON CONFLICT");
    }
    return key;
  }

  private static Update update(Tokens in, @Nullable With with) {
    return new Update(
        with,
        target(in),
        setClauses(in),
        in.accept("from") ? in.list(FromParser::item) : List.of(),
        where(in),
        returning(in));
  }

  private static Delete delete(Tokens in, @Nullable With with) {
    in.expect("from");
    return new Delete(
        with,
        target(in),
        in.accept("using") ? in.list(FromParser::item) : List.of(),
        where(in),
        returning(in));
  }

  private static FromItem.Named target(Tokens in) {
    QualifiedName name = FromParser.relation(in);
    boolean aliased = in.accept("as") || (in.peek().isName() && !in.at("set"));
    return new FromItem.Named(name, aliased ? new FromItem.Alias(in.name(), List.of()) : null);
  }

  private static List<SetClause> setClauses(Tokens in) {
    in.expect("set");
    return in.list(ModificationParser::setClause);
  }

  private static SetClause setClause(Tokens in) {
    if (in.peek(1).is("[")) {
      return elementClause(in);
    }
    boolean parenthesized = in.at("(");
    List<ColumnTarget> columns =
        parenthesized ? in.parenthesizedList(ModificationParser::column) : List.of(column(in));
    in.expect("=");
    return new SetClause(columns, parenthesized, List.of(), ExpressionParser.expression(in));
  }

  private static SetClause elementClause(Tokens in) {
    int position = in.position();
    ColumnTarget column = new ColumnTarget(in.name(), position);
    List<Expression> subscripts = new ArrayList<>();
    while (in.accept("[")) {
      in.refuse("assigning to a slice", ":");
      subscripts.add(ExpressionParser.expression(in));
      in.refuse("assigning to a slice", ":");
      in.expect("]");
    }
    in.expect("=");
    return new SetClause(List.of(column), false, subscripts, ExpressionParser.expression(in));
  }

  private static @Nullable Expression where(Tokens in) {
    if (in.at("where", "current", "of")) {
      throw in.unsupported("WHERE CURRENT OF");
    }
    return QueryParser.clause(in, "where");
  }

  private static List<Query.Item> returning(Tokens in) {
    return in.accept("returning") ? in.list(QueryParser::item) : List.of();
  }

  private static Merge merge(Tokens in, @Nullable With with) {
    in.expect("into");
    FromItem.Named target = target(in);
    in.expect("using");
    FromItem source = FromParser.item(in);
    in.expect("on");
    Expression on = ExpressionParser.expression(in);
    List<MergeClause> clauses = new ArrayList<>();
    do {
      in.expect("when");
      boolean matched = !in.accept("not");
      in.expect("matched");
      Expression condition = QueryParser.clause(in, "and");
      in.expect("then");
      clauses.add(new MergeClause(matched, condition, mergeAction(in, matched)));
    } while (in.at("when"));
    return new Merge(with, target, source, on, clauses);
  }

  private static MergeAction mergeAction(Tokens in, boolean matched) {
    if (in.accept("do", "nothing")) {
      return new MergeNothing();
    }
    if (matched) {
      return in.expectAny("update", "delete").equals("update")
          ? new MergeUpdate(setClauses(in))
          : new MergeDelete();
    }
    in.expect("insert");
    return new MergeInsert(newRows(in, ModificationParser::singleRow));
  }

  private static Query singleRow(Tokens in) {
    in.expect("values");
    return Query.of(
        new Query.ValueRows(List.of(in.parenthesizedList(ExpressionParser::expression))));
  }
}
