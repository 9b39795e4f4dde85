package turntable.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement of PL/pgSQL. The SQL in it stays text, since it is bound only when it is reached. */
public sealed interface Procedural {
  /** A whole body. {@code conflict} is the word after {@code #variable_conflict}. */
  record Body(Line block, String conflict, boolean readsRowCount) {}

  /** A statement, the number of its first line, and what an error's context calls it. */
  record Line(int number, String name, Procedural statement) {}

  /**
   * An SQL statement, or a SELECT of an expression. {@code place} tells it from others of its body.
   */
  record Sql(String text, int place) {}

  /** A statement that is written out, or with {@code dynamic} the string that holds one. */
  record Source(Sql sql, boolean dynamic, List<Sql> using) {}

  sealed interface Declaration {
    String name();
  }

  record Variable(
      String name,
      boolean constant,
      RoutineChange.TypeOf type,
      boolean notNull,
      @Nullable Sql initial,
      int line,
      boolean collated)
      implements Declaration {}

  record Alias(String name, List<String> target) implements Declaration {}

  /** {@code scroll} is SCROLL, NO SCROLL or empty. */
  record Cursor(String name, String scroll, List<Variable> parameters, Sql query)
      implements Declaration {}

  /** {@code conditions} are SQLSTATEs, or {@link #OTHERS}. */
  record Handler(List<String> conditions, List<Line> body) {
    public static final String OTHERS = "others";
  }

  record Block(
      @Nullable String label,
      List<Declaration> declarations,
      List<Line> body,
      List<Handler> handlers)
      implements Procedural {}

  record Assign(List<String> target, Sql value) implements Procedural {}

  record Branch(Sql condition, List<Line> body) {}

  /**
   * IF or CASE. The conditions call the operand {@link #OPERAND}. A CASE may lack {@code
   * otherwise}.
   */
  record Choose(@Nullable Sql operand, List<Branch> branches, @Nullable List<Line> otherwise)
      implements Procedural {
    public static final String OPERAND = "the operand of CASE";
  }

  /** What a loop goes round for. */
  sealed interface Turns {}

  record While(@Nullable Sql condition) implements Turns {}

  record Count(String variable, boolean reverse, Sql first, Sql last, @Nullable Sql step)
      implements Turns {}

  record EachRow(List<List<String>> targets, Source query) implements Turns {}

  record EachFetched(String variable, Open cursor) implements Turns {}

  record EachElement(List<List<String>> targets, int slice, Sql array) implements Turns {}

  record Loop(@Nullable String label, Turns turns, List<Line> body) implements Procedural {}

  /** EXIT, or else CONTINUE. */
  record Jump(boolean exit, @Nullable String label, @Nullable Sql condition)
      implements Procedural {}

  record Return(@Nullable Sql value) implements Procedural {}

  record ReturnNext(@Nullable Sql value) implements Procedural {}

  record ReturnQuery(Source query) implements Procedural {}

  /**
   * RAISE, with anything after it.
   *
   * @param condition a condition's name or an SQLSTATE
   * @param format the message's text around each of its arguments; empty if there is no message
   */
  record Raise(
      String level,
      @Nullable String condition,
      List<String> format,
      List<Sql> arguments,
      Map<String, Sql> options)
      implements Procedural {}

  record RaiseAgain() implements Procedural {}

  record Assert(Sql condition, @Nullable Sql message) implements Procedural {}

  /** An SQL statement or an EXECUTE, with the targets of its INTO. */
  record Run(Source source, List<List<String>> into, boolean strict) implements Procedural {}

  record Perform(Sql query) implements Procedural {}

  record Diagnostic(List<String> target, String item) {}

  record GetDiagnostics(boolean stacked, List<Diagnostic> items) implements Procedural {}

  /** With no query, it opens a cursor that was declared with one. */
  record Open(List<String> cursor, String scroll, @Nullable Source query, List<Sql> arguments)
      implements Procedural {}

  /** With no targets it is a MOVE. No count means ALL. */
  record Fetch(
      List<String> cursor,
      Statement.Direction direction,
      @Nullable Sql count,
      List<List<String>> into)
      implements Procedural {}

  record Close(List<String> cursor) implements Procedural {}

  record EndTransaction(boolean commit, boolean chain) implements Procedural {}
}
