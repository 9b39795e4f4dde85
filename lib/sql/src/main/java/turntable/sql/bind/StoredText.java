package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Parser;
import turntable.sql.parse.TokenEdits;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Gives the text of a view, a default, a check or an index in a form that keeps its meaning. Such a
 * text is bound anew by each session that uses it, whereas PostgreSQL reads its literals once.
 */
public record StoredText(Namespace namespace, Environment session) {

  public String ofQuery(String text) {
    TimeLiterals literals = new TimeLiterals(session);
    Query tree = (Query) Parser.parseStatement(text);
    QueryBinder.bind(tree, root(literals));
    Set<Integer> underCasts = underCasts(tree);
    String fixed =
        TokenEdits.replace(
            text,
            literals.fixed((position, type) ->
                type.kind() == TypeKind.ENUM && !underCasts.contains(position)));
    return TypeMentions.qualify(fixed, Parser::parseStatement, namespace);
  }

  /** The positions of the literals whose types are written. */
  private static Set<Integer> underCasts(Object tree) {
    Set<Integer> positions = new HashSet<>();
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof Expression.Cast cast
          && cast.operand() instanceof Expression.Literal literal) {
        positions.add(literal.position());
      }
    }
    return positions;
  }

  /**
   * Columns lose their table's name, which may change.
   *
   * @param table the table whose columns it may read
   * @param type the type of its value, if that is set from outside
   */
  public String ofExpression(String text, @Nullable Relation table, @Nullable SqlType type) {
    TimeLiterals literals = new TimeLiterals(session);
    Expression tree = Parser.parseWrittenExpression(text);
    Scope root = root(literals);
    Expr value = (table == null ? root : root.overRowOf(table)).in(Clause.CHECK).bind(tree);
    if (type != null) {
      Coercions.assign(root.binding(), value, "", type);
    }
    Set<Integer> underCasts = underCasts(tree);
    Map<Integer, String> edits = new HashMap<>();
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof Expression.ColumnName name && name.parts().size() == 2) {
        edits.put(name.position(), "");
      }
    }
    edits.putAll(literals.fixed((position, _) -> !underCasts.contains(position)));
    return TypeMentions.qualify(
        TokenEdits.replace(text, edits), Parser::parseWrittenExpression, namespace);
  }

  /** Checks a generated column, which has its expression as it was written. */
  public String ofGenerated(Definition.TableColumn column, Relation table) {
    String text = requireNonNull(column.defaultExpression());
    GeneratedColumns.check(
        column, Parser.parseWrittenExpression(text), table, new Binding(namespace, List.of()));
    return ofExpression(text, table, column.type());
  }

  /** Puts a cast on each literal that takes its type from its place. */
  public String withLiteralsTyped(String text, Relation table) {
    TimeLiterals literals = new TimeLiterals(session);
    Expression tree = Parser.parseWrittenExpression(text);
    root(literals).overRowOf(table).in(Clause.CHECK).bind(tree);
    Map<Integer, SqlType> types = literals.converted();
    types.keySet().removeAll(underCasts(tree));
    return TokenEdits.append(
        text, position -> types.containsKey(position) ? castTo(types.get(position)) : "");
  }

  private static String castTo(SqlType type) {
    return "::" + Types.sqlNameOfAnyLength(type);
  }

  private Scope root(TimeLiterals literals) {
    Binding binding = new Binding(namespace, List.of());
    binding.collect(literals);
    return Scope.root(binding);
  }
}
