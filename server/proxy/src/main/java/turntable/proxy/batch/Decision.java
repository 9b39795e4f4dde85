package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Rights;
import turntable.proxy.dispatch.statement.Odds;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.execution.Outcome;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.StatementMould;
import turntable.proxy.wire.Replies;
import turntable.sql.SqlException;
import turntable.sql.parse.TextForm;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access.Privilege;

/**
 * How the general path has run a statement: its plan, and its leave from the drift checks. It holds
 * for one form of text, role and scope, under the definitions that its plan agrees with.
 */
final class Decision {
  /**
   * On its engine, a read that usually takes longer goes behind those that do not, and to another
   * thread. That costs two wake-ups and two packets, so it is only for reads that would outlast
   * their turn on the network thread anyway.
   */
  private static final int LIGHT_MICROS = 400;

  /** What depends on the session's time zone. {@code forB} is null if B cannot run it. */
  record InZone(DriftGuard.Clearance clearance, Shipment forA, @Nullable Shipment forB) {}

  final TextForm form;
  final CachedPlan model;
  final PlanCache.Key key;
  final StatementMould mould;
  final boolean namesOnlyPlainTables;

  /** Null for a write that returns no rows. */
  final Replies.@Nullable Description description;

  /** Its command tag, without the count. */
  final String tag;

  /** What it takes on each of its tables, if it is a template. */
  final Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);

  final Map<ZoneId, InZone> zones = new ConcurrentHashMap<>(1);

  /** Of an answer within the limits of a batch. */
  final Odds odds = new Odds(4_096);

  /** By slot, the place of its table among the text's names. Null if the tables are fixed. */
  private final int @Nullable [] nameOfSlot;

  private final KnownTable[] ownTables;

  /** Stands for the entries under which it last held. */
  private volatile @Nullable Object heldUnder;

  private int usualMicros;

  /** {@code named} has the tables of the text's names, if the plan serves all similar ones. */
  Decision(
      TextForm form,
      Planned statement,
      StatementMould mould,
      PlanCache.Key key,
      KnownTable[] ownTables,
      @Nullable List<KnownTable> named) {
    this.form = form;
    this.model = requireNonNull(statement.plan());
    this.key = key;
    this.mould = mould;
    this.namesOnlyPlainTables = model.namesOnlyPlainTables();
    this.description = statement.fields() == null ? null : new Replies.Description(model.fields());
    this.tag =
        model.bound().program() instanceof Program.Write<Plan> write
            ? Outcome.tagBeforeCount(write.command())
            : "SELECT ";
    model.bound().uses().forEach(use -> privileges.add(use.privilege()));
    this.ownTables = ownTables;
    this.nameOfSlot =
        named == null ? null : Stream.of(ownTables).mapToInt(named::indexOf).toArray();
  }

  Statement statement() {
    return model.statement();
  }

  boolean isTemplate() {
    return nameOfSlot != null;
  }

  /** A template's rights are checked with each table's name. */
  boolean holdsUnder(Entries entries, long roleId) {
    if (!entries.stamp().equals(heldUnder)) {
      if (!model.agreesWith(entries)
          || (!isTemplate() && !mayUse(model.bound().uses(), entries, roleId))) {
        return false;
      }
      heldUnder = entries.stamp();
    }
    return true;
  }

  static boolean mayUse(List<BoundStatement.Use> uses, Entries entries, long roleId) {
    try {
      Rights rights = new Rights(entries, roleId);
      rights.requireAll(uses);
      return !rights.lacksAnyForIndexes(uses);
    } catch (SqlException _) {
      return false;
    }
  }

  KnownTable[] slotsFor(List<KnownTable> named) {
    int[] places = nameOfSlot;
    if (places == null) {
      return ownTables;
    }
    KnownTable[] slots = new KnownTable[places.length];
    Arrays.setAll(slots, slot -> named.get(places[slot]));
    return slots;
  }

  void noteTook(int micros) {
    usualMicros += (micros - usualMicros) / 8;
  }

  boolean isHeavy() {
    return usualMicros > LIGHT_MICROS;
  }
}
