package turntable.sql.parse;

import java.util.HashMap;
import java.util.Map;
import turntable.sql.syntax.SchemaChange;

/** Statements about extensions. Each entry point starts after the word EXTENSION or LANGUAGE. */
final class ExtensionParser {
  private ExtensionParser() {}

  static SchemaChange create(Tokens in) {
    boolean ifNotExists = SchemaParser.ifNotExists(in);
    String name = in.name();
    in.accept("with");
    Map<String, String> options = new HashMap<>();
    while (!in.atStatementEnd()) {
      String option = in.expectAny("schema", "version", "cascade");
      String value =
          option.equals("cascade")
              ? ""
              : option.equals("version") && in.at(Token.Kind.STRING) ? in.string() : in.name();
      if (options.put(option, value) != null) {
        throw Tokens.syntaxError("conflicting or redundant options", in.position());
      }
    }
    return new SchemaChange.CreateExtension(
        name, ifNotExists, options.get("schema"), options.get("version"));
  }

  /** Without a handler, it is an old spelling of CREATE EXTENSION. */
  static SchemaChange language(Tokens in, boolean orReplace) {
    String name = in.name();
    in.refuse("a language of your own", "handler");
    return new SchemaChange.CreateExtension(name, orReplace, null, null);
  }

  static SchemaChange drop(Tokens in) {
    boolean ifExists = SchemaParser.ifExists(in);
    return new SchemaChange.DropExtensions(
        in.list(Tokens::name), ifExists, SchemaParser.cascade(in));
  }
}
