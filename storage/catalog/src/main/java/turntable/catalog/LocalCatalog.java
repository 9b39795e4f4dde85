package turntable.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.Tails;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.Limits;
import turntable.net.Deadline;

/**
 * The real state machine in one process, with no log and no network, for tests of the layers above.
 * Any number of nodes may share one. Its futures are complete when they are returned.
 */
public class LocalCatalog extends CommandCatalog {
  private final CatalogState state;
  private final Map<Member, Supplier<Horizons>> joined = new LinkedHashMap<>();
  private volatile Fleet fleet = new Fleet(0, List.of());

  public LocalCatalog() {
    this(Limits.DEFAULT);
  }

  public LocalCatalog(Limits limits) {
    state = new CatalogState(limits);
  }

  @Override
  CompletableFuture<Command.Result> submit(Command command, Deadline deadline) {
    return completedFuture(state.apply(command, System.currentTimeMillis()));
  }

  @Override
  public CompletableFuture<ReadPoint> readPoint(long[] tableIds, Deadline deadline) {
    return completedFuture(state.readPoint(tableIds));
  }

  @Override
  public CompletableFuture<ReadPoint> allTables(Deadline deadline) {
    return completedFuture(state.allTables());
  }

  @Override
  public CompletableFuture<Optional<Entry>> entry(Entry.Name name, Deadline deadline) {
    return completedFuture(state.entry(name));
  }

  @Override
  public CompletableFuture<EntryUpdates> entriesSince(
      long definitionsAt, long minPosition, Deadline deadline) {
    return completedFuture(state.entriesSince(definitionsAt));
  }

  @Override
  public CompletableFuture<Optional<TableLog>> tableLog(
      long tableId, long afterVersion, long minPosition, Deadline deadline) {
    return completedFuture(state.tableLog(tableId, afterVersion));
  }

  @Override
  public CompletableFuture<Announcements> announcementsAfter(long position, Deadline deadline) {
    return completedFuture(state.announcementsAfter(position));
  }

  @Override
  public CompletableFuture<Earlier> find(long millis, Deadline deadline) {
    return completedFuture(state.find(millis, System.currentTimeMillis()));
  }

  @Override
  public CompletableFuture<Optional<List<Entry>>> formerEntries(
      long position, boolean onlyLasting, Deadline deadline) {
    return completedFuture(state.formerEntries(position, onlyLasting));
  }

  @Override
  public CompletableFuture<Optional<TableLog>> formerLog(
      long tableId, long position, Deadline deadline) {
    return completedFuture(state.formerLog(tableId, position));
  }

  @Override
  public CompletableFuture<Tails> largestTails(int limit, Deadline deadline) {
    return completedFuture(state.largestTails(limit));
  }

  @Override
  public synchronized CompletableFuture<Horizons> advanceHorizons(
      long position, Deadline deadline) {
    return advanceTo(
        joined.values().stream()
            .map(Supplier::get)
            .reduce(Horizons.allAt(position), Horizons::atMost),
        deadline);
  }

  @Override
  public synchronized void joinHolding(Member self, Supplier<Horizons> open) {
    leave(self.name());
    joined.put(self, open);
    publishFleet();
  }

  /** Takes a node out of the fleet, as its death would. */
  public synchronized void leave(String name) {
    joined.keySet().removeIf(member -> member.name().equals(name));
    publishFleet();
  }

  private synchronized void publishFleet() {
    fleet = new Fleet(fleet().version() + 1, List.copyOf(joined.keySet()));
  }

  @Override
  public Fleet fleet() {
    return fleet;
  }

  public CatalogState.Totals totals() {
    return state.totals();
  }
}
