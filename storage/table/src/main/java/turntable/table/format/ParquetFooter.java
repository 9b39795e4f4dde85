package turntable.table.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Bounds;
import turntable.sql.type.TypeKind;

/** Describes a data file to other Parquet readers. Our own reads use the page index instead. */
final class ParquetFooter {
  private final int rows;
  private final List<SchemaElement> columns = new ArrayList<>();
  private final List<ColumnChunk> chunks = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private long rawBytes;

  ParquetFooter(int rows) {
    this.rows = rows;
  }

  static PageHeader pageHeader(ColumnEncoder column, ColumnEncoder.Body body, int rows) {
    return new PageHeader(PageType.DATA_PAGE, body.rawLength(), body.bytes().length)
        .setData_page_header(
            new DataPageHeader(rows, valueEncoding(column), Encoding.RLE, Encoding.RLE));
  }

  private static Encoding valueEncoding(ColumnEncoder column) {
    return column.encoding().isDelta() ? Encoding.DELTA_BINARY_PACKED : Encoding.PLAIN;
  }

  void add(
      ColumnEncoder column, @Nullable Bounds bounds, int start, int bytes, long uncompressedBytes) {
    // A hidden column gives way to a user's column of the same name.
    String name = column.field().name();
    while (!names.add(name)) {
      name = "_".concat(name);
    }
    SchemaElement element =
        describe(
            column,
            new SchemaElement(name)
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setField_id(column.field().id()));
    Statistics statistics = new Statistics().setNull_count(column.nullCount());
    if (bounds != null) {
      statistics
          .setMin_value(plain(column, bounds.least()))
          .setMax_value(plain(column, bounds.greatest()));
    }
    columns.add(element);
    chunks.add(
        new ColumnChunk(0)
            .setMeta_data(
                new ColumnMetaData(
                        element.getType(),
                        List.of(Encoding.RLE, valueEncoding(column)),
                        List.of(name),
                        column.encoding().isCompressed()
                            ? CompressionCodec.ZSTD
                            : CompressionCodec.UNCOMPRESSED,
                        rows,
                        uncompressedBytes,
                        bytes,
                        start)
                    .setStatistics(statistics)));
    rawBytes += uncompressedBytes;
  }

  FileMetaData build() {
    List<SchemaElement> schema = new ArrayList<>(columns);
    schema.addFirst(new SchemaElement("table").setNum_children(columns.size()));
    return new FileMetaData(1, schema, rows, List.of(new RowGroup(chunks, rawBytes, rows)))
        .setCreated_by("turntable version 1")
        .setColumn_orders(
            Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
  }

  private static SchemaElement describe(ColumnEncoder column, SchemaElement element) {
    return switch (column.encoding()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case INT32 -> element.setType(Type.INT32);
      case DATE ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case INT64 -> withTimeType(column.field().type().kind(), element.setType(Type.INT64));
      case DECIMAL -> decimal(column, element.setType(Type.INT64));
      case WIDE_DECIMAL -> decimal(column, element.setType(Type.BYTE_ARRAY));
      case DOUBLE -> element.setType(Type.DOUBLE);
      case TEXT, NUMERIC_TEXT, UUID_TEXT ->
          element
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case BYTES, TAGGED -> element.setType(Type.BYTE_ARRAY);
    };
  }

  private static SchemaElement withTimeType(TypeKind kind, SchemaElement element) {
    TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
    return switch (kind) {
      case TIME -> element.setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
      case TIMESTAMP, TIMESTAMPTZ ->
          element.setLogicalType(
              LogicalType.TIMESTAMP(new TimestampType(kind == TypeKind.TIMESTAMPTZ, micros)));
      default -> element;
    };
  }

  private static SchemaElement decimal(ColumnEncoder column, SchemaElement element) {
    return element
        .setConverted_type(ConvertedType.DECIMAL)
        .setScale(column.scale())
        .setPrecision(column.precision())
        .setLogicalType(LogicalType.DECIMAL(new DecimalType(column.scale(), column.precision())));
  }

  private static byte[] plain(ColumnEncoder column, Object bound) {
    ByteBuf out = Unpooled.buffer(Long.BYTES);
    switch (column.encoding()) {
      case INT32, DATE -> out.writeIntLE(column.narrowed((Long) bound));
      case INT64 -> out.writeLongLE((Long) bound);
      case DECIMAL -> out.writeLongLE(((BigDecimal) bound).unscaledValue().longValueExact());
      default -> out.writeBytes(column.encoding().toBytes(bound));
    }
    return ByteBufUtil.getBytes(out);
  }
}
