package turntable.parquet;

/** A file that counts what is read of it. */
final class MemoryFile implements RangedFile {
  private final byte[] bytes;
  long bytesRead;

  MemoryFile(byte[] bytes) {
    this.bytes = bytes;
  }

  @Override
  public long size() {
    return bytes.length;
  }

  @Override
  public void read(long position, byte[] into, int start, int length) {
    if (position < 0 || position + length > bytes.length) {
      throw new AssertionError("a read outside the file");
    }
    bytesRead += length;
    System.arraycopy(bytes, (int) position, into, start, length);
  }
}
