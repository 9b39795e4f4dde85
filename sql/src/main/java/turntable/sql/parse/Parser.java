package turntable.sql.parse;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;

/** The entry points of the parser. Bad text throws SqlException, with a position. */
public final class Parser {
  private Parser() {}

  /** Parses statements separated by semicolons, leaving out empty ones. */
  public static List<Sourced<Statement>> parse(String text) {
    throw SqlException.unsupported("parsing");
  }

  /** Parses exactly one statement. */
  public static Statement parseStatement(String text) {
    throw SqlException.unsupported("parsing");
  }

  public static Expression parseExpression(String text) {
    throw SqlException.unsupported("parsing");
  }

  public static TypeName parseTypeName(String text) {
    throw SqlException.unsupported("parsing");
  }
}
