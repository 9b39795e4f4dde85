package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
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
      options.addAll(in.parenthesizedList(StatementParser::option));
      return options;
    }
    while (!in.atStatementEnd() && !in.at("where")) {
      options.add(keywordOption(in));
    }
    return options;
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
        yield new Option(name, in.accept("*") ? List.of("*") : in.list(Tokens::name));
      }
      default -> {
        in.accept("as");
        yield new Option(word, List.of(in.string()));
      }
    };
  }
}
