package turntable.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.net.Secrets;
import turntable.proxy.spi.Activity;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * pg_export_snapshot and SET TRANSACTION SNAPSHOT. A snapshot's name is its log position, so any
 * proxy can import it. A made-up position would show deleted rows, so the name ends with a
 * signature that holds only while its transaction is open.
 */
public record ExportedSnapshots(Session session) {
  private static final Pattern NAME =
      Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{8})-\\p{XDigit}+");
  private static final int SIGNATURE_BYTES = 16;

  String export() {
    TransactionState transaction = session.transaction();
    if (!transaction.savepoints().isEmpty()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "cannot export a snapshot from a subtransaction");
    }
    if (!transaction.modes().repeatable() || transaction.past().isWanted()) {
      throw SqlException.unsupported(
          "exporting a snapshot under READ COMMITTED, or one of the past,");
    }
    return name(
        transaction.view().snapshotPosition(), session.processId(), transaction.startTime());
  }

  public void adopt(String name) {
    TransactionState transaction = session.transaction();
    if (transaction.modes().areFixed()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION SNAPSHOT must be called before any query");
    }
    if (!transaction.modes().isolation().equals("repeatable read")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a snapshot-importing transaction must have isolation level REPEATABLE READ");
    }
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()
        || !isOpen(
            name,
            HexFormat.fromHexDigitsToLong(parts.group(1)),
            HexFormat.fromHexDigits(parts.group(2)))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + name + '"');
    }
    transaction.past().readAt(HexFormat.fromHexDigitsToLong(parts.group(1)));
    transaction.modes().noteQueried();
  }

  private boolean isOpen(String name, long position, int exporter) {
    Activity found = session.services().sessions().find(exporter);
    if (found != null && found.transactionStart() == 0 && found.state().equals(Activity.ABORTED)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "could not import the requested snapshot")
          .with('D', "The transaction that exported it has failed.");
    }
    return found != null
        && MessageDigest.isEqual(
            name.getBytes(UTF_8),
            name(position, exporter, found.transactionStart()).getBytes(UTF_8));
  }

  private String name(long position, int exporter, long startTime) {
    String plain = "%016X-%08X-".formatted(position, exporter);
    byte[] signature =
        Secrets.derive(
            session.services().settings().secret().getBytes(UTF_8),
            "snapshot " + plain + startTime + " " + session.transaction().entries().database());
    return plain + HexFormat.of().withUpperCase().formatHex(signature, 0, SIGNATURE_BYTES);
  }
}
