package turntable.bench.faults.work;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.History;

/** Listens to the {@link Turns} for some seconds, and then until it hears one of its own. */
final class Listening {
  private static final int POLL_MILLIS = 50;
  private static final long LONGEST_SPELL_MICROS = 8_000_000;

  /** Longer than any fault. */
  private static final long PATIENCE_MICROS = 120_000_000;

  private final Turns turns;
  private final Session session;
  private final History history;
  private final List<Event> events = new ArrayList<>();
  private final List<Long> heard = new ArrayList<>();
  private final List<Long> unseen = new ArrayList<>();

  Listening(Turns turns, History history) {
    this.turns = turns;
    this.session = turns.session();
    this.history = history;
  }

  /** Ends the session. */
  List<Event> run(String channel) {
    try (session) {
      Call listen = session.attempt("listen", () -> session.execute("LISTEN " + channel));
      events.add(new Event.Read(listen, List.of()));
      if (listen.outcome() == Call.Outcome.DONE) {
        pollFor(turns.random().nextLong(LONGEST_SPELL_MICROS), () -> false);
        events.add(new Event.Heard(listen, waitsInVainForItsOwn(), heard, unseen));
      }
      return events;
    }
  }

  /** When it gave up, or 0. */
  private long waitsInVainForItsOwn() {
    if (!session.isOpen()) {
      return 0;
    }
    Event.Turn own = turns.announce(turns.keys().nextId(), true);
    events.add(own);
    if (own.call().outcome() != Call.Outcome.DONE) {
      return 0;
    }
    pollFor(PATIENCE_MICROS, () -> heard.contains(own.id()));
    return session.isOpen() && !heard.contains(own.id()) ? history.nowMicros() : 0;
  }

  private void pollFor(long micros, BooleanSupplier done) {
    long end = history.nowMicros() + micros;
    while (session.isOpen() && history.nowMicros() < end && !done.getAsBoolean()) {
      events.add(new Event.Read(session.attempt("listen: poll", this::poll), List.of()));
    }
  }

  private void poll() throws SQLException {
    List<Long> ids = session.notifications(POLL_MILLIS).stream().map(Long::valueOf).toList();
    heard.addAll(ids);
    if (!ids.isEmpty()
        && session.query("SELECT FROM turns WHERE id = ?", _ -> true, ids.getLast()).isEmpty()) {
      unseen.add(ids.getLast());
    }
  }
}
