package turntable.proxy.ddl.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.system.SystemViews;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;

class OlderNamespaceTest {
  private static final Access ACCESS = Access.ownedBy(Access.NO_ROLE);

  /** Unlike an enum or a domain, it does not store the name of the schema in which it was made. */
  @Test
  void aCompositeTypeIsFoundOnlyInItsPresentSchema() {
    Entry schema =
        new Entry(
            Entries.EMPTY.schemaEntry("present"),
            20_000,
            Entry.Kind.SCHEMA,
            1,
            new StoredObject.Schema(ACCESS, null).toBytes());
    Entry pair =
        new Entry(
            new Entry.Name(Entry.Space.RELATION, schema.id(), "pair"),
            20_001,
            Entry.Kind.TYPE,
            1,
            new StoredObject.Rel(new Definition.Composite(List.of()), ACCESS, Map.of(), List.of())
                .toBytes());
    Entries entries =
        Entries.EMPTY.with(
            List.of(
                new EntryChange.Create(schema, Engine.A), new EntryChange.Create(pair, Engine.A)));
    OlderNamespace names =
        new OlderNamespace(Item.of(pair), null, entries, new SystemViews(null, null));

    assertThat(names.findType("present", "pair")).isNotNull();
    assertThat(names.findType("former", "pair")).isNull();
  }
}
