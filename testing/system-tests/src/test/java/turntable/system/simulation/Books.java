package turntable.system.simulation;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import turntable.bench.faults.history.Ledger;
import turntable.catalog.api.Engine;
import turntable.cli.cluster.LikeTables;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Runner;
import turntable.proxy.rows.RowFormat;
import turntable.sql.type.SqlType;

/** The workload's tables. */
final class Books {
  record Answer(long count, List<String[]> rows) {}

  static final List<Ledger> LEDGERS =
      List.of(Ledger.ACCOUNTS, Ledger.SAVINGS, Ledger.TALLIES, Ledger.ENTRIES);

  final LikeTables tables =
      new LikeTables(
          LEDGERS.stream().map(Ledger::table).toList(),
          List.of(
              Map.entry("k", SqlType.INT8),
              Map.entry("n", SqlType.INT8),
              Map.entry("latest", SqlType.INT8),
              Map.entry("total", SqlType.INT8),
              Map.entry("trail", SqlType.TEXT),
              Map.entry("seen", SqlType.TEXT)));

  long id(Ledger ledger) {
    return tables.relation(ledger.table()).id();
  }

  Answer run(Runner runner, Engine forced, String sql, long... parameters) {
    try (Result result = tables.run(runner, forced, sql, parameters)) {
      List<String[]> rows = new ArrayList<>();
      for (Result.Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        for (ByteBuffer in = ByteBuffer.wrap(chunk.dataRows()); in.hasRemaining(); ) {
          rows.add(row(in));
        }
      }
      return new Answer(result.count(), rows);
    }
  }

  private static String[] row(ByteBuffer in) {
    String[] row =
        new String[in.position(in.position() + RowFormat.HEADER_BYTES - Short.BYTES).getShort()];
    for (int i = 0; i < row.length; i++) {
      byte[] text = new byte[Math.max(0, in.getInt())];
      in.get(text);
      row[i] = new String(text, StandardCharsets.UTF_8);
    }
    return row;
  }
}
