package turntable.engine.run;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import turntable.engineapi.RanPlans;
import turntable.kernel.DataSource;
import turntable.kernel.PreparedQuery;
import turntable.kernel.runtime.Profile;

/** The plans that run under EXPLAIN ANALYZE, until their proxy asks for them. */
public final class Profiles {
  /** Those of statements that failed are never asked for, and make way for newer ones. */
  private static final int MAX_STATEMENTS = 64;

  private record Watched(PreparedQuery query, Profile profile) {}

  /** Guarded by this. */
  private final SequencedMap<Long, Map<PlannedQuery, Watched>> byId = new LinkedHashMap<>();

  private synchronized Map<PlannedQuery, Watched> queriesOf(long id) {
    Map<PlannedQuery, Watched> queries =
        byId.computeIfAbsent(id, _ -> Collections.synchronizedMap(new LinkedHashMap<>()));
    if (byId.size() > MAX_STATEMENTS) {
      byId.pollFirstEntry();
    }
    return queries;
  }

  PreparedQuery watched(long id, PlannedQuery query, IntFunction<DataSource> slots) {
    return queriesOf(id)
        .computeIfAbsent(
            query,
            _ -> {
              Profile profile = new Profile();
              return new Watched(profile.watching(() -> query.plannedAnew(slots)), profile);
            })
        .query();
  }

  public synchronized RanPlans take(long id) {
    return new RanPlans(
        List.copyOf(
                Objects.requireNonNullElse(byId.remove(id), Map.<PlannedQuery, Watched>of())
                    .values())
            .stream()
            .flatMap(each -> each.profile().lines().stream())
            .toList());
  }
}
