package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.Option;

/** COPY, in both of its option syntaxes. */
final class CopyParser {
  private CopyParser() {}

  private static Query query(Tokens in) {
    if (ModificationParser.plannable(in) instanceof Query query) {
      return query;
    }
    throw in.unsupported("COPY of a write");
  }

  static Statement copy(Tokens in) {
    if (in.accept("(")) {
      Sourced<Query> query = in.sourced(CopyParser::query);
      in.expect(")", "to");
      return new Statement.CopyTo(null, List.of(), query, options(in, false));
    }
    boolean binary = in.accept("binary");
    QualifiedName table = in.qualifiedName();
    List<String> columns = in.columnNames();
    if (in.expectAny("from", "to").equals("to")) {
      return new Statement.CopyTo(table, columns, null, options(in, binary));
    }
    List<Option> options = options(in, binary);
    in.refuse("COPY FROM with WHERE", "where");
    return new Statement.CopyFrom(table, columns, options);
  }

  /** Reads the other end of the copy, then the options. */
  private static List<Option> options(Tokens in, boolean binary) {
    if (in.at("program") || in.at(Token.Kind.STRING)) {
      throw in.unsupported("COPY with a file or program on the server")
          .with('H', "Use STDIN or STDOUT, as psql's \\copy does.");
    }
    in.expectAny("stdin", "stdout");
    List<Option> options = new ArrayList<>();
    if (binary) {
      options.add(new Option("format", List.of("binary")));
    }
    if (in.accept("using", "delimiters") || in.accept("delimiters")) {
      options.add(new Option("delimiter", List.of(in.string())));
    }
    in.accept("with");
    if (in.at("(")) {
      options.addAll(in.parenthesizedList(CopyParser::listedOption));
      return options;
    }
    while (!in.atStatementEnd() && !in.at("where")) {
      options.add(keywordOption(in));
    }
    return options;
  }

  private static Option listedOption(Tokens in) {
    String name = in.label();
    if (name.equals("force_quote") && in.accept("*")) {
      return new Option(name, List.of());
    }
    boolean takesColumns = name.matches("force_(quote|null|not_null)");
    if (in.at("(")) {
      List<String> words = in.parenthesizedList(CopyParser::word);
      return new Option(name, takesColumns ? words : List.of(String.join(".", words)));
    }
    boolean quoted = in.at(Token.Kind.STRING);
    List<String> value =
        in.at(",") || in.at(")")
            ? List.of()
            : List.of(
                in.accept("*")
                    ? "*"
                    : in.peek().isLabel() ? word(in) : StatementParser.optionValue(in));
    if (takesColumns) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument to option \"" + name + "\" must be a list of column names");
    }
    if (quoted && name.matches("header|freeze") && value.getFirst().matches("[01]")) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
    }
    return new Option(name, value);
  }

  private static String word(Tokens in) {
    String keyword = in.peek().symbol();
    if (Keywords.isReserved(keyword) && !keyword.matches("true|false|on")) {
      throw in.unexpected();
    }
    return in.peek().isLabel() ? in.label() : in.string();
  }

  private static Option keywordOption(Tokens in) {
    String word =
        in.expectAny(
            "binary",
            "csv",
            "header",
            "freeze",
            "delimiter",
            "null",
            "quote",
            "escape",
            "encoding",
            "force");
    return switch (word) {
      case "binary", "csv" -> new Option("format", List.of(word));
      case "header", "freeze" -> new Option(word, List.of());
      case "force" -> {
        String name =
            "force_" + (in.accept("not", "null") ? "not_null" : in.expectAny("quote", "null"));
        yield new Option(
            name, name.equals("force_quote") && in.accept("*") ? List.of() : in.list(Tokens::name));
      }
      case "encoding" -> new Option(word, List.of(in.string()));
      default -> {
        in.accept("as");
        yield new Option(word, List.of(in.string()));
      }
    };
  }
}
