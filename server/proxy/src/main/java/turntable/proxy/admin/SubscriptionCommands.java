package turntable.proxy.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Subscription;
import turntable.metadata.Item;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement.SubscriptionChange;
import turntable.sql.syntax.Statement.SubscriptionChange.Action;
import turntable.sql.type.SqlType;

/** Keeps the records of subscriptions. The controller does all that needs the source. */
public record SubscriptionCommands(ControllerClient controller, RecordWriter records) {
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
      commit(Subscription.TYPE.replace(entry, old.switched(false)));
      ask(Subscription.DISCARD, old);
      commit(new EntryChange.Drop(entry.id(), EntryChange.Drop.IF_PRESENT));
      return "DROP SUBSCRIPTION";
    }
    Subscription altered =
        switch (change.action()) {
          case ENABLE, DISABLE -> old.switched(change.action() == Action.ENABLE);
          case CONNECTION -> old.with(change.connection(), old.slot(), old.start(), old.enabled());
          case GIVE_UP_SLOT -> old.with(old.connection(), null, old.start(), old.enabled());
          // Any change to the record starts its worker again, which then looks for new tables.
          default -> old;
        };
    requireSlotIfEnabled(altered);
    commit(Subscription.TYPE.replace(entry, altered));
    return "ALTER SUBSCRIPTION";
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
            change.connection(),
            change.publications(),
            slot,
            0,
            options.isOn("copy_data"),
            options.isOn("accept_collation"),
            enabled);
    String start =
        ask(options.isOn("create_slot") ? Subscription.CREATE_SLOT : Subscription.USE_SLOT, asked)
            .getFirst()
            .getFirst();
    commit(
        Subscription.TYPE.create(
            change.name(),
            asked.id(),
            asked.with(asked.connection(), slot, Long.parseLong(start), enabled)));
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
            this::cutOver));
  }

  private List<@Nullable Object[]> compare(List<@Nullable Object> arguments, SessionInfo session) {
    return ask(Subscription.COMPARE, enabled(require(Procedures.text(arguments, 0), session)))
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

  private List<@Nullable Object[]> cutOver(List<@Nullable Object> arguments, SessionInfo session) {
    Entry entry = require(Procedures.text(arguments, 0), session);
    Subscription subscription = enabled(entry);
    boolean freezes = arguments.get(1) instanceof Boolean asked && asked;
    List<List<String>> rows =
        ask(freezes ? Subscription.FREEZE_AND_CUT_OVER : Subscription.CUT_OVER, subscription);
    commit(Subscription.TYPE.replace(entry, subscription.switched(false)));
    return rows.stream()
        .<@Nullable Object[]>map(row -> row.stream().map(Long::valueOf).toArray())
        .toList();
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
      Method<Subscription, Subscription.Answer> errand, Subscription subscription) {
    Subscription.Answer answer;
    try {
      answer = controller.askAtAnyPace(errand, subscription);
    } catch (RpcException e) {
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the controller failed, and may have done part of this: " + e.getMessage());
    }
    if (answer.state() == null) {
      return answer.rows();
    }
    // Drivers take a code of class 08 or 57P for the end of their own connection.
    throw new SqlException(
        Stream.of(SqlState.values())
            .filter(
                state -> state.code().equals(answer.state()) && !state.code().matches("(08|57P).*"))
            .findFirst()
            .orElse(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE),
        answer.message());
  }

  private void commit(EntryChange change) {
    if (!records.commit(change)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "the subscription was changed at the same time");
    }
  }
}
