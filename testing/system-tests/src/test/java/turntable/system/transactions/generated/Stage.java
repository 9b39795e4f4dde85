package turntable.system.transactions.generated;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import turntable.client.Endpoint;
import turntable.system.Replay;

/** The connections on which one script after another is played, each in a new schema. */
final class Stage implements AutoCloseable {
  private final Endpoint tested;
  private final Endpoint oracle;
  private final LockWaits waits;
  private final Stalls stalls;
  private final Crashes crashes;

  /**
   * The first sets up, flips and watches, and the second keeps the gate. The others are the
   * script's.
   */
  private List<Session> sessions;

  Stage(Endpoint tested, Endpoint oracle, LockWaits waits, Stalls stalls, Crashes crashes) {
    this.tested = tested;
    this.oracle = oracle;
    this.waits = waits;
    this.stalls = stalls;
    this.crashes = crashes;
    sessions = connect();
  }

  private List<Session> connect() {
    return Stream.generate(() -> new Session(new Link(tested), new Link(oracle)))
        .limit(Script.SESSIONS + 2)
        .toList();
  }

  private static Stream<Link> links(List<Session> sessions) {
    return sessions.stream().flatMap(session -> Stream.of(session.tested, session.oracle));
  }

  /** A failure stands even if the machine stalled meanwhile, but its transcript then says so. */
  Verdict play(Script script, Tally tally) {
    long start = System.nanoTime();
    Verdict verdict = playInNewSchema(script, tally);
    return verdict instanceof Verdict.Wrong(String kind, String transcript) && stalls.since(start)
        ? new Verdict.Wrong(kind, transcript + "\n# The machine stood still during this play.")
        : verdict;
  }

  private Verdict playInNewSchema(Script script, Tally tally) {
    String schema = "play_" + UUID.randomUUID().toString().substring(24);
    Replay replay = script.detour().map(detour -> new Replay(detour, schema)).orElse(null);
    for (Link link : links(sessions).toList()) {
      link.must("CLOSE ALL; DEALLOCATE ALL; SET search_path = " + schema);
      link.follow(replay);
    }
    for (Link link : links(sessions.subList(0, 1)).toList()) {
      link.must("CREATE SCHEMA " + schema);
      if (replay != null) {
        replay
            .definitions(Stream.concat(script.setUp(), script.statements().map(Statement::sent)))
            .forEach(link::must);
      }
      script.setUp().forEach(link::setUp);
      link.follow(null);
    }
    Verdict verdict =
        new Play(script, sessions, table -> waits.count(schema, table), crashes, tally).run();
    if (verdict instanceof Verdict.Agreed) {
      sessions.forEach(session -> session.transaction = new Transaction());
    } else {
      close();
      sessions = connect();
    }
    links(sessions.subList(0, 1)).forEach(link -> link.run("DROP SCHEMA " + schema + " CASCADE"));
    return verdict;
  }

  @Override
  public void close() {
    links(sessions).forEach(Link::close);
  }
}
