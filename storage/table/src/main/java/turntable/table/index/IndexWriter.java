package turntable.table.index;

import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import turntable.net.Transport;
import turntable.table.cache.FileStore;
import turntable.table.format.FileName;
import turntable.table.format.IndexDirectory;
import turntable.table.format.Segment;
import turntable.table.write.Manifests;

/** Writes entries that come in order as index files. A full file is stored in the background. */
final class IndexWriter {
  /** Before compression. A cold look-up reads one directory, which grows with this. */
  private static final int FILE_BYTES = 4 << 20;

  private static final byte[] NOTHING = {};

  private final FileStore store;
  private final long tableId;
  private final long position;
  private final boolean filtered;
  private final BiConsumer<byte[], byte[]> neighbours;
  private final List<CompletableFuture<Segment>> files = new ArrayList<>();
  private final List<byte[]> page = new ArrayList<>();
  private final IntArrayList hashes = new IntArrayList();
  private List<EntryPage> pages = new ArrayList<>();
  private int pageBytes;
  private int fileBytes;
  private byte[] last = NOTHING;

  /**
   * With {@code filtered}, each file gets a filter of its keys. {@code neighbours} is shown each
   * entry after the one before it.
   */
  IndexWriter(
      FileStore store,
      long tableId,
      long position,
      boolean filtered,
      BiConsumer<byte[], byte[]> neighbours) {
    this.neighbours = neighbours;
    this.store = store;
    this.tableId = tableId;
    this.position = position;
    this.filtered = filtered;
  }

  /** Whether an entry may come next. */
  boolean accepts(byte[] entry) {
    return Arrays.compareUnsigned(last, entry) < 0;
  }

  void add(byte[] entry) {
    if (last.length > 0) {
      neighbours.accept(last, entry);
    }
    last = entry;
    page.add(entry);
    pageBytes += entry.length;
    if (filtered) {
      hashes.add(KeyFilter.hash(entry, EntryBytes.keyLength(entry)));
    }
    if (pageBytes >= EntryPage.FULL_BYTES) {
      endPage();
      if (fileBytes >= FILE_BYTES) {
        endFile();
      }
    }
  }

  /** Returns the root once every file is durable; null if there were no entries. */
  @Nullable Segment finish() {
    endPage();
    endFile();
    Segment root =
        new Manifests(store, tableId, position, _ -> NOTHING)
            .over(files.stream().map(Transport::await).toList());
    // It goes into the catalog, where bytes are dear.
    return root == null
        ? null
        : new Segment(
            root.file(),
            root.bytes(),
            root.height(),
            root.indexAt(),
            root.indexBytes(),
            root.rows(),
            0,
            NOTHING,
            NOTHING,
            NOTHING);
  }

  private void endPage() {
    if (!page.isEmpty()) {
      pages.add(EntryPage.of(page));
      fileBytes += pageBytes;
      page.clear();
      pageBytes = 0;
    }
  }

  private void endFile() {
    if (pages.isEmpty()) {
      return;
    }
    if (!files.isEmpty()) {
      Transport.await(files.getLast());
    }
    List<EntryPage> full = pages;
    byte[] filter = KeyFilter.of(hashes);
    files.add(CompletableFuture.supplyAsync(() -> write(full, filter), Thread::startVirtualThread));
    pages = new ArrayList<>();
    hashes.clear();
    fileBytes = 0;
  }

  private Segment write(List<EntryPage> full, byte[] filter) {
    int count = full.size();
    int[] starts = new int[count + 1];
    int[] rawLengths = new int[count];
    int[] before = new int[count + 1];
    int[] separatorStarts = new int[count + 1];
    ByteBuf separators = Unpooled.buffer();
    ByteBuf out = Unpooled.buffer();
    byte[] highest = NOTHING;
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1)) {
      for (int i = 0; i < count; i++) {
        EntryPage each = full.get(i);
        byte[] first = each.entry(0);
        separatorStarts[i + 1] =
            separators.writeBytes(first, 0, Arrays.mismatch(highest, first) + 1).writerIndex();
        starts[i + 1] = out.writeBytes(zstd.compress(each.bytes())).writerIndex();
        rawLengths[i] = each.bytes().length;
        before[i + 1] = before[i] + each.size();
        highest = each.entry(each.size() - 1);
      }
    }
    out.writeBytes(
        IndexDirectory.STORED.wrap(
            new IndexDirectory(
                starts,
                rawLengths,
                before,
                ByteBufUtil.getBytes(separators),
                separatorStarts,
                filter)));
    FileName name = store.newName(tableId, position, FileName.Kind.INDEX);
    store.put(name, ByteBufUtil.getBytes(out));
    return new Segment(
        name,
        out.writerIndex(),
        0,
        starts[count],
        out.writerIndex() - starts[count],
        before[count],
        0,
        full.getFirst().entry(0),
        highest,
        NOTHING);
  }
}
