package turntable.catalog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import turntable.catalog.api.Absences;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.protocol.Standing;
import turntable.catalog.protocol.Standing.Trust;
import turntable.catalog.state.CatalogState;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;

/**
 * What operators ask of the catalog. A refusal fails the future with an IllegalStateException that
 * says why.
 */
public final class Administration {
  private static final Duration LEAST_MEMBER_WAIT = Duration.ofSeconds(1);
  private static final Duration MOST_MEMBER_WAIT = Duration.ofSeconds(5);
  private static final Duration SLOW_FAILURE = Duration.ofMillis(500);

  private final LeaderLink link;

  public Administration(LeaderLink link) {
    this.link = link;
  }

  /** Asks each member, so it works without a leader. */
  public CompletableFuture<CatalogStatus> status(Deadline deadline) {
    List<Address> known = link.knownAddresses();
    return describe(known, deadline)
        .thenCompose(first -> {
          List<Address> more =
              newest(first).stream()
                  .flatMap(each -> each.standing().members().stream())
                  .filter(member -> !known.contains(member))
                  .toList();
          // If all were silent, the likeliest cause is that this process was still starting.
          return describe(first.isEmpty() ? known : more, deadline)
              .thenApply(second ->
                  summarize(Stream.concat(first.stream(), second.stream()).toList(), known));
        });
  }

  private CompletableFuture<List<Reply.Description>> describe(
      List<Address> members, Deadline deadline) {
    return askEach(members, new Request.Describe(), deadline)
        .thenApply(replies -> replies.stream().map(Reply.Description.class::cast).toList());
  }

  private CompletableFuture<List<Reply>> askEach(
      List<Address> members, Request request, Deadline deadline) {
    List<CompletableFuture<Optional<Reply>>> replies =
        members.stream()
            .map(member -> ask(member, request, link.atMost(deadline, memberWait(deadline))))
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> replies.stream().flatMap(reply -> reply.join().stream()).toList());
  }

  /**
   * A closed port fails at once. A slow failure may be a dial that this process had no time for.
   */
  private CompletableFuture<Optional<Reply>> ask(Address member, Request request, Deadline end) {
    Deadline slow = link.scheduler().after(SLOW_FAILURE);
    return link.transport()
        .call(member, Protocol.ASK, request, end)
        .thenApply(Optional::of)
        .exceptionallyCompose(_ ->
            link.scheduler().passed(slow) && !link.scheduler().passed(end)
                ? ask(member, request, end)
                : completedFuture(Optional.empty()));
  }

  /**
   * A member that takes longer counts as down. A command that has just started needs seconds to
   * connect on a busy machine, so it waits as long as leaves time for the steps that follow.
   */
  private Duration memberWait(Deadline deadline) {
    return Duration.ofNanos(
        Math.clamp(
            link.remainingNanos(deadline) / 3,
            LEAST_MEMBER_WAIT.toNanos(),
            MOST_MEMBER_WAIT.toNanos()));
  }

  private static Optional<Reply.Description> newest(List<Reply.Description> all) {
    return all.stream()
        .max(
            Comparator.comparingInt((Reply.Description each) -> each.standing().term())
                .thenComparing(each -> each.standing().leads())
                .thenComparingLong(each -> each.standing().lastIndex()));
  }

  private static CatalogStatus summarize(List<Reply.Description> all, List<Address> known) {
    Reply.Description best = newest(all).orElse(null);
    Absences absences =
        best == null
            ? Absences.NONE
            : new Absences(best.standing().out(), best.standing().excused());
    List<CatalogStatus.Seat> seats =
        (best == null ? known : best.standing().members())
            .stream()
                .map(member ->
                    all.stream()
                        .map(Reply.Description::standing)
                        .filter(each -> each.address().equals(member))
                        .findFirst()
                        .map(each ->
                            new CatalogStatus.Seat(
                                member, healthOf(each, absences), each.lastIndex()))
                        .orElse(new CatalogStatus.Seat(member, CatalogStatus.Health.DOWN, 0)))
                .toList();
    if (best == null) {
      return new CatalogStatus(null, 0, 0, 0, 0, 0, Map.of(), seats, absences);
    }
    CatalogState.Totals totals = best.totals();
    return new CatalogStatus(
        best.standing().leads() ? best.standing().address() : null,
        best.standing().term(),
        totals.position(),
        totals.horizon(),
        totals.tables(),
        totals.tailBytes(),
        totals.rejections(),
        seats,
        absences);
  }

  private static CatalogStatus.Health healthOf(Standing member, Absences absences) {
    if (member.objection() != null) {
      return CatalogStatus.Health.LOST_DISK;
    }
    if (member.trust() != Trust.TRUSTED) {
      return member.whole() ? CatalogStatus.Health.SUSPECT : CatalogStatus.Health.LOST_DISK;
    }
    if (member.isStuck()) {
      return CatalogStatus.Health.STUCK;
    }
    return absences.isOut(member.address())
        ? CatalogStatus.Health.SUSPECT
        : CatalogStatus.Health.UP;
  }

  /**
   * The new member must be running, on an empty directory, with the present members in its
   * settings.
   */
  public CompletableFuture<Method.Nothing> addMember(Address member, Deadline deadline) {
    return answers(member, deadline)
        .thenCompose(found ->
            !found
                ? refuse(
                    "no catalog node answers as "
                        + member
                        + "; start it first, on an empty directory")
                : change(member, true, deadline));
  }

  public CompletableFuture<Boolean> answers(Address member, Deadline deadline) {
    return describe(List.of(member), deadline)
        .thenApply(
            found -> found.stream().anyMatch(each -> each.standing().address().equals(member)));
  }

  public CompletableFuture<Method.Nothing> removeMember(Address member, Deadline deadline) {
    return change(member, false, deadline);
  }

  private CompletableFuture<Method.Nothing> change(Address member, boolean add, Deadline deadline) {
    return link.ask(new Request.ChangeMembers(member, add), deadline)
        .thenCompose(reply -> {
          String refusal = ((Reply.Done) reply).refusal();
          return refusal == null ? completedFuture(Method.NOTHING) : refuse(refusal);
        });
  }

  /**
   * Goes on from the newest log among the members that are up, and completes once there is a
   * leader. Commits that only {@code absent} members or lost disks held are gone for good, even if
   * they were acknowledged.
   */
  public CompletableFuture<Method.Nothing> recoverWithout(List<Address> absent, Deadline deadline) {
    return status(deadline)
        .thenCompose(status -> {
          List<Address> down = status.with(CatalogStatus.Health.DOWN);
          List<Address> present =
              status.members().stream()
                  .map(CatalogStatus.Seat::address)
                  .filter(member -> !down.contains(member))
                  .toList();
          if (!Set.copyOf(down).equals(Set.copyOf(absent))) {
            return refuse("name exactly the members that are down, which are " + down);
          }
          if (present.size() < Protocol.majorityOf(status.members().size())) {
            return refuse(
                "a majority must be up; start some of "
                    + down
                    + " again, on empty directories if need be");
          }
          return askEach(present, new Request.AcceptLoss(absent), deadline)
              .thenCompose(_ -> link.ask(new Request.OldestOpen(), deadline))
              .thenApply(_ -> Method.NOTHING);
        });
  }

  private static CompletableFuture<Method.Nothing> refuse(String why) {
    return CompletableFuture.failedFuture(new IllegalStateException(why));
  }
}
