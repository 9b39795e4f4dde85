package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.RelationLiterals;
import turntable.sql.parse.TokenEdits;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.Environment;
import turntable.sql.type.ObjectNames;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Gives the text of a view, a default, a check or an index in a form that keeps its meaning. Such a
 * text is bound anew by each session that uses it, whereas PostgreSQL reads its literals once.
 */
public record StoredText(Namespace namespace, Environment session) {

  public String ofQuery(String text) {
    Query tree = (Query) Parser.parseStatement(text);
    Map<Integer, Literals.Typed> literals =
        Literals.of(tree, () -> ClientText.bind(tree, () -> QueryBinder.bind(tree, root())));
    return TokenEdits.replace(
        text, edits(text, tree, literals, type -> type.kind() == TypeKind.ENUM));
  }

  /**
   * Columns lose their table's name, which may change.
   *
   * @param table the table whose columns it may read
   * @param type the type of its value, if that is set from outside
   */
  public String ofExpression(String text, @Nullable Relation table, @Nullable SqlType type) {
    Expression tree = Parser.parseWrittenExpression(text);
    return ClientText.bind(tree, () -> of(text, tree, table, type));
  }

  /** As {@link #ofExpression}, for a stored one as it is shown. */
  public String ofShown(String text, Relation table) {
    return of(text, Parser.parseWrittenExpression(text), table, null);
  }

  private String of(
      String text, Expression tree, @Nullable Relation table, @Nullable SqlType type) {
    Map<Integer, String> edits = edits(text, tree, literalsOf(tree, table, type), _ -> true);
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof Expression.ColumnName name && name.parts().size() == 2) {
        edits.put(name.position(), "");
      }
    }
    String stored = TokenEdits.replace(text, edits);
    return table == null
        ? stored
        : WholeRows.named(stored, WriteTarget.definition(table), table.name());
  }

  /** Checks a generated column, which has its expression as it was written. */
  public String ofGenerated(Definition.TableColumn column, Relation table) {
    String text = requireNonNull(column.defaultExpression());
    GeneratedColumns.check(column, Parser.parseWrittenExpression(text), table, root().binding());
    return ofExpression(text, table, column.type());
  }

  /** Puts a cast on each literal of a stored expression that takes its type from its place. */
  public String withLiteralsTyped(String stored, Relation table) {
    Expression tree = Parser.parseExpression(stored);
    Map<Integer, Literals.Typed> literals = literalsOf(tree, table, null);
    literals.keySet().removeAll(underCasts(tree));
    return TokenEdits.append(
        stored,
        position ->
            literals.containsKey(position)
                ? "::" + Types.sqlNameOfAnyLength(literals.get(position).type())
                : "");
  }

  /**
   * Puts the names in a stored expression's strings in their stored form. {@code stored} gives null
   * for one that is to stay.
   */
  public String withNames(
      String text,
      @Nullable Relation table,
      SqlType type,
      BiFunction<TypeKind, String, @Nullable String> stored) {
    Set<Integer> known = RelationLiterals.positions(text);
    Map<Integer, String> edits = new HashMap<>();
    literalsOf(Parser.parseExpression(text), table, type)
        .forEach((position, literal) -> {
          String name =
              literal.isString() && !literal.type().array()
                  ? stored.apply(literal.type().kind(), literal.text())
                  : null;
          if (name != null) {
            edits.put(position, nameLiteral(name, literal.type(), known.contains(position)));
          }
        });
    return TokenEdits.replace(text, edits);
  }

  private static String nameLiteral(String name, SqlType type, boolean underCast) {
    return Identifiers.literal(name) + (underCast ? "" : "::" + Types.sqlName(type));
  }

  /** The relations that the strings of a stored text name, but for indexes and the system's. */
  public List<Relation> namedIn(String stored) {
    return RelationLiterals.in(stored).stream()
        .filter(name -> name.contains("."))
        .map(Parser::parseRelationName)
        .flatMap(
            name -> Stream.ofNullable(namespace.find(requireNonNull(name.schema()), name.name())))
        .filter(relation -> relation.id() >= ObjectIds.FIRST_STORED)
        .toList();
  }

  private Map<Integer, Literals.Typed> literalsOf(
      Expression tree, @Nullable Relation table, @Nullable SqlType type) {
    Scope root = root();
    return Literals.of(
        tree,
        () -> {
          Expr value = (table == null ? root : root.overRowOf(table)).in(Clause.CHECK).bind(tree);
          if (type != null) {
            Coercions.assign(root.binding(), value, "", type);
          }
        });
  }

  /**
   * Declared types get their schemas, and times, labels and names the values that they have now.
   */
  private Map<Integer, String> edits(
      String text, Object tree, Map<Integer, Literals.Typed> literals, Predicate<SqlType> stated) {
    Map<Integer, String> edits = TypeMentions.qualified(tree, namespace);
    Set<Integer> underCasts = underCasts(tree);
    Set<Integer> known = RelationLiterals.positions(text);
    literals.forEach((position, literal) -> {
      SqlType type = literal.type().unmodified();
      Volatility volatility = Casts.literalVolatility(literal.text(), type);
      if (!literal.isString()) {
        return;
      }
      if (volatility == Volatility.SESSION) {
        edits.put(
            position,
            nameLiteral(storedName(literal.text(), type), type, known.contains(position)));
      } else if (volatility != Volatility.IMMUTABLE || type.kind() == TypeKind.ENUM) {
        TypeCodec codec = Types.codec(type);
        edits.put(
            position,
            Identifiers.literal(
                    codec.toText(codec.fromText(literal.text(), session), FixedZone.UTC))
                + (stated.test(type) && !underCasts.contains(position)
                    ? "::" + Types.sqlName(type)
                    : ""));
      }
    });
    return edits;
  }

  private String storedName(String name, SqlType type) {
    if (type.array()) {
      return Types.codec(SqlType.OID.asArray())
          .toText(Types.codec(type).fromText(name, session), session);
    }
    return name.matches("-|[0-9]+")
        ? name
        : session.service(ObjectNames.class).stored(type.kind(), name);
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

  private Scope root() {
    return Scope.root(new Binding(namespace, List.of()));
  }
}
