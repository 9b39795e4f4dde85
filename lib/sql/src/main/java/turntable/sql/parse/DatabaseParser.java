package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;

/** Each entry point starts after the word DATABASE. */
final class DatabaseParser {
  private DatabaseParser() {}

  static SchemaChange create(Tokens in) {
    String name = in.name();
    in.accept("with");
    List<Statement.Option> options = new ArrayList<>();
    while (!in.atStatementEnd()) {
      String option = in.accept("connection", "limit") ? "connection_limit" : in.label();
      in.accept("=");
      if (options.stream().anyMatch(earlier -> earlier.name().equals(option))) {
        throw Tokens.syntaxError("conflicting or redundant options", in.position());
      }
      options.add(
          new Statement.Option(
              option, in.accept("default") ? List.of() : List.of(StatementParser.optionValue(in))));
    }
    return new SchemaChange.CreateDatabase(name, options);
  }

  static SchemaChange drop(Tokens in) {
    boolean ifExists = SchemaParser.ifExists(in);
    String name = in.name();
    boolean force = in.accept("with") || in.at("(");
    if (force) {
      in.expect("(", "force", ")");
    }
    return new SchemaChange.DropDatabase(name, ifExists, force);
  }

  static Statement alter(Tokens in) {
    String name = in.name();
    if (in.accept("rename", "to")) {
      return new SchemaChange.AlterDatabase(name, new SchemaChange.RenameTo(in.name()));
    }
    if (in.accept("owner", "to")) {
      return new SchemaChange.AlterDatabase(name, new SchemaChange.SetOwner(in.role()));
    }
    if (in.at("reset") || (in.at("set") && !in.at("set", "tablespace"))) {
      return AlterParser.setting(
          in, (setting, values) -> new SchemaChange.AlterDatabaseSetting(name, setting, values));
    }
    throw AlterParser.other(in, "ALTER DATABASE");
  }
}
