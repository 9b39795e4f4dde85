package turntable.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Part;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;

/** Short ways to write commits in tests. */
public final class Commits {
  public static final Engine A = Engine.A;
  public static final Engine B = Engine.B;

  private Commits() {}

  public static Entry table(long id, String name) {
    return new Entry(
        new Entry.Name(Entry.Space.RELATION, 0, name), id, Entry.Kind.TABLE, 0, new byte[] {1});
  }

  public static Commit createTable(CommitId id, long tableId) {
    return new Commit(
        id, List.of(), List.of(new EntryChange.Create(table(tableId, "t" + tableId), A)));
  }

  /** A part that the table's owner sealed at this head, outside any chain. */
  public static Part part(TableHead head, long... keys) {
    return link(head, 0, 0, keys);
  }

  public static Part link(TableHead head, long chain, long link, long @Nullable ... keys) {
    Route route = head.route();
    return new Part(
        head.id(),
        route.engine(),
        route.epoch(),
        route.epoch(),
        head.definedAt(),
        head.version(),
        chain,
        link,
        keys,
        Long.MAX_VALUE,
        1,
        "insert",
        0,
        new byte[100]);
  }

  public static Commit write(CommitId id, Part... parts) {
    return new Commit(id, List.of(parts), List.of());
  }
}
