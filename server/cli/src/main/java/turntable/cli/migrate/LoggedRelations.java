package turntable.cli.migrate;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** The relations that one session of a log has made, which a dump may well lack. */
final class LoggedRelations {
  /** A session that makes more forgets the oldest. */
  private static final int MAX_STATEMENTS = 200;

  private record Making(String name, String text) {}

  private final List<Making> makings = new ArrayList<>();

  boolean isEmpty() {
    return makings.isEmpty();
  }

  void follow(Sourced<Statement> statement) {
    switch (statement.tree()) {
      case SchemaChange.CreateTable table -> create(table.header().name(), statement);
      case SchemaChange.CreateTableAs table -> create(table.header().name(), statement);
      case SchemaChange.CreateView view -> create(view.name(), statement);
      case SchemaChange.CreateSequence sequence -> create(sequence.name(), statement);
      case SchemaChange.CreateIndex index -> alter(index.table(), statement);
      case SchemaChange.Alter alter -> alter(alter.name(), statement);
      default -> {}
    }
    if (makings.size() > MAX_STATEMENTS) {
      makings.removeFirst();
    }
  }

  private void create(QualifiedName name, Sourced<Statement> statement) {
    makings.removeIf(each -> each.name().equals(name.name()));
    makings.add(new Making(name.name(), statement.text()));
  }

  private void alter(QualifiedName name, Sourced<Statement> statement) {
    Making change = new Making(name.name(), statement.text());
    if (!makings.contains(change)
        && makings.stream().anyMatch(each -> each.name().equals(name.name()))) {
      makings.add(change);
    }
  }

  /** The statements that make what this text may name, in their order. */
  List<String> neededBy(String text) {
    List<String> needed = new ArrayList<>();
    for (Making each : makings.reversed()) {
      String name = each.name().toLowerCase(Locale.ROOT);
      if (Stream.concat(Stream.of(text), needed.stream())
          .anyMatch(user -> user.toLowerCase(Locale.ROOT).contains(name))) {
        needed.addFirst(each.text());
      }
    }
    return needed;
  }
}
