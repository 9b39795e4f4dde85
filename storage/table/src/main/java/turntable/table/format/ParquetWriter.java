package turntable.table.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.Util;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.parquet.Bounds;
import turntable.table.layer.Chunk;
import turntable.table.read.Projection;

/**
 * Writes sorted rows as one Parquet file of one row group, with our page index before the footer.
 */
public final class ParquetWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  /** A probe decodes one page of each column, which at this size takes microseconds. */
  private static final int MAX_PAGE_ROWS = 1024;

  /** Wide rows get shorter pages, so that one page of every column stays near this size. */
  private static final long MAX_PAGE_BYTES = 1 << 20;

  public record Written(byte[] contents, Segment segment, FileIndex index) {}

  private final Chunk chunk;
  private final KeyOrder order;
  private final List<ColumnEncoder> columns = new ArrayList<>();
  private final long deletes;
  private final FileIndex index;
  private final ParquetFooter footer;
  private final ByteBuf out;
  private final ByteBuf bounds = Unpooled.buffer();

  /** The projection has every field. */
  public ParquetWriter(Projection projection, Chunk chunk) {
    this.chunk = chunk;
    order = projection.order();
    Vector[] fields = projection.output(chunk).columns();
    for (int i = 0; i < fields.length; i++) {
      columns.add(new ColumnEncoder(projection.schema().field(i), fields[i]));
    }
    deletes =
        chunk.deletes() == null
            ? 0
            : IntStream.range(0, chunk.size()).filter(chunk::isDelete).count();
    if (deletes > 0) {
      columns.add(new ColumnEncoder(Schema.DELETED_FIELD, chunk.deleteFlags()));
    }
    long heapBytes = Batches.bytes(chunk.rows());
    index =
        emptyIndex(
            Math.clamp(MAX_PAGE_BYTES * chunk.size() / heapBytes, 1, MAX_PAGE_ROWS),
            projection.schema());
    footer = new ParquetFooter(chunk.size());
    out = Unpooled.buffer(4096 + (int) (heapBytes / 8));
  }

  /** An index whose arrays of pages are filled in as the pages are written. */
  private FileIndex emptyIndex(int pageRows, Schema schema) {
    int[] keyStarts = new int[Math.ceilDiv(chunk.size(), pageRows)];
    ByteBuf keys = Unpooled.buffer();
    for (int page = 0; page < keyStarts.length; page++) {
      keyStarts[page] = keys.writerIndex();
      keys.writeBytes(keyBytes(page * pageRows));
    }
    int slots = keyStarts.length * columns.size();
    return new FileIndex(
        chunk.size(),
        pageRows,
        schema.definition().nextColumnId(),
        columns.stream().mapToInt(column -> column.field().id()).toArray(),
        columns.stream().mapToInt(column -> column.encoding().ordinal()).toArray(),
        columns.stream().mapToInt(ColumnEncoder::scale).toArray(),
        new int[slots],
        new int[slots],
        new int[slots],
        new long[slots],
        new long[slots],
        ByteBufUtil.getBytes(keys),
        keyStarts);
  }

  private byte[] keyBytes(int row) {
    return Values.toBytes(order.key(chunk, row));
  }

  public Written write(FileName name) {
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1)) {
      out.writeBytes(MAGIC);
      for (int column = 0; column < columns.size(); column++) {
        writeColumn(column, zstd);
      }
      int indexAt = out.writerIndex();
      int footerAt = out.writeBytes(FileIndex.STORED.wrap(index)).writerIndex();
      Util.writeFileMetaData(footer.build(), new ByteBufOutputStream(out));
      out.writeIntLE(out.writerIndex() - footerAt).writeBytes(MAGIC);
      Segment segment =
          new Segment(
              name,
              out.writerIndex(),
              0,
              indexAt,
              footerAt - indexAt,
              chunk.size(),
              deletes,
              keyBytes(0),
              keyBytes(chunk.size() - 1),
              ByteBufUtil.getBytes(bounds));
      return new Written(ByteBufUtil.getBytes(out), segment, index);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeColumn(int number, ZstdCompressCtx zstd) throws IOException {
    ColumnEncoder column = columns.get(number);
    int columnAt = out.writerIndex();
    long saved = 0;
    for (int page = 0; page < index.pages(); page++) {
      int start = page * index.pageRows();
      int end = start + index.rowsIn(page);
      ColumnEncoder.Body body = column.encode(start, end, zstd);
      Util.writePageHeader(
          ParquetFooter.pageHeader(column, body, end - start), new ByteBufOutputStream(out));
      int slot = index.slot(number, page);
      index.starts()[slot] = out.writerIndex();
      index.lengths()[slot] = body.bytes().length;
      index.rawLengths()[slot] = body.rawLength();
      Bounds pageBounds = column.pageBounds(start, end);
      index.least()[slot] = pageBounds == null ? 1 : (Long) pageBounds.least();
      index.greatest()[slot] = pageBounds == null ? 0 : (Long) pageBounds.greatest();
      out.writeBytes(body.bytes());
      saved += body.rawLength() - body.bytes().length;
    }
    Bounds whole = column.bounds();
    if (whole != null) {
      StoredBounds.write(whole, column.field().id(), bounds);
    }
    int length = out.writerIndex() - columnAt;
    footer.add(column, whole, columnAt, length, length + saved);
  }
}
