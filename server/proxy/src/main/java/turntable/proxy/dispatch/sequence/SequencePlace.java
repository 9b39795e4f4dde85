package turntable.proxy.dispatch.sequence;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.SequenceProtocol.Transactions;
import turntable.engineapi.SequenceProtocol.Waiter;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Since when a statement has waited for a sequence. Waiters poll, so each lets those of the other
 * kind go first that have waited longer.
 *
 * @param until null while the statement is at the sequence
 */
record SequencePlace(long sequenceId, boolean alters, long since, @Nullable Deadline until) {
  /** A schema change often runs again once its wait is over. */
  private static final Duration KEPT_FOR_RERUN = Duration.ofMillis(500);

  SequencePlace(long sequenceId, boolean alters, long since) {
    this(sequenceId, alters, since, null);
  }

  SequencePlace keptForRerun() {
    return new SequencePlace(sequenceId, alters, since, Deadline.after(KEPT_FOR_RERUN));
  }

  boolean isFor(long id) {
    return id == sequenceId && (until == null || !until.passed());
  }

  Waiter asWaiter(Transactions transaction) {
    return new Waiter(transaction, alters, System.nanoTime() - since);
  }

  /** Its own wait is measured after theirs, so no two can each find the other earlier. */
  List<Transactions> earlier(Transport transport, Stream<Address> proxies) {
    List<CompletableFuture<List<Waiter>>> answers =
        proxies
            .map(proxy ->
                transport
                    .call(
                        proxy,
                        SequenceProtocol.WAITERS,
                        sequenceId,
                        Deadline.after(TimeLimits.RELEASE))
                    .thenApply(waiters -> waiters.list().stream().filter(this::comesAfter).toList())
                    .exceptionally(_ -> List.of()))
            .toList();
    return answers.stream()
        .flatMap(answer -> answer.join().stream())
        .map(Waiter::transaction)
        .toList();
  }

  private boolean comesAfter(Waiter other) {
    return other.alters() != alters && other.waitedNanos() > System.nanoTime() - since;
  }
}
