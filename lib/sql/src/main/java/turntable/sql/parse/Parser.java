package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;

/** The entry points of the parser. Bad text throws SqlException, with a position. */
public final class Parser {
  private Parser() {}

  /** Parses statements separated by semicolons, leaving out empty ones. */
  public static List<Sourced<Statement>> parse(String text) {
    return parse(text, null);
  }

  /**
   * Parses a client's text, in which no name may be qualified by a database other than the
   * session's.
   */
  public static List<Sourced<Statement>> parse(String text, @Nullable String database) {
    Tokens in = new Tokens(text, database);
    List<Sourced<Statement>> statements = new ArrayList<>();
    while (!in.at(Token.Kind.END)) {
      if (in.accept(";")) {
        continue;
      }
      statements.add(in.sourced(StatementParser::statement));
      if (!in.atStatementEnd()) {
        throw in.unexpected();
      }
    }
    return statements;
  }

  /** Parses exactly one statement. */
  public static Statement parseStatement(String text) {
    List<Sourced<Statement>> statements = parse(text);
    if (statements.size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "expected one statement, found " + statements.size());
    }
    return statements.getFirst().tree();
  }

  /** Reads an index that an earlier release stored as text. */
  public static IndexShape parseIndexShape(String text) {
    return whole(Tokens.ofStored(text), SchemaParser::indexShape);
  }

  /** Reads a query that an earlier release stored as text. */
  public static Query parseQuery(String text) {
    return whole(Tokens.ofStored(text), QueryParser::query);
  }

  /** Reads an expression in which a bare name of a type can only be a built-in one. */
  public static Expression parseExpression(String text) {
    return whole(Tokens.ofStored(text), ExpressionParser::expression);
  }

  /** Reads an expression whose names are to be found on a session's path. */
  public static Expression parseWrittenExpression(String text) {
    return whole(new Tokens(text), ExpressionParser::expression);
  }

  /** Reads a routine's name with its types, such as {@code f(int)}. */
  public static RoutineChange.Target parseRoutineName(String text) {
    RoutineChange.Target target =
        whole(new Tokens(text), in -> RoutineParser.target(in, RoutineChange.Kind.ROUTINE));
    if (target.parameters() == null) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected a left parenthesis");
    }
    return target;
  }

  public static TypeName parseTypeName(String text) {
    return parseTypeName(text, null);
  }

  /** {@code database} is as for {@link #parse(String, String)}. */
  public static TypeName parseTypeName(String text, @Nullable String database) {
    return whole(new Tokens(text, database), TypeParser::type);
  }

  /**
   * Parses a relation's name as {@code regclass} reads it, where only spaces and dots need quotes.
   */
  public static QualifiedName parseRelationName(String text) {
    return parseRelationName(text, null);
  }

  /** {@code database} is as for {@link #parse(String, String)}. */
  public static QualifiedName parseRelationName(String text, @Nullable String database) {
    return new Tokens("", database).qualified(Identifiers.split(text), 0);
  }

  private static <T> T whole(Tokens in, Function<Tokens, T> rule) {
    T result = rule.apply(in);
    if (!in.at(Token.Kind.END)) {
      throw in.unexpected();
    }
    return result;
  }

  /** For a text that has been parsed, whose tree's size goes by this. */
  public static long countTokens(String text) {
    Lexer lexer = new Lexer(text);
    long count = 0;
    while (lexer.next().kind() != Token.Kind.END) {
      count++;
    }
    return count;
  }
}
