package turntable.sql.parse;

import java.util.List;
import java.util.regex.Pattern;
import turntable.sql.schema.EventTrigger;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.Texts;

/** What follows CREATE, ALTER or DROP EVENT TRIGGER. */
final class EventTriggerParser {
  private static final Pattern TAG =
      Pattern.compile(
          "(CREATE|ALTER|DROP) (DOMAIN|EXTENSION|FUNCTION|INDEX|MATERIALIZED VIEW|PROCEDURE|SCHEMA|SEQUENCE|TABLE|TRIGGER|TYPE|VIEW)"
              + "|(ALTER|DROP) ROUTINE|ALTER DEFAULT PRIVILEGES|COMMENT|CREATE TABLE AS|SELECT INTO|GRANT|REVOKE|REFRESH MATERIALIZED VIEW");

  private EventTriggerParser() {}

  static SchemaChange parse(Tokens in, String verb) {
    if (verb.equals("drop")) {
      boolean ifExists = SchemaParser.ifExists(in);
      List<String> names = in.list(Tokens::name);
      SchemaParser.cascade(in);
      return new SchemaChange.DropEventTriggers(names, ifExists);
    }
    return verb.equals("create") ? create(in, in.name()) : alter(in, in.name());
  }

  private static SchemaChange create(Tokens in, String name) {
    in.expect("on");
    in.refuse("an event trigger on this event", "ddl_command_start", "sql_drop", "table_rewrite");
    in.expect(EventTrigger.EVENT);
    List<String> tags =
        in.accept("when", "tag", "in") ? in.parenthesizedList(EventTriggerParser::tag) : List.of();
    in.expect("execute");
    in.expectAny("function", "procedure");
    RoutineChange.Target function = RoutineParser.target(in, RoutineChange.Kind.FUNCTION);
    if (!List.of().equals(function.parameters())) {
      throw Tokens.syntaxError(
          "an event trigger's function takes an empty list of arguments", in.position());
    }
    return new SchemaChange.CreateEventTrigger(name, tags, function);
  }

  private static String tag(Tokens in) {
    String tag = Texts.upper(in.string());
    if (!TAG.matcher(tag).matches()) {
      throw in.unsupported("an event trigger for " + tag);
    }
    return tag;
  }

  private static SchemaChange alter(Tokens in, String name) {
    if (in.accept("rename", "to")) {
      return new SchemaChange.AlterEventTrigger(name, in.name(), null, null);
    }
    if (in.accept("owner", "to")) {
      return new SchemaChange.AlterEventTrigger(name, null, in.role(), null);
    }
    boolean off = in.expectAny("enable", "disable").equals("disable");
    return new SchemaChange.AlterEventTrigger(
        name, null, null, off ? "D" : in.accept("always") ? "A" : in.accept("replica") ? "R" : "O");
  }
}
