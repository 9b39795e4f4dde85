package turntable.proxy.dispatch.read;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Call;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.net.Method;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.call.Scope;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;

/**
 * A read that an engine runs on the newest versions that it has, while the read point is on its
 * way. It decides nothing: the statement is confirmed, authorized and routed as always, and this
 * serves as its first attempt only if it is the very call that would be sent. Its rows count only
 * if their versions are the read point's, or the one row that they come from has not changed since.
 * It must be closed.
 */
public final class EarlyRead implements Runner, AutoCloseable {
  private final Links links;
  private final Runner dispatcher;
  private final Statement statement;
  private final Invocation invocation;
  private final Call call;
  private final Exchange exchange;

  /** About its key, or zero. */
  private long question;

  private boolean taken;
  private boolean used;

  public EarlyRead(
      Links links,
      Runner dispatcher,
      Statement statement,
      Invocation invocation,
      Call call,
      Member node) {
    this.links = links;
    this.dispatcher = dispatcher;
    this.statement = statement;
    this.invocation = invocation;
    this.call = call;
    long id = links.newId();
    Request.Read read = new Request.Read(call, Request.Purpose.CLIENT);
    exchange =
        Exchange.start(
            links,
            node,
            new Request(id, id, links.self(), read, invocation.cancellation().terms()));
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    if (statement.earlyOdds().worthAskingAboutKey()) {
      question = statement.asKeyRead().question(invocation.parameters());
    }
    return dispatcher.readPoint(question == 0 ? tableIds : new long[] {tableIds[0], question});
  }

  @Override
  public Result run(Statement asked, Invocation given, ReadPoint point) {
    return asked.equals(statement)
            && given.question().equals(invocation.question())
            && given.cancellation().terms().equals(invocation.cancellation().terms())
        ? new Reading(links, asked, given, Scope.of(point)).after(this).run()
        : dispatcher.run(asked, given, point);
  }

  @Override
  public Sample sample(Statement asked, Invocation given, ReadPoint point) {
    return dispatcher.sample(asked, given, point);
  }

  /** The exchange, once only, if it is with that engine. */
  public @Nullable Exchange take(Engine engine, Shipment shipment) {
    Member.Role role = engine == Engine.A ? Member.Role.ENGINE_A : Member.Role.ENGINE_B;
    if (taken || exchange.node().role() != role || !shipment.hash().equals(call.hash())) {
      return null;
    }
    taken = true;
    exchange.discountTimeSoFar();
    return exchange;
  }

  /** The rows, if the engine read exactly the versions of {@code scope}. */
  public Reply.@Nullable Rows rowsAt(Scope scope, Reply reply) {
    if (!(reply instanceof Reply.Early(long[] versions, Reply.Rows rows))) {
      return null;
    }
    for (int i = 0; i < versions.length; i++) {
      if (scope.head(statement.tableIds()[i]).version() != versions[i]) {
        statement.earlyOdds().overtaken();
        if (!scope.point().hasKeyAsAt(question, versions[i])) {
          return null;
        }
      }
    }
    used = true;
    return rows;
  }

  @Override
  public void close() {
    if (used) {
      statement.earlyOdds().used();
      return;
    }
    statement.earlyOdds().wasted();
    var _ =
        exchange
            .reply()
            .thenAccept(reply -> {
              if (reply.withoutTimes() instanceof Reply.Early) {
                links
                    .transport()
                    .send(exchange.node().address(), EngineProtocol.DISCARDED, Method.NOTHING);
              }
            });
  }
}
