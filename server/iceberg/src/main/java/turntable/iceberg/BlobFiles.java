package turntable.iceberg;

import java.io.ByteArrayOutputStream;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import turntable.blob.BlobStore;

/** The blob store as Iceberg's library writes to it. {@code sizes} is told of each file. */
record BlobFiles(BlobStore blobs, ObjIntConsumer<String> sizes) implements FileIO {
  void write(String location, byte[] contents) {
    blobs.put(nameOf(location), contents);
    sizes.accept(nameOf(location), contents.length);
  }

  private static String nameOf(String location) {
    return location.substring(Publisher.ROOT.length());
  }

  @Override
  public InputFile newInputFile(String location) {
    return new InMemoryInputFile(location, blobs.getWhole(nameOf(location)));
  }

  /** No commit names these files, so clean-up takes them in time. */
  @Override
  public void deleteFile(String location) {}

  @Override
  public OutputFile newOutputFile(String location) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new Upload(location);
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  private final class Upload extends PositionOutputStream {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final String location;
    private boolean stored;

    Upload(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return bytes.size();
    }

    @Override
    public void write(int value) {
      bytes.write(value);
    }

    @Override
    public void write(byte[] values, int start, int length) {
      bytes.write(values, start, length);
    }

    @Override
    public void close() {
      if (!stored) {
        BlobFiles.this.write(location, bytes.toByteArray());
        stored = true;
      }
    }
  }
}
