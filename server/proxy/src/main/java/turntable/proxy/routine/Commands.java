package turntable.proxy.routine;

import java.util.List;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.Prepared;
import turntable.sql.SqlException;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** What routines need of the layer that runs a client's other commands. */
public interface Commands {
  List<Sourced<Statement>> parse(String text);

  Answer run(Prepared.Utility statement, Call call);

  /** Commits, with all that was put off until then. */
  void commit();

  /** An error as the current role may see it. */
  SqlException disclosed(SqlException error);
}
