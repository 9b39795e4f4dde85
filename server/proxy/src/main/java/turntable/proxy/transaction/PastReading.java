package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;
import static turntable.controlapi.Plural.count;

import java.lang.ref.SoftReference;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Earlier;
import turntable.controlapi.Retention;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.net.Deadline;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.StoredObject;

/**
 * Lets a session's transactions read the rows and definitions of an earlier position. Roles and
 * rights stay today's.
 */
public final class PastReading {

  /**
   * @param entries have the roles of the committed entries whose stamp is {@code today}
   * @param former those of them that had been replaced when they were fetched
   */
  private record Moment(
      @Nullable Instant time, long position, Entries entries, List<Item> former, Object today) {}

  /** Between transactions its definitions are not counted, so the collector may take them. */
  private record Named(Instant time, long position, SoftReference<Moment> moment) {
    Named(Moment moment) {
      this(requireNonNull(moment.time()), moment.position(), new SoftReference<>(moment));
    }
  }

  /** They can be worked out again, so the collector may take them. */
  private record Shown(Object basis, long roleId, SoftReference<Entries> entries) {}

  /** The position that a time stands for, which goes along to another proxy. */
  public record Carried(String time, long position) {}

  private final ClusterAccess cluster;
  private final TransactionState transaction;
  private final Settings settings;
  private final Supplier<@Nullable String> temporarySchema;

  /** Kept between transactions, so that one setting always means the same position. */
  private @Nullable Named named;

  /** What the setting meant at the last proxy, until it is first used here. */
  private @Nullable Carried carried;

  /** What the present transaction reads at; null for the present. */
  private @Nullable Moment entered;

  private @Nullable Shown shown;

  /** The catalog's clock less this process's steady one, when a time was last looked up. */
  private long clockOffsetMillis;

  PastReading(
      ClusterAccess cluster,
      TransactionState transaction,
      Settings settings,
      Supplier<@Nullable String> temporarySchema) {
    this.temporarySchema = temporarySchema;
    this.cluster = cluster;
    this.transaction = transaction;
    this.settings = settings;
  }

  public boolean isEntered() {
    return entered != null;
  }

  /** Whether it reads at another transaction's snapshot. */
  boolean isImported() {
    return entered != null && entered.time() == null;
  }

  /** Null unless a time has been given a position. */
  public @Nullable Carried carry() {
    return named == null ? carried : new Carried(named.time().toString(), named.position());
  }

  public void resume(@Nullable Carried from) {
    carried = from;
  }

  /** Whether it is entered, or will be at the next query. */
  public boolean isWanted() {
    return entered != null || settings.values().asOf() != null;
  }

  /** Called before each query. The first of a transaction fixes its moment. */
  public void followSetting() {
    Instant wanted = settings.values().asOf();
    if (!Objects.equals(wanted, entered == null ? null : entered.time())) {
      requireNoQueryYet();
      enter(momentOf(requireNonNull(wanted)));
    }
  }

  /** Has the rest of this transaction read at a position that another has open. */
  public void readAt(long position) {
    requireNoQueryYet();
    enter(momentAt(null, position));
  }

  /** Throws unless that time can be read. */
  public void prepare(Instant time) {
    RetryBudget.waitFor(cluster.mirror()::confirmed);
    var _ = momentOf(time);
  }

  private void requireNoQueryYet() {
    if (entered != null || transaction.modes().hasQueried()) {
      throw new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION, "a transaction can read as of only one moment")
          .with('H', "Choose the moment before the transaction's first query.");
    }
  }

  private void enter(Moment moment) {
    cluster.mirror().former().hold(moment.former());
    entered = moment;
    transaction.work().readAt(moment.position());
  }

  /** It goes by the catalog's clock, which gives commits their times. This proxy's may be wrong. */
  private Moment momentOf(Instant time) {
    if (named != null && time.equals(named.time())) {
      requireRetained(time);
      Moment kept = named.moment().get();
      return kept != null ? kept : name(time, named.position());
    }
    Earlier found = RetryBudget.waitFor(deadline -> cluster.mirror().find(time, deadline));
    boolean told = found.nowMillis() != 0;
    long now = told ? found.nowMillis() : System.currentTimeMillis();
    clockOffsetMillis = now - steadyMillis();
    if (told ? found.future() : time.toEpochMilli() > now + Earlier.SKEW_MILLIS) {
      throw unreadable(SqlState.INVALID_PARAMETER_VALUE, time, "is in the future");
    }
    requireRetained(time);
    long position = found.position();
    if (carried != null && carried.time().equals(time.toString())) {
      position = carried.position();
    } else if (found.repeated()) {
      throw unreadable(
              SqlState.INVALID_PARAMETER_VALUE,
              time,
              "came twice, since the catalog's clocks were set back")
          .with('H', "Use the time of a commit from turntable.commits.");
    }
    return name(time, position);
  }

  private Moment name(Instant time, long position) {
    Moment moment = momentAt(time, position);
    named = new Named(moment);
    carried = null;
    return moment;
  }

  private void requireRetained(Instant time) {
    Item stored = cluster.mirror().current().byName(Retention.NAME);
    Retention retention = Retention.in(Optional.ofNullable(stored).map(Item::entry));
    Instant now = Instant.ofEpochMilli(steadyMillis() + clockOffsetMillis);
    if (time.isBefore(now.minus(retention.duration()))) {
      throw unreadable(
          SqlState.SNAPSHOT_TOO_OLD,
          time,
          "is past the retention of " + count(retention.minutes(), "minute"));
    }
  }

  private static long steadyMillis() {
    return System.nanoTime() / 1_000_000;
  }

  private static SqlException unreadable(SqlState state, Instant time, String why) {
    return new SqlException(state, "cannot read as of " + time + ", which " + why);
  }

  private Moment momentAt(@Nullable Instant time, long position) {
    Entries entries =
        fetch(deadline -> cluster.mirror().asAt(position, deadline))
            .or(() ->
                fetch(deadline -> cluster.mirror().lastingAt(position, deadline))
                    .map(this::requireNoTemporary))
            .orElseThrow(() ->
                new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "the cluster's history does not reach back to that moment")
                    .with(
                        'H',
                        "It starts when the cluster is made or restored, or its upgrade is finalized."));
    return new Moment(
        time, position, entries, entries.apartFrom(cluster.mirror().current()), entries.stamp());
  }

  private Optional<Entries> fetch(Function<Deadline, Optional<Entries>> request) {
    return RetryBudget.waitFor(
        deadline -> cluster.mirror().former().fetch(deadline, () -> request.apply(deadline)));
  }

  /** Without its temporary tables, a session's names could mean lasting ones. */
  private Entries requireNoTemporary(Entries then) {
    String own = temporarySchema.get();
    Item schema = own == null ? null : then.schema(own);
    if (schema != null
        && cluster.mirror().current().dependents(schema.id()).findAny().isPresent()) {
      throw new SqlException(
              SqlState.SNAPSHOT_TOO_OLD,
              "the history of this session's temporary objects does not reach back to that moment")
          .with('H', "Drop them, or use a new session.");
    }
    return then;
  }

  /** For work that is begun again, as after an error. */
  void applyTo(Transaction work) {
    if (entered != null) {
      work.readAt(entered.position());
    }
  }

  Entries entries() {
    Moment moment = requireNonNull(entered);
    Entries today = cluster.mirror().current();
    if (!today.stamp().equals(moment.today())) {
      boolean isNamed = named != null && named.moment().refersTo(moment);
      entered =
          moment =
              new Moment(
                  moment.time(),
                  moment.position(),
                  moment.entries().withClusterOf(today),
                  moment.former(),
                  today.stamp());
      named = isNamed ? new Named(moment) : named;
    }
    return moment.entries();
  }

  public void requireRights(long roleId, List<BoundStatement.Use> uses) {
    Entries today = cluster.mirror().current();
    Rights rights = new Rights(today, roleId);
    rights.requireAll(uses);
    for (BoundStatement.Use use : uses) {
      Item then = entries().byId(use.relationId());
      Item now = today.byId(use.relationId());
      if (then != null && now == null) {
        rights.requireAdministrator("read what has since been dropped");
      } else if (then != null
          && now != null
          && !isImported()
          && DroppedNames.showInValues(then, now)) {
        rights.requireOwner(now);
      }
    }
  }

  /** Whether what has since been dropped is closed to a role. */
  public boolean hidesFrom(long roleId) {
    return isEntered()
        && !isImported()
        && !new Rights(cluster.mirror().current(), roleId).administrator();
  }

  /** Whether a definition's text is closed to a role, since it may have been removed on purpose. */
  public boolean withholds(long roleId, Item then) {
    if (entered == null || entered.time() == null) {
      return false;
    }
    Entries today = cluster.mirror().current();
    Rights rights = new Rights(today, roleId);
    Item now = today.byId(then.id());
    if (now == null) {
      return !rights.administrator();
    }
    return now.object() instanceof StoredObject.Rel rel
        && !rights.actsAs(now.access().owner())
        && !rel.with(then.access()).equals(then.object());
  }

  /** Its owner may have replaced it since, because it gave too much away. */
  public void requireDefiner(long roleId, Item routine) {
    Entries today = cluster.mirror().current();
    Item now = today.byId(routine.id());
    if (requireNonNull(entered).time() != null
        || now == null
        || !now.object().equals(routine.object())) {
      new Rights(today, roleId).requireAdministrator("call a SECURITY DEFINER routine in the past");
    }
  }

  /** The entries as the catalogs show them to a role. They name only roles that exist today. */
  public Entries shownTo(long roleId) {
    Entries then = entries();
    Entries result =
        shown != null && shown.basis().equals(then.stamp()) && shown.roleId() == roleId
            ? shown.entries().get()
            : null;
    if (result == null) {
      Entries open =
          hidesFrom(roleId)
              ? DroppedNames.removedFrom(then, new Rights(cluster.mirror().current(), roleId))
              : then;
      result = DroppedRoles.removedFrom(open);
      shown = new Shown(then.stamp(), roleId, new SoftReference<>(result));
    }
    return result.in(transaction.entries().database());
  }

  /** All of them, as under an imported snapshot. */
  Entries shown() {
    return shownTo(Rights.oldestAdministrator(cluster.mirror().current()));
  }

  /**
   * A time of one's own choice shows rows that were deleted on purpose, so it takes a table's
   * owner.
   */
  public void requireRows(long roleId, CachedPlan plan) {
    Entries today = cluster.mirror().current();
    Rights rights = new Rights(today, roleId);
    for (long id : plan.statement().tableIds()) {
      Item table = today.byId(id);
      if (table == null) {
        rights.requireAdministrator("read what has since been dropped");
      } else if (requireNonNull(entered).time() != null) {
        rights.requireOwner(table);
      }
    }
  }

  public void requireAbsent(String action) {
    if (isImported()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot " + action + " under an imported snapshot");
    }
    if (isWanted()) {
      throw new SqlException(
              SqlState.READ_ONLY_SQL_TRANSACTION, "cannot " + action + " while reading the past")
          .with('H', "RESET turntable.as_of, and start a new transaction.");
    }
  }

  void endTransaction() {
    if (entered != null) {
      cluster.mirror().former().release(entered.former());
    }
    entered = null;
    if (settings.values().asOf() == null) {
      named = null;
      carried = null;
      shown = null;
    }
  }
}
