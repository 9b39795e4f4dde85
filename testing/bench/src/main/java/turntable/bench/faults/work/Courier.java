package turntable.bench.faults.work;

import java.sql.SQLException;
import java.util.List;

/** What one operation on {@link Parcels} runs through, on a real cluster or a simulated one. */
public interface Courier {
  List<String[]> query(String sql) throws SQLException;

  /** Returns the number of rows written. */
  long execute(String sql) throws SQLException;

  void begin(boolean repeatable) throws SQLException;

  void commit() throws SQLException;

  /** Also says that the operation has no effect. */
  void rollBack() throws SQLException;

  /** Lets flips and faults land inside a transaction. */
  void linger();

  /** Says, before it is tried, what holds if the operation commits. */
  void intends(String thing, boolean exists);

  void sawWrong(String description);
}
