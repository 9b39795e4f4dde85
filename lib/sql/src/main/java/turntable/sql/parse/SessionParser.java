package turntable.sql.parse;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.FixedZone;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.Begin;
import turntable.sql.syntax.Statement.Commit;
import turntable.sql.syntax.Statement.Deallocate;
import turntable.sql.syntax.Statement.Declare;
import turntable.sql.syntax.Statement.Direction;
import turntable.sql.syntax.Statement.Discard;
import turntable.sql.syntax.Statement.Discarded;
import turntable.sql.syntax.Statement.Fetch;
import turntable.sql.syntax.Statement.Isolation;
import turntable.sql.syntax.Statement.Prepare;
import turntable.sql.syntax.Statement.ReleaseSavepoint;
import turntable.sql.syntax.Statement.Rollback;
import turntable.sql.syntax.Statement.RollbackToSavepoint;
import turntable.sql.syntax.Statement.Savepoint;
import turntable.sql.syntax.Statement.SetSetting;
import turntable.sql.syntax.Statement.SetTransaction;
import turntable.sql.syntax.Statement.TransactionControl;
import turntable.sql.syntax.Statement.TransactionModes;
import turntable.sql.syntax.Statement.Unlisten;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.IntervalModifier;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/**
 * Transactions, settings, prepared statements and cursors. Each method starts after its statement's
 * first word.
 */
final class SessionParser {
  private SessionParser() {}

  static TransactionControl transactionControl(Tokens in, String word) {
    if (word.equals("savepoint")) {
      return new Savepoint(in.name());
    }
    if (word.equals("release")) {
      return new ReleaseSavepoint(savepointName(in));
    }
    if (word.equals("start")) {
      in.expect("transaction");
      return new Begin(modes(in), true);
    }
    in.refuse("two-phase commit", "prepared");
    in.acceptAny("work", "transaction");
    if (word.equals("begin")) {
      return new Begin(modes(in), false);
    }
    if (word.equals("rollback") && in.accept("to")) {
      return new RollbackToSavepoint(savepointName(in));
    }
    boolean chain = !in.accept("and", "no", "chain") && in.accept("and", "chain");
    return word.equals("commit") || word.equals("end") ? new Commit(chain) : new Rollback(chain);
  }

  private static String savepointName(Tokens in) {
    if (in.peek(1).isName()) {
      in.expect("savepoint");
    }
    return in.name();
  }

  private static TransactionModes modes(Tokens in) {
    Isolation isolation = null;
    Boolean readOnly = null;
    Boolean deferrable = null;
    for (boolean more = !in.atStatementEnd(); more; more = in.accept(",") || !in.atStatementEnd()) {
      if (in.accept("isolation", "level")) {
        isolation = isolation(in);
      } else if (in.accept("read")) {
        readOnly = in.expectAny("only", "write").equals("only");
      } else {
        deferrable = !in.accept("not");
        in.expect("deferrable");
      }
    }
    return new TransactionModes(isolation, readOnly, deferrable);
  }

  private static Isolation isolation(Tokens in) {
    if (in.accept("serializable")) {
      return Isolation.SERIALIZABLE;
    }
    if (in.accept("repeatable", "read")) {
      return Isolation.REPEATABLE_READ;
    }
    in.expect("read");
    return in.expectAny("committed", "uncommitted").equals("committed")
        ? Isolation.READ_COMMITTED
        : Isolation.READ_UNCOMMITTED;
  }

  static Statement set(Tokens in) {
    boolean local = in.accept("local");
    if (!local && !in.peek(1).is("authorization") && !in.peek(1).is("characteristics")) {
      in.accept("session");
    }
    if (in.accept("session", "characteristics", "as", "transaction")) {
      return new SetTransaction(modes(in), true);
    }
    if (in.accept("transaction")) {
      return in.accept("snapshot")
          ? new Statement.SetSnapshot(in.string())
          : new SetTransaction(modes(in), false);
    }
    if (in.accept("constraints")) {
      List<QualifiedName> names = in.accept("all") ? List.of() : in.list(Tokens::qualifiedName);
      return new Statement.SetConstraints(
          names, in.expectAny("deferred", "immediate").equals("deferred"));
    }
    if (in.accept("time", "zone")) {
      return new SetSetting("timezone", timeZone(in), local);
    }
    if (in.accept("xml", "option")) {
      return new SetSetting("xmloption", List.of(in.expectAny("content", "document")), local);
    }
    if (in.accept("session", "authorization")) {
      return new SetSetting("session_authorization", value(in), local);
    }
    String name = setting(in);
    if (!in.acceptAny("to", "=").isEmpty()) {
      return new SetSetting(name, values(in), local);
    }
    return switch (name) {
      case "names" ->
          new SetSetting("client_encoding", in.atStatementEnd() ? List.of() : value(in), local);
      case "schema" -> new SetSetting("search_path", List.of(in.string()), local);
      case "role" -> new SetSetting(name, value(in), local);
      default ->
          throw in.at("from", "current") ? in.unsupported("SET FROM CURRENT") : in.unexpected();
    };
  }

  private static List<String> values(Tokens in) {
    return in.accept("default") ? List.of() : in.list(SessionParser::word);
  }

  private static List<String> value(Tokens in) {
    return in.accept("default") ? List.of() : List.of(word(in));
  }

  private static String word(Tokens in) {
    String word = in.peek().symbol();
    if (Keywords.isReserved(word) && !Set.of("true", "false", "on").contains(word)) {
      throw in.unexpected();
    }
    return StatementParser.optionValue(in);
  }

  private static List<String> timeZone(Tokens in) {
    if (in.accept("local")) {
      return List.of();
    }
    if (!in.accept("interval")) {
      return value(in);
    }
    int digits = in.at("(") ? TypeParser.modifiers(in).getFirst() : -1;
    String offset = in.string();
    String fields =
        Objects.requireNonNullElse(
            TypeParser.intervalFields(in, in.position()).intervalFields(), "");
    if (!Set.of("", "hour", "minute", "hour to minute").contains(fields)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "time zone interval must be HOUR or HOUR TO MINUTE");
    }
    // The fields say what a bare number counts, and a setting's text has no place for them.
    var codec = Types.codec(IntervalModifier.type(fields, digits));
    return List.of(
        "INTERVAL '" + codec.toText(codec.fromText(offset, FixedZone.UTC), FixedZone.UTC) + "'");
  }

  static @Nullable String settingOrAll(Tokens in) {
    if (in.accept("all")) {
      return null;
    }
    if (in.accept("time", "zone")) {
      return "timezone";
    }
    if (in.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    return in.accept("session", "authorization") ? "session_authorization" : setting(in);
  }

  private static String setting(Tokens in) {
    StringJoiner name = new StringJoiner(".");
    do {
      name.add(in.name());
    } while (in.accept("."));
    return Texts.lower(name.toString());
  }

  static Discard discard(Tokens in) {
    String word = in.expectAny("all", "plans", "sequences", "temp", "temporary");
    return new Discard(
        word.equals("temporary")
            ? Discarded.TEMP
            : Discarded.valueOf(word.toUpperCase(Locale.ROOT)));
  }

  static Unlisten unlisten(Tokens in) {
    return new Unlisten(in.accept("*") ? null : in.name());
  }

  static Statement.Notify notification(Tokens in) {
    return new Statement.Notify(in.name(), in.accept(",") ? in.string() : "");
  }

  static Prepare prepare(Tokens in) {
    if (in.at("transaction") && in.peek(1).kind() == Token.Kind.STRING) {
      throw in.unsupported("two-phase commit");
    }
    String name = in.name();
    List<TypeName> parameters = in.at("(") ? in.parenthesizedList(TypeParser::type) : List.of();
    in.expect("as");
    return new Prepare(name, parameters, in.sourced(ModificationParser::plannable));
  }

  static Deallocate deallocate(Tokens in) {
    if (in.peek(1).isLabel()) {
      in.expect("prepare");
    }
    return new Deallocate(in.accept("all") ? null : in.name());
  }

  static Declare declare(Tokens in) {
    String name = in.name();
    Set<String> options = new HashSet<>();
    while (!in.accept("cursor")) {
      options.add(
          in.accept("no", "scroll")
              ? "no scroll"
              : in.expectAny("binary", "scroll", "insensitive", "asensitive"));
    }
    if (options.containsAll(Set.of("scroll", "no scroll"))
        || options.containsAll(Set.of("insensitive", "asensitive"))) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION, "cannot specify both of two opposite cursor options");
    }
    boolean hold = !in.accept("without", "hold") && in.accept("with", "hold");
    in.expect("for");
    var query = in.sourced(QueryParser::query);
    if (options.contains("insensitive") && !query.tree().locking().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION,
          "DECLARE INSENSITIVE CURSOR ... FOR UPDATE is not valid");
    }
    return new Declare(
        name,
        options.contains("binary"),
        options.contains("scroll")
            ? Boolean.TRUE
            : options.contains("no scroll") ? Boolean.FALSE : null,
        hold,
        query);
  }

  static Fetch fetch(Tokens in, boolean move) {
    boolean nameOnly = in.peek(1).kind() == Token.Kind.END || in.peek(1).is(";");
    String word =
        nameOnly
            ? ""
            : in.acceptAny(
                "next", "prior", "first", "last", "absolute", "relative", "forward", "backward");

    long count =
        switch (word) {
          case "next", "prior", "first" -> 1;
          case "last" -> -1;
          case "absolute", "relative" -> in.signedInteger();
          default ->
              in.accept("all") ? Long.MAX_VALUE : in.peek().isLabel() ? 1 : in.signedInteger();
        };
    in.acceptAny("from", "in");
    return new Fetch(in.name(), direction(word), count, move);
  }

  static Direction direction(String word) {
    return switch (word) {
      case "prior", "backward" -> Direction.BACKWARD;
      case "first", "last", "absolute" -> Direction.ABSOLUTE;
      case "relative" -> Direction.RELATIVE;
      default -> Direction.FORWARD;
    };
  }
}
