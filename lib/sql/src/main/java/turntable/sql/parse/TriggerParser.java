package turntable.sql.parse;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.OfTriggers;
import turntable.sql.syntax.TriggerChange;

/** The statements about triggers. Each entry point but the first starts after the word TRIGGER. */
final class TriggerParser {
  private TriggerParser() {}

  static SchemaChange create(Tokens in, boolean orReplace) {
    boolean constraint = in.accept("constraint");
    if (constraint && orReplace) {
      throw in.unsupported("CREATE OR REPLACE CONSTRAINT TRIGGER");
    }
    in.expect("trigger");
    String name = in.name();
    Trigger.Timing timing = timing(in, constraint);
    List<String> columns = new ArrayList<>();
    List<Trigger.Event> events = events(in, columns);
    QualifiedName table = table(in);
    QualifiedName from = constraint && in.accept("from") ? in.qualifiedName() : null;
    KeyRules.Timing deferral = constraint ? ForeignKeyParser.timing(in) : null;
    List<TriggerChange.Transition> transitions =
        !constraint && in.accept("referencing") ? transitions(in) : List.of();
    boolean forEachRow = constraint;
    if (constraint) {
      in.expect("for", "each", "row");
    } else if (in.accept("for")) {
      in.accept("each");
      forEachRow = in.expectAny("row", "statement").equals("row");
    }
    Expression condition =
        in.accept("when") ? in.parenthesized(ExpressionParser::expression) : null;
    in.expect("execute");
    in.expectAny("function", "procedure");
    QualifiedName function = in.qualifiedName();
    List<String> arguments =
        in.accept("(", ")") ? List.of() : in.parenthesizedList(TriggerParser::argument);
    return new OfTriggers(
        new TriggerChange.Create(
            name,
            table,
            orReplace,
            timing,
            events,
            List.copyOf(columns),
            deferral,
            from,
            transitions,
            forEachRow,
            condition,
            function,
            arguments));
  }

  private static Trigger.Timing timing(Tokens in, boolean constraint) {
    if (!constraint && in.accept("before")) {
      return Trigger.Timing.BEFORE;
    }
    if (!constraint && in.accept("instead", "of")) {
      return Trigger.Timing.INSTEAD_OF;
    }
    in.expect("after");
    return Trigger.Timing.AFTER;
  }

  /** Adds the columns of UPDATE OF to {@code columns}. */
  private static List<Trigger.Event> events(Tokens in, List<String> columns) {
    Set<Trigger.Event> events = EnumSet.noneOf(Trigger.Event.class);
    do {
      String word = in.expectAny("insert", "delete", "update", "truncate");
      if (word.equals("update") && in.accept("of")) {
        columns.addAll(in.list(Tokens::name));
      }
      if (!events.add(Trigger.Event.valueOf(word.toUpperCase(Locale.ROOT)))) {
        throw Tokens.syntaxError("duplicate trigger events specified", in.position());
      }
    } while (in.accept("or"));
    return List.copyOf(events);
  }

  private static List<TriggerChange.Transition> transitions(Tokens in) {
    List<TriggerChange.Transition> all = new ArrayList<>();
    do {
      boolean isNew = in.expectAny("old", "new").equals("new");
      in.refuse("ROW variable naming in the REFERENCING clause", "row");
      in.expect("table");
      in.accept("as");
      all.add(new TriggerChange.Transition(isNew, in.name()));
    } while (in.at("old") || in.at("new"));
    return List.copyOf(all);
  }

  private static String argument(Tokens in) {
    if (!in.at(Token.Kind.NUMBER)) {
      return in.at(Token.Kind.STRING) ? in.string() : in.label();
    }
    String number = in.next().text();
    return number.matches("\\d{1,9}") ? Integer.valueOf(number).toString() : number;
  }

  private static QualifiedName table(Tokens in) {
    in.expect("on");
    return in.qualifiedName();
  }

  static SchemaChange alter(Tokens in) {
    String name = in.name();
    QualifiedName table = table(in);
    in.refuse("DEPENDS ON EXTENSION", "depends", "no");
    in.expect("rename", "to");
    return new OfTriggers(new TriggerChange.Rename(name, table, in.name()));
  }

  static SchemaChange comment(Tokens in) {
    return new OfTriggers(
        new TriggerChange.Comment(in.name(), table(in), SchemaParser.commentText(in)));
  }

  static SchemaChange drop(Tokens in) {
    boolean ifExists = SchemaParser.ifExists(in);
    TriggerChange drop = new TriggerChange.Drop(in.name(), table(in), ifExists);
    // Nothing can depend on a trigger.
    var _ = SchemaParser.cascade(in);
    return new OfTriggers(drop);
  }

  /** The part of ALTER TABLE that enables or disables triggers, if that comes next. */
  static SchemaChange.@Nullable SetTriggers setting(Tokens in) {
    Trigger.Mode mode;
    if (in.accept("enable", "replica", "trigger")) {
      return new SchemaChange.SetTriggers(Trigger.Mode.REPLICA, in.name(), false);
    } else if (in.accept("enable", "always", "trigger")) {
      return new SchemaChange.SetTriggers(Trigger.Mode.ALWAYS, in.name(), false);
    } else if (in.accept("enable", "trigger")) {
      mode = Trigger.Mode.ORIGIN;
    } else if (in.accept("disable", "trigger")) {
      mode = Trigger.Mode.DISABLED;
    } else {
      return null;
    }
    String group = in.acceptAny("all", "user");
    return new SchemaChange.SetTriggers(
        mode, group.isEmpty() ? in.name() : null, group.equals("all"));
  }
}
