package turntable.table.format;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.List;
import turntable.catalog.api.TableLog;
import turntable.table.cache.FileStore;
import turntable.table.layer.Run;

/**
 * A file with a link to the checkpoint before, then the commits since. The link can be read alone.
 */
public record History(FileName file, int linkBytes, int commitBytes) {
  /** {@code added} lists the runs that the commits brought, so that clean-up need not read them. */
  public record Link(Checkpoint previous, List<Run> added) {}

  private record Commits(List<TableLog.Version> versions) {}

  private static final Envelope<Link> LINK =
      new Envelope<>(Link.class, "history link", Envelope.WITH_RUNS);
  private static final Envelope<Commits> COMMITS = new Envelope<>(Commits.class, "history");

  public static History write(
      FileStore store, FileName file, Link link, List<TableLog.Version> commits) {
    byte[] head = LINK.wrap(link);
    byte[] body = Zstd.compress(COMMITS.wrap(new Commits(commits)), 1);
    store.put(file, ByteBuffer.allocate(head.length + body.length).put(head).put(body).array());
    return new History(file, head.length, body.length);
  }

  public Link link(FileStore store) {
    return LINK.unwrap(store.get(file, 0, linkBytes));
  }

  public List<TableLog.Version> commits(FileStore store) {
    byte[] body = store.get(file, linkBytes, commitBytes);
    return COMMITS
        .unwrap(Zstd.decompress(body, Math.toIntExact(Zstd.getFrameContentSize(body))))
        .versions();
  }
}
