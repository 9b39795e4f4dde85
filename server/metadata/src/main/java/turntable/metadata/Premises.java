package turntable.metadata;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;

/**
 * The entries that a decision looked up, and the names and ids that it found absent. The decision
 * stands for as long as they do, whatever else changes.
 */
public final class Premises {

  private static final long STILL_NANOS = Duration.ofSeconds(10).toNanos();

  private final long definitionsAt;
  private final boolean still;
  private final List<EntryChange.Require> ids = new ArrayList<>();
  private final List<EntryChange.RequireFree> names = new ArrayList<>();
  private final boolean everything;

  private Premises(Entries entries, boolean everything) {
    this.definitionsAt = entries.definitionsAt();
    this.still = areStill(entries);
    this.everything = everything;
  }

  /** Whether none has changed for a while, so that none is likely to during a commit. */
  public static boolean areStill(Entries entries) {
    return entries.ageNanos() > STILL_NANOS;
  }

  /** The decision may look committed entries up by id and by name. Listings are not noted. */
  public static Premises of(Entries entries, Consumer<Entries> decision) {
    Premises premises = new Premises(entries, false);
    decision.accept(entries.notingIn(premises));
    return premises;
  }

  /** For a decision that any change may overturn. */
  public static Premises allOf(Entries entries) {
    return new Premises(entries, true);
  }

  /** That of the entries on which the decision was made. */
  public long definitionsAt() {
    return definitionsAt;
  }

  /** What makes the catalog reject a commit unless they hold. */
  public List<EntryChange> conditions() {
    if (everything) {
      return List.of(new EntryChange.RequireUnchanged(definitionsAt));
    }
    List<EntryChange> conditions = new ArrayList<>(ids);
    conditions.addAll(names);
    return conditions;
  }

  /**
   * For a small commit that can be run again, of which the conditions would be a third. If no entry
   * has changed for a while, it requires that none does. The next change then rejects the commits
   * under way, which is too seldom to matter.
   */
  public List<EntryChange> briefConditions() {
    return still ? List.of(new EntryChange.RequireUnchanged(definitionsAt)) : conditions();
  }

  public boolean holdIn(Entries newer) {
    return newer.definitionsAt() == definitionsAt
        || (!everything
            && ids.stream().allMatch(id -> definedAt(newer.byId(id.id())) == id.expectedDefinedAt())
            && names.stream().allMatch(free -> newer.byName(free.name()) == null));
  }

  void note(long id, @Nullable Item found) {
    addOnce(ids, new EntryChange.Require(id, definedAt(found)));
  }

  void note(Entry.Name name, @Nullable Item found) {
    if (found == null) {
      addOnce(names, new EntryChange.RequireFree(name));
    } else {
      note(found.id(), found);
    }
  }

  private static long definedAt(@Nullable Item item) {
    return item == null ? 0 : item.entry().definedAt();
  }

  private static <T> void addOnce(List<T> few, T premise) {
    if (!few.contains(premise)) {
      few.add(premise);
    }
  }
}
