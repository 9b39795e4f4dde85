package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import turntable.catalog.api.Entry;
import turntable.controlapi.KnownShape;
import turntable.engineapi.StatementText;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Statement.Plannable;

/** Binds a recorded shape's text again. A shape belongs to no one database, so each is tried. */
public record Rebinding(Mirror mirror, SystemCatalog system)
    implements Function<KnownShape, List<Statement>> {
  @Override
  public List<Statement> apply(KnownShape shape) {
    if (!(Parser.parseStatement(shape.text()) instanceof Plannable plannable)) {
      throw SqlException.unsupported("checking this statement ahead of time");
    }
    Entries entries = mirror.current();
    List<Statement> bound = new ArrayList<>();
    List<SqlException> errors = new ArrayList<>();
    for (long database :
        LongStream.concat(
                LongStream.of(Entries.FIRST_DATABASE),
                entries.ofKind(Entry.Kind.DATABASE).mapToLong(Item::id))
            .toArray()) {
      Names names =
          new Names(
              entries.in(database),
              new NameContext(shape.searchPath(), null).in(database),
              system,
              List.of());
      try {
        CachedPlan plan = bind(shape, plannable, names);
        plan.sentParts().forEach(part -> bound.add(part.statement()));
        // In a piece it goes to its writer whole.
        CachedPlan whole =
            plan.firesTriggers() ? bind(shape, plannable, names.withoutTriggers()) : null;
        if (whole != null && !whole.callsRoutines()) {
          bound.add(whole.statement());
        }
      } catch (SqlException notHere) {
        errors.add(notHere);
      }
    }
    if (bound.isEmpty()) {
      throw errors.getFirst();
    }
    return bound;
  }

  private static CachedPlan bind(KnownShape shape, Plannable tree, Names names) {
    return new CachedPlan(
        new StatementText.Plain(shape.text()), Binder.bind(tree, names, shape.parameters()), names);
  }
}
