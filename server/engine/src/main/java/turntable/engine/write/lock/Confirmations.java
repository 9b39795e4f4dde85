package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Job;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.EngineProtocol.Mishaps;
import turntable.engineapi.EngineProtocol.StillOpen;
import turntable.engineapi.WaitReports.Confirmation;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Asks the proxies about the waits that seem to be in a cycle. After a failure, this node may have
 * a request or a lock that its transaction has given up, and has since asked of another writer.
 */
final class Confirmations {
  private final Transport transport;
  private final Consumer<EngineProtocol.Release> release;
  private final Set<Long> underWay = ConcurrentHashMap.newKeySet();
  private final Queue<Confirmation> ready = new ConcurrentLinkedQueue<>();

  Confirmations(Transport transport, Consumer<EngineProtocol.Release> release) {
    this.transport = transport;
    this.release = release;
  }

  /** It does not block, as a proxy may be silent. */
  void seek(long waitId, long receipt, Job job, Waiting.Cause cause) {
    if (underWay.add(waitId)) {
      Thread.startVirtualThread(() -> {
        try {
          confirm(waitId, receipt, job, cause);
        } finally {
          underWay.remove(waitId);
        }
      });
    }
  }

  /** Those that have come since the last call. */
  List<Confirmation> take() {
    List<Confirmation> taken = new ArrayList<>(0);
    for (Confirmation next; (next = ready.poll()) != null; ) {
      taken.add(next);
    }
    return taken;
  }

  private void confirm(long waitId, long receipt, Job job, Waiting.Cause cause) {
    List<Holder> holders = cause.blockers().holders();
    Map<Address, List<Long>> owners = new HashMap<>();
    owners.put(job.caller(), new ArrayList<>(List.of(job.owner())));
    holders.forEach(holder ->
        owners.computeIfAbsent(holder.caller, _ -> new ArrayList<>()).add(holder.transaction));
    Map<Long, CompletableFuture<@Nullable StillOpen>> answers = new HashMap<>();
    owners.forEach((proxy, ids) -> {
      CompletableFuture<@Nullable StillOpen> answer = ask(proxy, ids);
      ids.forEach(id -> answers.put(id, answer));
    });
    Mishaps own = mishapsOf(job.owner(), requireNonNull(answers.get(job.owner())).join());
    if (own == null) {
      return;
    }
    if (own.givenUp().contains(job.id())) {
      // The proxy's cancel has not arrived.
      job.cancel();
      return;
    }
    boolean outOfOrder = job.reclaims() || cause.followsLoss(own.strays().contains(job.id()));
    LongStream.Builder kept = LongStream.builder();
    LongStream.Builder byFailure = LongStream.builder();
    for (Holder holder : holders) {
      long owner = holder.transaction;
      Mishaps mishaps = mishapsOf(owner, requireNonNull(answers.get(owner)).join());
      if (mishaps != null && !freeReleased(cause.stepsOf(holder), mishaps)) {
        List<Integer> steps = cause.stepsOf(holder);
        boolean unknownToOwner = !steps.isEmpty() && mishaps.unanswered().containsAll(steps);
        (outOfOrder || unknownToOwner ? byFailure : kept).add(Holder.partyOf(owner));
      }
    }
    ready.add(
        new Confirmation(waitId, receipt, kept.build().toArray(), byFailure.build().toArray()));
  }

  private CompletableFuture<@Nullable StillOpen> ask(Address proxy, List<Long> owners) {
    return transport
        .call(
            proxy,
            EngineProtocol.STILL_OPEN,
            owners.stream().mapToLong(Long::longValue).toArray(),
            Deadline.after(TimeLimits.SILENCE))
        .handle((answer, _) -> answer);
  }

  /** Frees those of the steps whose release has not arrived, and says whether there were any. */
  private boolean freeReleased(List<Integer> steps, Mishaps mishaps) {
    List<EngineProtocol.Release> missed =
        mishaps.releases().stream()
            .filter(word ->
                steps.stream().anyMatch(step -> step >= word.first() && step <= word.last()))
            .toList();
    missed.forEach(release);
    return !missed.isEmpty();
  }

  /** Null if the owner is over, or its proxy is silent. The sweeper then frees what it has. */
  private static @Nullable Mishaps mishapsOf(long owner, @Nullable StillOpen answer) {
    return answer != null && Arrays.stream(answer.open()).anyMatch(each -> each == owner)
        ? answer.mishaps().getOrDefault(owner, Mishaps.NONE)
        : null;
  }
}
