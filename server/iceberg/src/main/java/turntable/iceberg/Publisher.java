package turntable.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.export.Export;
import turntable.table.export.Exporter;

/**
 * Describes a table's head as an Iceberg table with one snapshot, and stores the description beside
 * its files.
 */
final class Publisher {
  static final String ROOT = "s3://" + ObjectReads.BUCKET + "/";

  /** Version 2 has position deletes, and every current reader knows it. */
  private static final int FORMAT = 2;

  private static final int TABLES_AT_ONCE = 4;
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(8);

  /**
   * Spark loads a table several times for one query. This comes off the time for which its files
   * stay.
   */
  private static final Duration REUSE = Duration.ofSeconds(10);

  private static final int MAX_REUSED = 1_000;

  record Published(String location, String json) {}

  private record Head(long tableId, long version, long definedAt) {}

  private final Catalog catalog;
  private final BlobStore blobs;
  private final Exporter exporter;
  private final ObjIntConsumer<String> sizes;
  private final Turns turns = new Turns(TABLES_AT_ONCE);
  private final Cache<Head, Published> recent =
      Caffeine.newBuilder().expireAfterWrite(REUSE).maximumSize(MAX_REUSED).build();

  /** {@code sizes} is told of each file that a description names. */
  Publisher(Catalog catalog, BlobStore blobs, ObjIntConsumer<String> sizes) {
    this.catalog = catalog;
    this.blobs = blobs;
    this.sizes = sizes;
    exporter = new Exporter(catalog, blobs, ROOT, Runtime.getRuntime().maxMemory() / 8);
  }

  /** The head at {@code position} or later. */
  Published publish(long tableId, long position) {
    TableLog now =
        Transport.await(
                catalog.tableLog(tableId, Long.MAX_VALUE, position, Deadline.after(CATALOG_WAIT)))
            .orElseThrow(() -> new Refusal(Refusal.Kind.NOT_FOUND, "the table has been dropped"));
    // What is kept under a head is that version or a later one, so it is new enough for all who see
    // that head.
    Head head = new Head(tableId, now.head().version(), now.head().definedAt());
    Published published = recent.getIfPresent(head);
    if (published == null) {
      try (var _ = turns.take()) {
        published = describe(exporter.export(tableId, now.position(), Publisher::requireFit));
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
    OneCommit table =
        new OneCommit(
            export,
            new BlobFiles(blobs, sizes),
            TableMetadata.buildFromEmpty(FORMAT)
                .assignUUID(
                    UUID.nameUUIDFromBytes(("turntable " + export.tableId()).getBytes(UTF_8))
                        .toString())
                .setLocation(ROOT + "tables/" + HexFormat.of().toHexDigits(export.tableId()))
                .setCurrentSchema(schema, export.definition().nextColumnId() - 1)
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(IcebergTypes.propertiesFor(schema))
                .discardChanges()
                .build());
    if (export.version() > 0) {
      RowDelta snapshot =
          new BaseTable(table, String.valueOf(export.tableId()), _ -> {})
              .newRowDelta()
              .set("turntable.version", String.valueOf(export.version()));
      export.parts().forEach(part -> add(part, schema, snapshot));
      snapshot.commit();
    }
    Published published =
        new Published(ROOT + export.newName(false), TableMetadataParser.toJson(table.current()));
    table.io().write(published.location(), published.json().getBytes(UTF_8));
    return published;
  }

  private void add(Export.Part part, Schema schema, RowDelta snapshot) {
    Export.File data = part.data();
    String path = pathOf(data);
    snapshot.addRows(
        DataFiles.builder(PartitionSpec.unpartitioned())
            .withPath(path)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(data.bytes())
            .withMetrics(
                new Metrics(
                    data.rows(),
                    null,
                    null,
                    null,
                    null,
                    IcebergTypes.bounds(schema, data.least()),
                    IcebergTypes.bounds(schema, data.greatest())))
            .build());
    Export.File deletes = part.deletedPositions();
    if (deletes != null) {
      // Some readers go by these bounds, and not by the reference, to find the data file.
      Map<Integer, ByteBuffer> only =
          Map.of(Export.PATH_FIELD, Conversions.toByteBuffer(Types.StringType.get(), path));
      snapshot.addDeletes(
          FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
              .ofPositionDeletes()
              .withPath(pathOf(deletes))
              .withFormat(FileFormat.PARQUET)
              .withFileSizeInBytes(deletes.bytes())
              .withReferencedDataFile(path)
              .withMetrics(new Metrics(deletes.rows(), null, null, null, null, only, only))
              .build());
    }
  }

  private String pathOf(Export.File file) {
    sizes.accept(file.name(), file.bytes());
    return ROOT + file.name();
  }
}
