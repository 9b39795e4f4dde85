package turntable.parquet.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import java.nio.ByteBuffer;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsLz4WithAndWithoutHadoopsFraming(boolean framed) {
    byte[] page = "payments and payouts, ".repeat(40).getBytes(UTF_8);
    byte[] block = new byte[2 * page.length];
    int length = new Lz4NativeCompressor().compress(page, 0, page.length, block, 0, block.length);
    ByteBuffer stored = ByteBuffer.allocate(length + 2 * Integer.BYTES);
    if (framed) {
      stored.putInt(page.length).putInt(length);
    }
    stored.put(block, 0, length).flip();

    assertThat(Codecs.expand(CompressionCodec.LZ4, stored, page.length).array()).isEqualTo(page);
  }
}
