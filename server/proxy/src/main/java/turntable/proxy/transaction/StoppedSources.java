package turntable.proxy.transaction;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import turntable.catalog.api.Catalog;
import turntable.controlapi.Adoption;
import turntable.controlapi.ControlProtocol;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Keeps a followed table that has stopped from passing for current. Only the controller knows, so
 * it is asked as tables are read. Any thread may use it.
 */
public final class StoppedSources {
  /** So a table costs a proxy one question a second at most, and a frozen controller little. */
  private static final Duration ANSWER_LASTS = Duration.ofSeconds(1);

  /** Past this many, the answers are forgotten, so that those of dropped tables go too. */
  private static final int MAX_ANSWERS = 100_000;

  private final BooleanSupplier controllerRuns;
  private final Function<long[], List<Adoption.Behind>> ask;
  private final Duration unwatchedLimit;
  private final Map<Long, Deadline> currentUntil = new ConcurrentHashMap<>();
  private final Map<Long, Adoption.Behind> behind = new ConcurrentHashMap<>();
  private volatile Deadline watchedUntil;

  /** {@code ask} throws an {@link RpcException} if no controller answers. */
  StoppedSources(
      BooleanSupplier controllerRuns,
      Function<long[], List<Adoption.Behind>> ask,
      Duration unwatchedLimit) {
    this.controllerRuns = controllerRuns;
    this.ask = ask;
    this.unwatchedLimit = unwatchedLimit;
    watchedUntil = Deadline.after(unwatchedLimit);
  }

  public StoppedSources(Transport transport, Catalog catalog) {
    this(
        () -> ControlProtocol.controllerIn(catalog).isPresent(),
        ids ->
            Transport.await(
                    transport.call(
                        ControlProtocol.controllerIn(catalog)
                            .orElseThrow(
                                () -> new RpcException(RpcException.Reason.NOT_SENT, "none runs"))
                            .address(),
                        Adoption.BEHIND,
                        ids,
                        Deadline.after(ANSWER_LASTS)))
                .all(),
        Adoption.UNWATCHED_LIMIT);
  }

  /** Call it often, to tell for how long there has been no controller. */
  public void noteFleet() {
    if (controllerRuns.getAsBoolean()) {
      watchedUntil = Deadline.after(unwatchedLimit);
    }
  }

  void requireCurrent(long[] tableIds, Entries entries) {
    firstBehind(tableIds)
        .ifPresent(table -> {
          Item item = entries.byId(table.tableId());
          throw new SqlException(
                  table.movedOn()
                      ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                      : SqlState.SERIALIZATION_FAILURE,
                  "table \"%s\" has stopped following its source: %s"
                      .formatted(item == null ? "" : item.name(), table.reason()))
              .with('H', "Set turntable.as_of to read what it last showed.")
              .from(SqlException.Origin.TURNTABLE);
        });
  }

  Optional<Adoption.Behind> firstBehind(long[] tableIds) {
    Deadline past = Deadline.after(ANSWER_LASTS.negated());
    long[] unsure =
        Arrays.stream(tableIds)
            .filter(id -> currentUntil.getOrDefault(id, past).passed())
            .toArray();
    if (unsure.length == 0) {
      return Optional.empty();
    }
    if (currentUntil.size() + behind.size() > MAX_ANSWERS) {
      currentUntil.clear();
      behind.clear();
    }
    List<Adoption.Behind> found = find(unsure);
    if (found.isEmpty()) {
      Arrays.stream(unsure).forEach(id -> currentUntil.put(id, Deadline.after(ANSWER_LASTS)));
    }
    return found.stream().findFirst();
  }

  private List<Adoption.Behind> find(long[] tableIds) {
    try {
      List<Adoption.Behind> found = ask.apply(tableIds);
      Arrays.stream(tableIds).forEach(behind::remove);
      found.forEach(table -> behind.put(table.tableId(), table));
      return found;
    } catch (RpcException _) {
      // The last word stands, as it does beside a controller of the release before.
      return watchedUntil.passed()
          ? List.of(new Adoption.Behind(tableIds[0], Adoption.UNWATCHED, false))
          : Arrays.stream(tableIds).mapToObj(behind::get).filter(Objects::nonNull).toList();
    }
  }
}
