package turntable.proxy.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.ConnectionOptions;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Subscription;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement.SubscriptionChange;
import turntable.sql.syntax.Statement.SubscriptionChange.Action;
import turntable.sql.type.SqlType;

/** Keeps the records of subscriptions. The controller does all that needs the source. */
public record SubscriptionCommands(ControllerClient controller, RecordWriter records) {
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(8);

  /** Returns the command tag. */
  public String run(SubscriptionChange change, SessionInfo session) {
    session.rights().requireAdministrator("manage subscriptions");
    String name = change.name();
    if (change.action() == Action.CREATE) {
      create(change, session);
      return "CREATE SUBSCRIPTION";
    }
    if (change.action() == Action.DROP_IF_EXISTS && find(name, session).isEmpty()) {
      return "DROP SUBSCRIPTION";
    }
    Entry entry = require(name, session);
    Subscription old = Subscription.TYPE.read(entry);
    if (change.action() == Action.DROP || change.action() == Action.DROP_IF_EXISTS) {
      drop(entry, old);
      return "DROP SUBSCRIPTION";
    }
    Subscription altered =
        switch (change.action()) {
          case ENABLE, DISABLE -> old.switched(change.action() == Action.ENABLE);
          case CONNECTION -> old.with(connectionOf(change), old.slot(), old.start(), old.enabled());
          case GIVE_UP_SLOT -> old.with(old.connection(), null, old.start(), old.enabled());
          // Any change to the record starts its worker again, which then looks for new tables.
          default -> old;
        };
    requireSlotIfEnabled(altered);
    commit(Subscription.TYPE.replace(entry, altered));
    return "ALTER SUBSCRIPTION";
  }

  /** It is disabled meanwhile, or its worker would make the table of progress again. */
  private void drop(Entry entry, Subscription old) {
    commit(Subscription.TYPE.replace(entry, old.switched(false)));
    try {
      ask(
          Subscription.DISCARD,
          old,
          _ -> conclude(() -> new EntryChange.Drop(entry.id(), EntryChange.Drop.IF_PRESENT)));
    } catch (RuntimeException e) {
      if (old.enabled() && !isUnknown(e)) {
        reread(entry)
            .filter(now -> Subscription.TYPE.read(now).equals(old.switched(false)))
            .ifPresent(now -> conclude(() -> Subscription.TYPE.replace(now, old)));
      }
      throw e;
    }
  }

  private static boolean isUnknown(RuntimeException failure) {
    return failure instanceof SqlException e
        && e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
  }

  private void create(SubscriptionChange change, SessionInfo session) {
    if (find(change.name(), session).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "subscription \"" + change.name() + "\" already exists");
    }
    SubscriptionOptions options = new SubscriptionOptions(change.options());
    String slot = options.slot().orElse(change.name());
    boolean enabled = options.isOn("enabled");
    Subscription asked =
        new Subscription(
            records.newId(),
            change.name(),
            session.database(),
            session.currentUser().name(),
            connectionOf(change),
            change.publications(),
            slot,
            0,
            options.isOn("copy_data"),
            options.isOn("accept_collation"),
            enabled);
    boolean createsSlot = options.isOn("create_slot");
    ask(
        createsSlot ? Subscription.CREATE_SLOT : Subscription.USE_SLOT,
        asked,
        rows -> {
          long start = Long.parseLong(rows.getFirst().getFirst());
          Subscription made = asked.with(asked.connection(), slot, start, enabled);
          try {
            commit(Subscription.TYPE.create(made.name(), made.id(), made));
          } catch (RuntimeException e) {
            if (!isUnknown(e)) {
              undoCreate(made.with(made.connection(), createsSlot ? slot : null, start, false));
            }
            throw e;
          }
        });
  }

  /** As in PostgreSQL, the syntax is checked now, and the values when they are used. */
  private static String connectionOf(SubscriptionChange change) {
    var _ = ConnectionOptions.parse(change.connection());
    return change.connection();
  }

  private void undoCreate(Subscription subscription) {
    try {
      ask(Subscription.DISCARD, subscription, _ -> {});
    } catch (RuntimeException e) {
      throw SubscriptionErrand.unknown(
          "the subscription was not made, but its slot may have been: " + e.getMessage());
    }
  }

  private static void requireSlotIfEnabled(Subscription subscription) {
    if (subscription.enabled() && subscription.slot() == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "an enabled subscription must have a slot");
    }
  }

  public List<Procedure> procedures() {
    return List.of(
        new Procedure(
            "compare_subscription",
            List.of(SqlType.TEXT),
            List.of("table_name", "source_rows", "rows", "same"),
            List.of(SqlType.TEXT, SqlType.INT8, SqlType.INT8, SqlType.BOOL),
            this::compare),
        new Procedure(
            "cut_over",
            List.of(SqlType.TEXT, SqlType.BOOL),
            List.of("sequences", "pause_ms"),
            List.of(SqlType.INT8, SqlType.INT8),
            (arguments, session) ->
                cutOver(
                    arguments.get(1) instanceof Boolean freezes && freezes
                        ? Subscription.FREEZE_AND_CUT_OVER
                        : Subscription.CUT_OVER,
                    arguments,
                    session)),
        new Procedure(
            "cut_over_uncompared",
            List.of(SqlType.TEXT),
            List.of("sequences", "pause_ms"),
            List.of(SqlType.INT8, SqlType.INT8),
            (arguments, session) -> cutOver(Subscription.CUT_OVER_UNCOMPARED, arguments, session)));
  }

  private List<@Nullable Object[]> compare(List<@Nullable Object> arguments, SessionInfo session) {
    return ask(
            Subscription.COMPARE, enabled(require(Procedures.text(arguments, 0), session)), _ -> {})
        .stream()
        .<@Nullable Object[]>map(row ->
            new Object[] {
              row.get(0),
              Long.valueOf(row.get(1)),
              Long.valueOf(row.get(2)),
              Boolean.valueOf(row.get(3))
            })
        .toList();
  }

  private List<@Nullable Object[]> cutOver(
      Method<Subscription, Subscription.Answer> errand,
      List<@Nullable Object> arguments,
      SessionInfo session) {
    Entry entry = require(Procedures.text(arguments, 0), session);
    Subscription subscription = enabled(entry);
    List<List<String>> rows = ask(errand, subscription, _ -> conclude(() -> disabling(entry)));
    return rows.stream()
        .<@Nullable Object[]>map(row -> row.stream().map(Long::valueOf).toArray())
        .toList();
  }

  /** Another command may have put the record again meanwhile, even one that was refused. */
  private EntryChange disabling(Entry entry) {
    Entry now = reread(entry).orElse(entry);
    return Subscription.TYPE.replace(now, Subscription.TYPE.read(now).switched(false));
  }

  private Optional<Entry> reread(Entry entry) {
    return Transport.await(controller.catalog().entry(entry.name(), Deadline.after(CATALOG_WAIT)))
        .filter(now -> now.id() == entry.id());
  }

  /** A second cutover would put back the sequences that clients have used here since the first. */
  private static Subscription enabled(Entry entry) {
    Subscription subscription = Subscription.TYPE.read(entry);
    if (!subscription.enabled()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "subscription \"" + subscription.name() + "\" is disabled, or has been cut over");
    }
    return subscription;
  }

  private static Optional<Entry> find(String name, SessionInfo session) {
    return Optional.ofNullable(session.entries().byName(Subscription.TYPE.name(name)))
        .map(Item::entry);
  }

  private static Entry require(String name, SessionInfo session) {
    return find(name, session)
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_OBJECT, "subscription \"" + name + "\" does not exist"));
  }

  private List<List<String>> ask(
      Method<Subscription, Subscription.Answer> errand,
      Subscription subscription,
      Consumer<List<List<String>>> finish) {
    return new SubscriptionErrand(controller, errand, subscription).await(finish);
  }

  /** For a command that has had an effect already, and so cannot simply fail. */
  private void conclude(Supplier<EntryChange> change) {
    try {
      commit(change.get());
    } catch (RuntimeException e) {
      throw SubscriptionErrand.unknown(
          "the command is not finished, so run it again: " + e.getMessage());
    }
  }

  private void commit(EntryChange change) {
    if (!records.commit(change)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "the subscription was changed at the same time");
    }
  }
}
