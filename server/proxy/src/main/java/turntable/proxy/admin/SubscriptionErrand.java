package turntable.proxy.admin;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import turntable.controlapi.Subscription;
import turntable.controlapi.Subscription.Answer;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;

/** Work that the controller does for a statement. An error other than 08007 means no effect. */
final class SubscriptionErrand {
  /** A comparison reads every row, so only a cancel or a silent controller should end it. */
  private static final Duration LONGEST_WORK = Duration.ofDays(7);

  private static final Duration REPEAT = Duration.ofMillis(100);

  private final ControllerClient client;
  private final Address controller;
  private final long id;
  private final CompletableFuture<Answer> answer;

  SubscriptionErrand(
      ControllerClient client, Method<Subscription, Answer> method, Subscription subscription) {
    this.client = client;
    id = subscription.id();
    controller = client.findAnswering();
    // Or the work would go on if this proxy died before it first asked for progress.
    client.transport().send(controller, Subscription.STILL_WANTED, id);
    answer =
        client.transport().call(controller, method, subscription, Deadline.after(LONGEST_WORK));
  }

  /** Gives the answer's rows to {@code finish}, which stores the outcome, and returns them. */
  List<List<String>> await(Consumer<List<List<String>>> finish) {
    boolean cancelled = false;
    try {
      client.await(
          controller,
          answer,
          _ -> {
            client.transport().send(controller, Subscription.STILL_WANTED, id);
            return System.nanoTime();
          });
    } catch (RpcException e) {
      client.transport().send(controller, Subscription.GIVE_UP, id);
      throw unknown("the controller failed, and may have done part of this: " + e.getMessage());
    } catch (RuntimeException cancel) {
      String state = giveUp().state();
      if (state != null && !state.equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN.code())) {
        throw cancel;
      }
      cancelled = true;
    }
    List<List<String>> rows = rowsOf(answer.join());
    finish.accept(rows);
    if (cancelled) {
      throw unknown("the cancel came too late, and the command has run");
    }
    return rows;
  }

  /** Waits until the controller has undone its work, or finished it. */
  private Answer giveUp() {
    Deadline end = Deadline.after(Subscription.LONGEST_UNDO.plusSeconds(5));
    do {
      client.transport().send(controller, Subscription.GIVE_UP, id);
    } while (!Futures.awaitFor(answer, REPEAT.toNanos()) && !end.passed());
    if (!answer.isDone() || answer.isCompletedExceptionally()) {
      throw unknown("the controller has not confirmed the cancel, and may have done part of this");
    }
    return answer.join();
  }

  static SqlException unknown(String message) {
    return new SqlException(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, message);
  }

  private static List<List<String>> rowsOf(Answer answer) {
    if (answer.state() == null) {
      return answer.rows();
    }
    // Drivers take a code of class 08 or 57P for the end of their own connection.
    throw new SqlException(
        Stream.of(SqlState.values())
            .filter(state -> state.code().equals(answer.state()))
            .filter(state ->
                state == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
                    || !state.code().matches("(08|57P).*"))
            .findFirst()
            .orElse(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE),
        answer.message());
  }
}
