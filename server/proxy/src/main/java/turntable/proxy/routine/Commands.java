package turntable.proxy.routine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.cursor.Portals;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Authority;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Prepared;
import turntable.sql.SqlException;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** What routines need of the layer that runs a client's other commands. */
public interface Commands {
  List<Sourced<Statement>> parse(String text);

  Answer run(Prepared.Utility statement, Call call);

  /** A prepared statement, and the values that an EXECUTE gives it. */
  record Executed(Planned statement, List<@Nullable Object> arguments) {}

  Executed resolve(Statement.Execute execute);

  /** Starts a query as a cursor that no name reaches, and returns what stands for it. */
  String pause(Prepared.Utility query, Call call, Authority authority);

  Answer nextOfPaused(String paused, Call call);

  Portals portals();

  /** Commits, with all that was put off until then. */
  void commit();

  /** An error as the current role may see it. */
  SqlException disclosed(SqlException error);
}
