package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.Trigger;

/** A statement that defines, changes or removes a trigger. */
public sealed interface TriggerChange {
  String name();

  QualifiedName table();

  /** An item of REFERENCING. */
  record Transition(boolean isNew, String name) {}

  /** {@code deferral} is null unless it is a constraint trigger. */
  record Create(
      String name,
      QualifiedName table,
      boolean orReplace,
      Trigger.Timing timing,
      List<Trigger.Event> events,
      List<String> columns,
      KeyRules.@Nullable Timing deferral,
      @Nullable QualifiedName from,
      List<Transition> transitions,
      boolean forEachRow,
      @Nullable Expression condition,
      QualifiedName function,
      List<String> arguments)
      implements TriggerChange {}

  record Rename(String name, QualifiedName table, String newName) implements TriggerChange {}

  record Comment(String name, QualifiedName table, @Nullable String text)
      implements TriggerChange {}

  record Drop(String name, QualifiedName table, boolean ifExists) implements TriggerChange {}
}
