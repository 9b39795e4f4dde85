package turntable.spark.engine;

import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import turntable.spark.SparkValues;
import turntable.sql.pack.SlotColumns;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Source;

/**
 * Gives Spark the tables t0, t1 and so on: the slots of the run that it is planning. Public because
 * Spark makes it by name.
 */
public final class SlotCatalog implements TableCatalog {
  private static final Pattern SLOT_NAME = Pattern.compile("t([0-9]{1,9})");

  static OptionalInt slotNamed(String name) {
    Matcher slot = SLOT_NAME.matcher(name);
    return slot.matches() ? OptionalInt.of(Integer.parseInt(slot.group(1))) : OptionalInt.empty();
  }

  @Override
  public void initialize(String name, CaseInsensitiveStringMap options) {}

  @Override
  public String name() {
    return "slots";
  }

  @Override
  public Table loadTable(Identifier table) throws NoSuchTableException {
    return new SlotTable(
        SparkRun.current(),
        slotNamed(table.name()).orElseThrow(() -> new NoSuchTableException(table)));
  }

  @Override
  public Identifier[] listTables(String[] namespace) {
    throw onlyQueries();
  }

  @Override
  public Table alterTable(Identifier table, TableChange... changes) {
    throw onlyQueries();
  }

  @Override
  public boolean dropTable(Identifier table) {
    throw onlyQueries();
  }

  @Override
  public void renameTable(Identifier from, Identifier to) {
    throw onlyQueries();
  }

  private static UnsupportedOperationException onlyQueries() {
    return new UnsupportedOperationException("engine B is sent only queries");
  }

  private record SlotTable(SparkRun run, int slot) implements SupportsRead {
    @Override
    public String name() {
      return "t" + slot;
    }

    @Override
    @SuppressWarnings("deprecation") // Its successor is derived from it.
    public StructType schema() {
      Source source = run.source(slot);
      return SparkValues.struct(
          field -> SlotColumns.name(source, field),
          source.types().stream().map(SparkType::stored).toList());
    }

    @Override
    public Set<TableCapability> capabilities() {
      return Set.of(TableCapability.BATCH_READ);
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
      return new Pushdown(run, slot, schema());
    }
  }
}
