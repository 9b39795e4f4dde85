package turntable.engineapi;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import turntable.net.Codec;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/**
 * A statement in one engine's dialect.
 *
 * @param slots the relation in each slot
 * @param shape a hash of the client's text, for the table's history
 */
public record StatementText(Dialect dialect, List<Relation> slots, long shape) {
  private static final Codec<StatementText> CODEC = Codec.of(StatementText.class);

  public sealed interface Dialect {}

  /** For engine A, which binds it against {@code names}. */
  public record Postgres(
      Form form, List<String> searchPath, List<Relation> names, List<SqlType> parameters)
      implements Dialect {}

  public record Spark(Rewritten rewritten) implements Dialect {}

  public sealed interface Form {}

  public record Plain(String text) implements Form {}

  /** An insert of supplied rows into the named columns, or into all if none is named. */
  public record CopyInto(Relation table, List<String> columns) implements Form {}

  /** An insert of a query's rows into a table that may have no name yet. */
  public record InsertInto(Relation table, String query) implements Form {}

  /** Wide enough that no client can make two statements collide. */
  public record Hash(long high, long low) {}

  public Hash hash() {
    try {
      ByteBuffer digest =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(CODEC.toBytes(this)));
      return new Hash(digest.getLong(), digest.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
