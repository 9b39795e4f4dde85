package turntable.proxy.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Interner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Slots;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;

/** What a template needs of each table, worked out once for all the statements on it. */
public final class TableArguments {
  /** An estimate of what an argument keeps alive for each byte of its encoded form. */
  private static final int GROWTH = 4;

  /**
   * All that binding takes from a table. The names of its keys are left out, as each table has its
   * own.
   */
  public record Structure(
      List<Definition.TableColumn> columns,
      @Nullable List<Integer> primaryKey,
      List<Definition.Index> uniqueKeys,
      List<Definition.Check> checks,
      List<Definition.Index> callingIndexes,
      List<Trigger.Event> triggered) {}

  /** Equal structures are mostly one instance, and so are quick to compare. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Argument(Relation table, Structure structure, int structureHash, byte[] encoded) {}

  private final Cache<Long, Argument> byId;
  private final Interner<Structure> structures = Interner.newWeakInterner();

  TableArguments(long maxBytes) {
    byId =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Long _, Argument argument) -> GROWTH * argument.encoded().length)
            .build();
  }

  Argument of(Relation table) {
    Argument known = byId.getIfPresent(table.id());
    if (known != null && known.table().equals(table)) {
      return known;
    }
    Definition.Table definition = (Definition.Table) table.definition();
    Structure structure =
        structures.intern(
            new Structure(
                definition.columns(),
                definition.primaryKey() == null ? null : definition.primaryKey().columnIds(),
                definition.uniqueKeys().stream().map(Definition.Key::index).toList(),
                definition.checks(),
                definition.callingIndexes(),
                table.triggered()));
    Argument made =
        new Argument(table, structure, structure.hashCode(), Slots.CODEC.toBytes(table));
    byId.put(table.id(), made);
    return made;
  }
}
