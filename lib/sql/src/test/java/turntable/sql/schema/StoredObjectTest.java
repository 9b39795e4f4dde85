package turntable.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import turntable.sql.parse.Parser;
import turntable.sql.type.SqlType;

final class StoredObjectTest {
  private static final Definition.Table TABLE =
      new Definition.Table(
          List.of(
              new Definition.TableColumn(
                  1,
                  "id",
                  SqlType.INT4,
                  true,
                  StoredTree.of(Parser.parseExpression("7")),
                  Definition.Identity.NONE,
                  new byte[] {0, 0, 0, 7})),
          new Definition.Key("t_pkey", List.of(1)),
          List.of(),
          List.of(),
          2);

  @Test
  void aDefinitionComesBackEqual() {
    assertThat(StoredObject.tableDefinition(StoredObject.tableBytes(TABLE))).isEqualTo(TABLE);
  }

  @Test
  void anyDamagedByteIsNoticed() {
    for (int at = 0; at < StoredObject.tableBytes(TABLE).length; at++) {
      byte[] bytes = StoredObject.tableBytes(TABLE);
      bytes[at] ^= 1;
      assertThatThrownBy(() -> StoredObject.fromBytes(bytes)).hasMessageContaining("checksum");
    }
  }

  @Test
  void aNewerVersionIsRefusedByNumber() {
    CRC32C checksum = new CRC32C();
    checksum.update(11);
    byte[] newer = ByteBuffer.allocate(5).put((byte) 11).putInt((int) checksum.getValue()).array();
    assertThatThrownBy(() -> StoredObject.fromBytes(newer))
        .hasMessageContaining("format version 11");
  }
}
