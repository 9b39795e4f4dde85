package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.Close;
import turntable.sql.syntax.Statement.Execute;
import turntable.sql.syntax.Statement.Explain;
import turntable.sql.syntax.Statement.Option;
import turntable.sql.syntax.Statement.Reset;
import turntable.sql.syntax.Statement.Show;
import turntable.sql.syntax.Statement.Vacuum;

/**
 * Picks a statement's family by its first word, and reads the utility statements that belong to
 * none.
 */
final class StatementParser {
  private static final Set<String> PLANNABLE =
      Keywords.words("select with values table ( insert update delete merge");
  private static final Set<String> UNSUPPORTED =
      Keywords.words("checkpoint cluster import load security");
  private static final Set<String> DEFINING = Keywords.words("create alter drop");
  private static final Set<String> ROLE_WORDS = Keywords.words("role user group");

  private StatementParser() {}

  static Statement statement(Tokens in) {
    String word = in.peek().symbol();
    if (PLANNABLE.contains(word)) {
      Statement into = word.equals("select") || word.equals("with") ? SelectInto.parse(in) : null;
      return into != null ? into : ModificationParser.plannable(in);
    }
    if (UNSUPPORTED.contains(word)) {
      throw in.unsupported(word.toUpperCase(Locale.ROOT));
    }
    int mark = in.mark();
    in.next();
    if (DEFINING.contains(word) && in.accept("subscription")) {
      return SubscriptionParser.parse(in, word);
    }
    if (word.equals("drop") && in.accept("owned", "by")) {
      return new SchemaChange.DropOwned(in.list(Tokens::role), SchemaParser.cascade(in));
    }
    if (word.equals("alter") && in.accept("default", "privileges")) {
      return AccessParser.defaults(in);
    }
    if (DEFINING.contains(word) && in.accept("event", "trigger")) {
      return EventTriggerParser.parse(in, word);
    }
    boolean role = ROLE_WORDS.contains(in.peek().symbol()) && !in.peek(1).is("mapping");
    return switch (word) {
      case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
          SessionParser.transactionControl(in, word);
      case "set" -> SessionParser.set(in);
      case "reset" -> new Reset(SessionParser.settingOrAll(in));
      case "show" -> new Show(SessionParser.settingOrAll(in));
      case "discard" -> SessionParser.discard(in);
      case "listen" -> new Statement.Listen(in.name());
      case "notify" -> SessionParser.notification(in);
      case "unlisten" -> SessionParser.unlisten(in);
      case "prepare" -> SessionParser.prepare(in);
      case "execute" -> new Execute(in.name(), in.at("(") ? arguments(in) : List.of());
      case "deallocate" -> SessionParser.deallocate(in);
      case "declare" -> SessionParser.declare(in);
      case "fetch", "move" -> SessionParser.fetch(in, word.equals("move"));
      case "close" -> new Close(in.accept("all") ? null : in.name());
      case "lock" -> lock(in);
      case "copy" -> CopyParser.copy(in);
      case "explain" -> explain(in);
      case "vacuum", "analyze", "analyse" -> vacuum(in, !word.equals("vacuum"));
      case "call" -> RoutineParser.call(in);
      case "do" -> RoutineParser.block(in);
      case "create" ->
          in.accept("database")
              ? DatabaseParser.create(in)
              : role ? AccessParser.createRole(in) : SchemaParser.create(in);
      case "alter" ->
          in.accept("database")
              ? DatabaseParser.alter(in)
              : role ? AccessParser.alterRole(in) : AlterParser.alter(in);
      case "drop" ->
          in.accept("database")
              ? DatabaseParser.drop(in)
              : role ? AccessParser.dropRole(in) : SchemaParser.drop(in);
      case "reassign" -> AccessParser.reassign(in);
      case "reindex" -> SchemaParser.reindex(in);
      case "refresh" -> SchemaParser.refresh(in);
      case "truncate" -> SchemaParser.truncate(in);
      case "comment" -> SchemaParser.comment(in);
      case "grant", "revoke" -> AccessParser.grant(in, word.equals("revoke"));
      default -> {
        in.reset(mark);
        throw in.unexpected();
      }
    };
  }

  private static List<Sourced<Expression>> arguments(Tokens in) {
    return in.parenthesizedList(t -> t.sourced(ExpressionParser::expression));
  }

  private static Statement lock(Tokens in) {
    in.accept("table");
    List<QualifiedName> tables = in.list(FromParser::relation);
    String mode = in.accept("in") ? lockMode(in) : "access exclusive";
    return new Statement.LockTable(tables, mode, in.accept("nowait"));
  }

  private static String lockMode(Tokens in) {
    String first = in.expectAny("access", "row", "share", "exclusive");
    String rest =
        switch (first) {
          case "access", "row" -> " " + in.expectAny("share", "exclusive");
          case "share" ->
              in.accept("update", "exclusive")
                  ? " update exclusive"
                  : in.accept("row", "exclusive") ? " row exclusive" : "";
          default -> "";
        };
    in.expect("mode");
    return first + rest;
  }

  private static Explain explain(Tokens in) {
    List<Option> options = options(in, "analyze", "analyse", "verbose");
    if (!PLANNABLE.contains(in.peek().symbol())
        && !in.at("execute")
        && !in.at("declare")
        && !in.at("create")) {
      throw in.unexpected();
    }
    return new Explain(options, in.sourced(StatementParser::statement));
  }

  private static Vacuum vacuum(Tokens in, boolean analyzeOnly) {
    List<Option> options = options(in, "full", "freeze", "verbose", "analyze", "analyse");
    return new Vacuum(
        analyzeOnly,
        options,
        in.atStatementEnd() ? List.of() : in.list(StatementParser::tableWithColumns));
  }

  private static Statement.TableColumns tableWithColumns(Tokens in) {
    return new Statement.TableColumns(in.qualifiedName(), in.columnNames());
  }

  /** Options in parentheses, or else any of the given bare keywords. */
  private static List<Option> options(Tokens in, String... keywords) {
    if (in.at("(") && !in.atParenthesizedQuery()) {
      return in.parenthesizedList(StatementParser::option);
    }
    List<Option> options = new ArrayList<>();
    for (String word = in.acceptAny(keywords); !word.isEmpty(); word = in.acceptAny(keywords)) {
      options.add(new Option(word.equals("analyse") ? "analyze" : word, List.of()));
    }
    return options;
  }

  static Option option(Tokens in) {
    String name = in.label();
    if (in.at(",") || in.at(")")) {
      return new Option(name, List.of());
    }
    return new Option(
        name,
        in.at("(")
            ? in.parenthesizedList(StatementParser::optionValue)
            : List.of(in.accept("*") ? "*" : optionValue(in)));
  }

  /** A word, a string or a signed number, as text. */
  static String optionValue(Tokens in) {
    if (in.at(Token.Kind.STRING) || in.peek().isLabel()) {
      return in.next().text();
    }
    String sign = in.acceptAny("-", "+").equals("-") ? "-" : "";
    String number = in.expect(Token.Kind.NUMBER).text();
    // An integer loses its leading zeros, which in a string would make it octal.
    return number.matches("0*\\d{1,10}") && Long.parseLong(number) <= Integer.MAX_VALUE
        ? Integer.valueOf(sign + number).toString()
        : sign + number;
  }
}
