package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.Option;

/** COPY, in both of its option syntaxes. */
final class CopyParser {
  private CopyParser() {}

  static Statement copy(Tokens in) {
    if (in.accept("(")) {
      in.refuse("COPY of a write", "insert", "update", "delete");
      Sourced<Query> query = in.sourced(QueryParser::query);
      in.expect(")", "to");
      return new Statement.CopyTo(null, query, options(in, false));
    }
    boolean binary = in.accept("binary");
    Sourced<QualifiedName> table = in.sourced(Tokens::qualifiedName);
    List<Sourced<String>> columns =
        in.at("(") ? in.parenthesizedList(t -> t.sourced(Tokens::name)) : List.of();
    if (in.expectAny("from", "to").equals("to")) {
      return new Statement.CopyTo(table.tree(), select(table, columns), options(in, binary));
    }
    List<Option> options = options(in, binary);
    in.refuse("COPY FROM with WHERE", "where");
    return new Statement.CopyFrom(
        table.tree(), columns.stream().map(Sourced::tree).toList(), options);
  }

  private static Sourced<Query> select(
      Sourced<QualifiedName> table, List<Sourced<String>> columns) {
    int position = table.tree().position();
    if (columns.isEmpty()) {
      return new Sourced<>(
          QueryParser.selectFrom(table.tree(), List.of(new Expression.Star(List.of(), position))),
          "SELECT * FROM " + table.text());
    }
    List<Expression> values =
        columns.stream()
            .<Expression>map(column -> new Expression.ColumnName(List.of(column.tree()), position))
            .toList();
    String list = columns.stream().map(Sourced::text).collect(Collectors.joining(", "));
    return new Sourced<>(
        QueryParser.selectFrom(table.tree(), values), "SELECT " + list + " FROM " + table.text());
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
