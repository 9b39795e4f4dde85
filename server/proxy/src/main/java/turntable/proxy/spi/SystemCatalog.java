package turntable.proxy.spi;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.metadata.Entries;
import turntable.sql.schema.Relation;

/** The relations and services that a proxy computes itself. Safe for several threads. */
public interface SystemCatalog {
  /** No stored schema may have these names. */
  Set<String> SCHEMAS = Set.of("pg_catalog", "information_schema", "turntable");

  /**
   * A relation whose definition is a SystemView, or a View over those. Always the same for one
   * name.
   */
  @Nullable Relation find(String schema, String name);

  /** The rows of a SystemView as this session may see them. May block. */
  DataSource open(Relation relation, SessionInfo session);

  /** What {@code Environment.service} gives for any type but SessionInfo, or null. */
  <T> @Nullable T service(Class<T> type, SessionInfo session);

  /** Holds the table behind advisory locks, and is left out of the catalogs. */
  String ADVISORY_SCHEMA = Entries.ADVISORY_SCHEMA;
}
