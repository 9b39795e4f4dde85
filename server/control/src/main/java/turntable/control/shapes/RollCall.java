package turntable.control.shapes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/** Asks nodes for what only they know, before the controller says what needs engine A. */
public record RollCall(Transport transport, Catalog catalog) {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** Has each proxy report what it has been sent, and returns the names of those that did not. */
  public List<String> hearProxies() {
    return ask(Member.Role.PROXY, ControlProtocol.REPORT, (_, _) -> {});
  }

  /** For a deputy: has each proxy report now, and from now on. */
  public void enlistProxies() {
    ask(Member.Role.PROXY, ControlProtocol.REPORT_TO_DEPUTY, (_, _) -> {});
  }

  /** Names the proxies that have uncommitted tables on engine A. Returns the silent ones. */
  List<String> hearOfNewTables(Consumer<String> busy) {
    return ask(
        Member.Role.PROXY,
        ControlProtocol.MAKES_TABLES_ON_A,
        (node, makes) -> {
          if (makes) {
            busy.accept(node);
          }
        });
  }

  /**
   * Names the nodes of engine A that still run a statement, hold a cursor, or keep a transaction's
   * locks on one of these tables. Returns those that did not answer.
   */
  List<String> hearEngineA(Set<Long> tables, Consumer<String> busy) {
    List<String> silent =
        ask(
            Member.Role.ENGINE_A,
            EngineProtocol.LASTING_WORK,
            (node, requests) -> {
              if (requests > 0) {
                busy.accept(node);
              }
            });
    return !silent.isEmpty()
        ? silent
        : ask(
            Member.Role.ENGINE_A,
            EngineProtocol.LOCKED_TABLES,
            (node, locked) -> {
              if (Arrays.stream(locked).anyMatch(tables::contains)) {
                busy.accept(node);
              }
            });
  }

  private <R> List<String> ask(
      Member.Role role, Method<Method.Nothing, R> question, BiConsumer<String, R> onAnswer) {
    Deadline deadline = Deadline.after(MAX_WAIT);
    Map<Member, CompletableFuture<R>> answers = new LinkedHashMap<>();
    for (Member node : catalog.fleet().withRole(role)) {
      answers.put(node, transport.call(node.address(), question, Method.NOTHING, deadline));
    }
    List<String> silent = new ArrayList<>();
    answers.forEach((node, answer) -> {
      try {
        onAnswer.accept(node.name(), Transport.await(answer));
      } catch (RpcException _) {
        silent.add(node.name());
      }
    });
    return silent;
  }
}
