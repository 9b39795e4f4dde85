package turntable.proxy.command;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.function.EventFunctions;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.ObjectIds;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Texts;

/**
 * The commands that PostgreSQL would have run for a schema change, told from the entries that it
 * has added.
 */
record EventCommands(Entries before, Entries after) {
  List<@Nullable Object[]> of(Statement change, String tag) {
    boolean known =
        switch (change) {
          case SchemaChange.CreateTable create -> create.likes().isEmpty();
          case SchemaChange.CreateIndex create ->
              !create.concurrently() && added(Entry.Kind.INDEX).count() <= 1;
          case SchemaChange.CreateView _ -> added(Entry.Kind.VIEW).findAny().isPresent();
          case SchemaChange.CreateSequence _, SchemaChange.CreateSchema _ -> true;
          default -> tag.startsWith("DROP");
        };
    if (!known) {
      throw SqlException.unsupported(EventFunctions.COMMANDS + " after this " + tag);
    }
    List<@Nullable Object[]> rows = new ArrayList<>();
    Stream.of(
            Entry.Kind.SCHEMA,
            Entry.Kind.SEQUENCE,
            Entry.Kind.TABLE,
            Entry.Kind.VIEW,
            Entry.Kind.INDEX)
        .flatMap(this::added)
        .forEach(item -> rows.add(row("CREATE", item)));
    if (change instanceof SchemaChange.CreateTable) {
      added(Entry.Kind.TABLE)
          .filter(table -> after.hasForeignKeys(table.id()))
          .forEach(table -> rows.add(row("ALTER", table)));
      added(Entry.Kind.SEQUENCE).forEach(owned -> rows.add(row("ALTER", owned)));
    }
    return rows;
  }

  private Stream<Item> added(Entry.Kind kind) {
    return after
        .ofKind(kind)
        .filter(item ->
            item.entry().definedAt() == 0
                && before.byId(item.id()) == null
                && !item.name().startsWith(NameContext.TEMP_PREFIX))
        .sorted(Comparator.comparingLong(Item::id));
  }

  private @Nullable Object[] row(String verb, Item item) {
    boolean schema = item.kind() == Entry.Kind.SCHEMA;
    String in =
        schema
            ? null
            : after
                .schemaName(item)
                .replaceFirst("^" + NameContext.TEMP_PREFIX + ".*", NameContext.TEMP);
    return new @Nullable Object[] {
      schema ? ObjectIds.NAMESPACE_CATALOG : ObjectIds.CLASS_CATALOG,
      item.id(),
      0L,
      verb + " " + item.kind(),
      Texts.lower(item.kind().name()),
      in,
      in == null ? Identifiers.quote(item.name()) : Identifiers.quote(in, item.name()),
      false
    };
  }
}
