package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Codecs;
import turntable.parquet.page.Damage;

/**
 * Moves forward through the pages of one column chunk. A page that is not opened is not
 * decompressed, and with an offset index not even read. An entry is a value or a NULL at any level,
 * and in a flat column a row.
 */
final class Pages {
  private final FileColumn leaf;
  private final Decoding decoding;
  private final ColumnMetaData chunk;
  private final ChunkBytes bytes;
  private final Host host;
  private final Holding pageMemory;
  private List<PageLocation> locations = List.of();
  private long wantedEnd;
  private long nextHeaderAt;
  private long bodyAt;
  private PageHeader header = new PageHeader();
  private long firstEntry;
  private long endEntry;
  private byte[] expanded = {};
  private @Nullable DataPage page;
  private @Nullable Dictionary dictionary;

  Pages(FileColumn leaf, Decoding decoding, ColumnMetaData chunk, ChunkBytes bytes, Host host) {
    this.leaf = leaf;
    this.decoding = decoding;
    this.chunk = chunk;
    this.bytes = bytes;
    this.host = host;
    pageMemory = new Holding(host);
    nextHeaderAt =
        chunk.getDictionary_page_offset() > 0
            ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
            : chunk.getData_page_offset();
    wantedEnd = nextHeaderAt + chunk.getTotal_compressed_size();
    bytes.moveTo(nextHeaderAt);
    bytes.expectEnd(wantedEnd);
  }

  /** Lets a flat column read only the pages of these rows. Call it first. */
  void useIndex(List<PageLocation> index, Span rows) {
    locations = index;
    PageLocation last = index.get(pageOf(rows.end() - 1));
    wantedEnd = last.getOffset() + last.getCompressed_page_size();
    int first = pageOf(rows.start());
    if (nextHeaderAt < index.getFirst().getOffset()) {
      bytes.expectEnd(first == 0 ? wantedEnd : index.getFirst().getOffset());
    } else {
      bytes.moveTo(index.get(first).getOffset());
      bytes.expectEnd(wantedEnd);
    }
  }

  private int pageOf(long row) {
    int found =
        Collections.binarySearch(
            locations,
            new PageLocation(0, 0, row),
            Comparator.comparingLong(PageLocation::getFirst_row_index));
    return found >= 0 ? found : -found - 2;
  }

  Runnable prefetch() {
    return bytes.prefetch();
  }

  long entries() {
    return chunk.getNum_values();
  }

  /** About what the chunk's values take once decompressed. */
  long rawBytes() {
    return chunk.getTotal_uncompressed_size();
  }

  /** Moves to the page of an entry, and returns how many may be read at once from there. */
  int seek(long entry) {
    while (entry >= endEntry) {
      if (!locations.isEmpty() && nextHeaderAt >= locations.getFirst().getOffset()) {
        jumpTo(locations.get(pageOf(entry)));
      }
      readHeader();
    }
    int left = (int) (endEntry - entry);
    return DataPage.encodingOf(header) == Encoding.DELTA_BYTE_ARRAY
        ? Math.min(left, open().mostAtOnce())
        : left;
  }

  private void jumpTo(PageLocation location) {
    bytes.expectEnd(wantedEnd);
    if (location.getOffset() < nextHeaderAt
        || location.getFirst_row_index() < endEntry
        || (location.getOffset() == nextHeaderAt) != (location.getFirst_row_index() == endEntry)) {
      throw Damage.of("its index of pages does not fit them");
    }
    nextHeaderAt = location.getOffset();
    endEntry = location.getFirst_row_index();
  }

  private void readHeader() {
    host.checkCancelled();
    bytes.moveTo(nextHeaderAt);
    header = Thrift.parse(new PageHeader(), bytes);
    page = null;
    if (header.getCompressed_page_size() < 0 || header.getUncompressed_page_size() < 0) {
      throw Damage.of("a page has a negative size");
    }
    bodyAt = bytes.position();
    nextHeaderAt = bodyAt + header.getCompressed_page_size();
    firstEntry = endEntry;
    if (!header.isSetDictionary_page_header()) {
      endEntry += DataPage.entriesOf(header);
      if (endEntry < firstEntry || endEntry > entries()) {
        throw Damage.of("a column has more values than its row group");
      }
    } else if (dictionary == null && endEntry == 0) {
      readDictionary();
    } else {
      throw Damage.of("a dictionary is not its column's first page");
    }
  }

  private void readDictionary() {
    int size = header.getUncompressed_page_size();
    host.reserve(header.getCompressed_page_size());
    ByteBuffer body = body();
    dictionary =
        new Dictionary(
            leaf.element(),
            decoding,
            requireNonNull(header.getDictionary_page_header()).getNum_values(),
            size,
            () -> Codecs.expand(requireNonNull(chunk.getCodec()), body, size),
            host);
  }

  private ByteBuffer body() {
    bytes.moveTo(bodyAt);
    ByteBuffer body = bytes.take(header.getCompressed_page_size());
    if (header.isSetCrc()) {
      CRC32 crc = new CRC32();
      crc.update(body.duplicate());
      if ((int) crc.getValue() != header.getCrc()) {
        throw Damage.of("a page fails its checksum");
      }
    }
    return body;
  }

  /** The place of an entry within the current page. */
  int offsetOf(long entry) {
    return (int) (entry - firstEntry);
  }

  /** The page that {@link #seek} found. */
  DataPage open() {
    if (page == null) {
      // A batch of boxed values may take as much again as the page.
      pageMemory.resize(
          (decoding.isBoxed() ? 2L : 1L)
              * Math.max(expanded.length, header.getUncompressed_page_size()));
      page =
          new DataPage(
              leaf,
              header,
              requireNonNull(chunk.getCodec()),
              body(),
              this::room,
              dictionary,
              pageMemory);
    }
    return page;
  }

  /** Pages take turns in one array, which stays in the processor's cache. No value refers to it. */
  private byte[] room(int size) {
    if (expanded.length < size) {
      expanded = new byte[size];
    }
    return expanded;
  }
}
