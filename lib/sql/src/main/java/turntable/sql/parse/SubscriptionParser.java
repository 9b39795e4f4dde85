package turntable.sql.parse;

import java.util.List;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.SubscriptionChange;
import turntable.sql.syntax.Statement.SubscriptionChange.Action;

/** Each entry point starts after the word SUBSCRIPTION. */
final class SubscriptionParser {
  private SubscriptionParser() {}

  static Statement parse(Tokens in, String verb) {
    if (verb.equals("drop")) {
      Statement drop =
          plain(SchemaParser.ifExists(in) ? Action.DROP_IF_EXISTS : Action.DROP, in.name());
      in.acceptAny("cascade", "restrict");
      return drop;
    }
    String name = in.name();
    if (verb.equals("alter")) {
      return alter(in, name);
    }
    in.expect("connection");
    String connection = in.string();
    in.expect("publication");
    List<String> publications = in.list(Tokens::name);
    return new SubscriptionChange(
        Action.CREATE, name, connection, publications, in.accept("with") ? options(in) : List.of());
  }

  private static Statement alter(Tokens in, String name) {
    if (in.accept("connection")) {
      return new SubscriptionChange(Action.CONNECTION, name, in.string(), List.of(), List.of());
    }
    if (in.accept("refresh", "publication")) {
      in.refuse("options of REFRESH PUBLICATION", "with");
      return plain(Action.REFRESH, name);
    }
    if (in.accept("set", "(", "slot_name", "=", "none", ")")) {
      return plain(Action.GIVE_UP_SLOT, name);
    }
    if (in.at("enable") || in.at("disable")) {
      return plain(in.next().is("enable") ? Action.ENABLE : Action.DISABLE, name);
    }
    throw AlterParser.other(in, "ALTER SUBSCRIPTION");
  }

  private static Statement plain(Action action, String name) {
    return new SubscriptionChange(action, name, "", List.of(), List.of());
  }

  private static List<Statement.Option> options(Tokens in) {
    return in.parenthesizedList(t ->
        new Statement.Option(
            t.label(), List.of(t.accept("=") ? StatementParser.optionValue(t) : "true")));
  }
}
