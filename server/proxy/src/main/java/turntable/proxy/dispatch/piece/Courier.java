package turntable.proxy.dispatch.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Stage;
import turntable.net.Method;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Odds;

/** Serves all of a proxy's sessions. */
public final class Courier {
  private static final int MAX_UNSUITED = 10_000;

  private final Links links;

  /** The shapes of piece that a writer has sent back, as when they scan a table. */
  private final Cache<Long, Odds> unsuited =
      Caffeine.newBuilder().maximumSize(MAX_UNSUITED).executor(Runnable::run).build();

  /** By request, where the answers go that its writer sends ahead of the commit. */
  private final Map<Long, AtomicReference<Reply.@Nullable Ran>> foretold =
      new ConcurrentHashMap<>();

  private final Companions companions;
  private final WarmUpCopies warmUp;
  private final Leaders leaders = new Leaders();
  private final PiecesUnderWay underWay = new PiecesUnderWay();

  public Courier(Links links) {
    this.links = links;
    this.warmUp = new WarmUpCopies(links);
    this.companions = new Companions(links.catalog()::askForOneWriter);
    links.transport().serve(Piece.FORETELL, this::takeIn);
  }

  private CompletableFuture<Method.Nothing> takeIn(Piece.Foretold told) {
    told.answers()
        .forEach((request, answers) -> {
          AtomicReference<Reply.@Nullable Ran> place = foretold.get(request);
          if (place != null) {
            place.set(answers);
          }
        });
    return CompletableFuture.completedFuture(Method.NOTHING);
  }

  /**
   * Null unless the tables, which are in rising order, have one writer or two. That of a {@code
   * written} one commits.
   *
   * @param companions those that should come to have one writer
   * @param confirm whether to ask for a read point even if their routes are known
   */
  public @Nullable Delivery to(
      long[] tableIds, long[] written, long[] companions, boolean confirm) {
    List<Request.Target> targets = confirm ? null : known(tableIds);
    ReadPoint point = null;
    if (targets == null) {
      try (RetryBudget budget = RetryBudget.resume()) {
        point = links.readPoint(tableIds, budget);
      }
      targets = new ArrayList<>();
      for (long id : tableIds) {
        TableHead head = point.tables().get(id);
        if (head == null) {
          return null;
        }
        targets.add(new Request.Target(head, point.position()));
        links.written().note(targets.getLast());
      }
    }
    Map<Long, Member> writers = new HashMap<>(8);
    for (Request.Target target : targets) {
      Member writer = links.nodes().writer(target.head().route().engine(), target.head().id());
      if (writer == null) {
        return null;
      }
      writers.put(target.head().id(), writer);
    }
    Fleet fleet = links.catalog().fleet();
    if (Arrays.stream(companions).anyMatch(id -> fleet.homeOf(id) != fleet.homeOf(written[0]))) {
      this.companions.noteApart(companions);
    }
    int nodes = new HashSet<>(writers.values()).size();
    long lead = nodes == 1 ? written[0] : leaders.among(written);
    return nodes > 2 ? null : new Delivery(links, warmUp, foretold, writers, lead, targets, point);
  }

  /** Whether every engine can answer a piece that is rolled back, or lacks a parent. */
  public boolean carriesUndone() {
    return links.catalog().version() >= Piece.UNDONE_SINCE;
  }

  /** Whether every engine knows of isolation, earlier reads, savepoints and advisory locks. */
  public boolean carriesGuards() {
    return links.catalog().version() >= Piece.GUARDS_SINCE;
  }

  /** Whether every writer can run triggers as steps. */
  public boolean carriesTriggers() {
    return links.catalog().version() >= Stage.SINCE;
  }

  public PiecesUnderWay underWay() {
    return underWay;
  }

  public boolean isWorthTrying(long shape) {
    Odds odds = unsuited.getIfPresent(shape);
    return odds == null || odds.worthTrying();
  }

  public void noteSuited(long shape, boolean suited) {
    Odds odds = unsuited.getIfPresent(shape);
    if (!suited) {
      unsuited.get(shape, _ -> new Odds()).wasted();
    } else if (odds != null) {
      odds.used();
    }
  }

  private @Nullable List<Request.Target> known(long[] tableIds) {
    List<Request.Target> targets = new ArrayList<>(tableIds.length);
    for (long id : tableIds) {
      Request.Target target = links.written().of(id);
      if (target == null) {
        return null;
      }
      targets.add(target);
    }
    return links.positions().keepFresh() == 0 ? null : targets;
  }
}
