package turntable.proxy.session;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Overdue;

/** Puts questions to the other proxies, and tells one that has ended from one that is silent. */
public final class OtherProxies {
  /** A frozen proxy delays the others' answers by no more than this. */
  static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** For one that has left the fleet, which a lost machine costs every question. */
  private static final Duration MISSING_WAIT = Duration.ofMillis(800);

  /** {@code silent} names the proxies that gave no reply, and may have sessions. */
  record Answers<R>(List<R> replies, List<String> silent) {}

  private record Answer<R>(String proxy, @Nullable R reply, boolean silent) {}

  private final Transport transport;
  private final Catalog catalog;
  private final Address self;
  private final ProxyRoll roll;

  /** {@code described} is as in {@link ProxyRoll}. */
  public OtherProxies(
      Transport transport,
      Catalog catalog,
      Address self,
      Supplier<Map<Address, String>> described) {
    this.transport = transport;
    this.catalog = catalog;
    this.self = self;
    roll = new ProxyRoll(described);
  }

  /** To be called several times a second. */
  public void noteFleet() {
    roll.note(catalog.fleet());
  }

  /** The replies of those in the fleet, for a question that can do without the others. */
  <Q, R> List<R> askFleet(Method<Q, R> method, Q request) {
    return ask(catalog.fleet(), Map.of(), method, request, _ -> false).replies();
  }

  /** A reply is empty for each proxy that is silent. */
  public <Q, R> List<Optional<R>> askAll(Method<Q, R> method, Q request) {
    Answers<R> answers = askAll(method, request, _ -> false);
    return Stream.concat(
            answers.replies().stream().map(Optional::of),
            answers.silent().stream().map(_ -> Optional.<R>empty()))
        .toList();
  }

  /** After a reply that is {@code enough}, it waits for no other. */
  <Q, R> Answers<R> askAll(Method<Q, R> method, Q request, Predicate<R> enough) {
    Fleet fleet = catalog.fleet();
    return ask(fleet, roll.missingFrom(fleet), method, request, enough);
  }

  private <Q, R> Answers<R> ask(
      Fleet fleet,
      Map<Address, String> missing,
      Method<Q, R> method,
      Q request,
      Predicate<R> enough) {
    return RetryBudget.waitFor(deadline -> {
      List<CompletableFuture<Answer<R>>> calls = new ArrayList<>();
      for (Member proxy : fleet.withRole(Member.Role.PROXY)) {
        calls.add(call(proxy.name(), proxy.address(), method, request, deadline.atMost(MAX_WAIT)));
      }
      missing.forEach((address, name) ->
          calls.add(call(name, address, method, request, deadline.atMost(MISSING_WAIT))));
      return await(calls, enough);
    });
  }

  private <Q, R> CompletableFuture<Answer<R>> call(
      String name, Address proxy, Method<Q, R> method, Q request, Deadline deadline) {
    return proxy.equals(self)
        ? CompletableFuture.completedFuture(new Answer<>(name, null, false))
        : transport
            .call(proxy, method, request, deadline)
            .handle((reply, failure) ->
                new Answer<>(name, reply, failure != null && !hasEnded(failure)));
  }

  private static boolean hasEnded(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof RpcException call
        && call.isUnserved();
  }

  private static <R> Answers<R> await(
      List<CompletableFuture<Answer<R>>> calls, Predicate<R> enough) {
    CompletableFuture<Answers<R>> answers = new CompletableFuture<>();
    for (CompletableFuture<Answer<R>> call : calls) {
      var _ =
          call.thenAccept(answer -> {
            R reply = answer.reply();
            if (reply != null && enough.test(reply)) {
              answers.complete(new Answers<>(List.of(reply), List.of()));
            }
          });
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
            .thenRun(() ->
                answers.complete(together(calls.stream().map(CompletableFuture::join).toList())));
    return Overdue.await(answers);
  }

  private static <R> Answers<R> together(List<Answer<R>> all) {
    return new Answers<>(
        all.stream().flatMap(answer -> Stream.ofNullable(answer.reply())).toList(),
        all.stream().filter(Answer::silent).map(Answer::proxy).distinct().sorted().toList());
  }
}
