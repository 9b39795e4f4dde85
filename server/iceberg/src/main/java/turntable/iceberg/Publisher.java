package turntable.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.export.Export;
import turntable.table.export.Exporter;
import turntable.table.export.Listing;
import turntable.table.format.FileName;

/**
 * Describes a table's head as an Iceberg table with one snapshot, and stores the description beside
 * its files.
 */
final class Publisher {
  static final String ROOT = "s3://" + ObjectReads.BUCKET + "/";

  /** Every current reader knows version 2. */
  private static final int FORMAT = 2;

  private static final int TABLES_AT_ONCE = 4;
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(8);

  /**
   * Spark loads a table several times for one query. This comes off the time for which its files
   * stay.
   */
  private static final Duration REUSE = Duration.ofSeconds(10);

  private static final int MAX_REUSED = 1_000;

  record Published(String location, String json, FileName listing) {}

  private record Head(long tableId, long version, long definedAt) {}

  private final Catalog catalog;
  private final BlobStore blobs;
  private final Exporter exporter;
  private final Turns turns = new Turns(TABLES_AT_ONCE);
  private final Cache<Head, Published> recent =
      Caffeine.newBuilder().expireAfterWrite(REUSE).maximumSize(MAX_REUSED).build();

  Publisher(Catalog catalog, BlobStore blobs, Exporter exporter) {
    this.catalog = catalog;
    this.blobs = blobs;
    this.exporter = exporter;
  }

  /**
   * The head at {@code position} or later. {@code requireMeant} runs after each look at the table,
   * and throws unless the reader's name for it has meant it all along.
   */
  Published publish(long tableId, long position, Runnable requireMeant) {
    Optional<TableLog> found =
        Transport.await(
            catalog.tableLog(tableId, Long.MAX_VALUE, position, Deadline.after(CATALOG_WAIT)));
    requireMeant.run();
    TableLog now =
        found.orElseThrow(() -> new Refusal(Refusal.Kind.NOT_FOUND, "the table has been dropped"));
    // What is kept under a head is that version or a later one, so it is new enough for all who see
    // that head.
    Head head = new Head(tableId, now.head().version(), now.head().definedAt());
    Published published = recent.getIfPresent(head);
    if (published == null) {
      try (var _ = turns.take()) {
        published =
            describe(
                exporter.export(
                    tableId,
                    now.position(),
                    table -> {
                      requireMeant.run();
                      requireFit(table);
                    }));
      } catch (SqlException failure) {
        // It may have been dropped for another of its name.
        requireMeant.run();
        throw failure;
      }
      recent.put(head, published);
    }
    return published;
  }

  private static void requireFit(StoredObject.Rel table) {
    if (table.options().contains(StoredObject.Rel.UNPOPULATED)) {
      throw new Refusal(Refusal.Kind.BAD_REQUEST, "the materialized view has not been populated");
    }
    var _ = IcebergTypes.schemaOf((Definition.Table) table.definition());
  }

  private Published describe(Export export) {
    Schema schema = IcebergTypes.schemaOf(export.definition());
    Map<String, Integer> written = new ConcurrentHashMap<>();
    OneCommit table =
        new OneCommit(export, new BlobFiles(blobs, written::put), before(export, schema));
    if (export.version() > 0) {
      RowDelta snapshot =
          new BaseTable(table, String.valueOf(export.tableId()), _ -> {})
              .newRowDelta()
              .set("turntable.version", String.valueOf(export.version()));
      export.files().forEach(file -> snapshot.addRows(dataFile(file, schema)));
      snapshot.commit();
    }
    String location = ROOT + export.newName(FileName.Kind.JSON);
    String json = TableMetadataParser.toJson(table.current());
    table.io().write(location, json.getBytes(UTF_8));
    return new Published(location, json, Listing.store(blobs, export, written));
  }

  /**
   * The table with no snapshot, numbered so that the next one's sequence number is the version. The
   * library's builder always counts from zero, so the numbers are set in its JSON.
   */
  private static TableMetadata before(Export export, Schema schema) {
    TableMetadata empty =
        TableMetadata.buildFromEmpty(FORMAT)
            .assignUUID(
                UUID.nameUUIDFromBytes(("turntable " + export.tableId()).getBytes(UTF_8))
                    .toString())
            .setLocation(ROOT + "tables/" + HexFormat.of().toHexDigits(export.tableId()))
            .setCurrentSchema(schema, export.definition().nextColumnId() - 1)
            .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
            .setDefaultSortOrder(SortOrder.unsorted())
            .setProperties(IcebergTypes.propertiesFor(schema))
            .build();
    ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(empty), ObjectNode.class::cast);
    int schemaId = (int) (export.definedAt() & Integer.MAX_VALUE);
    json.withObject("/schemas/0").put("schema-id", schemaId);
    json.put("current-schema-id", schemaId)
        .put("last-sequence-number", Math.max(0, export.version() - 1));
    return TableMetadataParser.fromJson(json);
  }

  private static DataFile dataFile(Export.File file, Schema schema) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(ROOT + file.name())
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.entry().bytes())
        .withMetrics(
            new Metrics(
                file.rows(),
                null,
                null,
                null,
                null,
                IcebergTypes.bounds(schema, file.least()),
                IcebergTypes.bounds(schema, file.greatest())))
        .build();
  }
}
