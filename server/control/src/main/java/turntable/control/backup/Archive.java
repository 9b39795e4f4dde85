package turntable.control.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.AppliedBatch;
import turntable.control.shapes.ShapeArchive;
import turntable.net.codec.Codec;
import turntable.table.format.FileName;

/**
 * The files of a continuous backup: their names, and their bytes. A file that is damaged counts as
 * missing, which is a BlobException with the reason MISSING.
 */
public final class Archive implements AutoCloseable {
  static final String MARKER = "continuous";
  static final String CLAIMS = "claims/";
  static final String HEADS = "heads/";
  static final String BASES = "bases/";
  static final String CATALOGS = "catalogs/";
  static final String LOG = "log/";
  static final String FALLS = "falls/";
  static final String AGES = "ages";
  static final String OBJECTS = "objects/";

  static final Codec<Sighting> CLAIM = Codec.of(Sighting.class);
  static final Codec<Head> HEAD = Codec.of(Head.class);
  static final Codec<Segment> SEGMENT = Codec.of(Segment.class);
  static final Codec<Base> BASE = Codec.of(Base.class);
  static final Codec<Part> PART = Codec.of(Part.class);

  private static final int MAGIC = 0x54544342;
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A message between nodes has this bound, so no record that was written is longer. */
  private static final int MAX_RECORD_BYTES = 256 << 20;

  /**
   * How far one run has come. A run is one controller's unbroken work, and only that controller
   * writes under the run's name, so neither a rival nor another cluster can mix its log in.
   *
   * @param earlier the run that had come furthest when this one began
   * @param continues whether this run's log goes on from that run's, or else from a base of its own
   * @param recoveries how often a forced recovery has taken the log back, up to this run
   * @param millis every command from before this time is stored
   * @param seen covers the stored commands, and so tells whose they are
   */
  record Head(
      @Nullable String earlier,
      boolean continues,
      int recoveries,
      long startPosition,
      long startMillis,
      long position,
      long millis,
      Sighting seen) {
    Head reaching(long newPosition, long newMillis, Sighting now) {
      return new Head(
          earlier, continues, recoveries, startPosition, startMillis, newPosition, newMillis, now);
    }
  }

  /** A stretch of the log. {@code millis} is as in a head. */
  record Segment(List<AppliedBatch> batches, long millis) {}

  /**
   * Describes a copy of the catalog.
   *
   * @param horizon no later command names a new file from behind it
   * @param files those that the tables need
   * @param controllersFiles those that the controller keeps for itself
   */
  record Base(
      String database,
      String administrator,
      int parts,
      long horizon,
      List<String> files,
      List<String> controllersFiles) {}

  /** Some of a base's chunks, each packed. */
  record Part(List<byte[]> chunks) {}

  /** {@code millis} is later than the time of each command in the base. */
  record BaseName(String run, long position, long millis) {
    static Optional<BaseName> parse(String name) {
      String[] words = name.split("[/_]", -1);
      return words.length >= 4 && isNumber(words[2]) && isNumber(words[3])
          ? Optional.of(new BaseName(words[1], numberIn(words[2]), numberIn(words[3])))
          : Optional.empty();
    }

    String in(String folder) {
      return folder + run + "/" + digits(position) + "_" + digits(millis);
    }

    String ofPart(int index) {
      return in(CATALOGS) + "_" + index;
    }
  }

  private final Folder folder;

  public Archive(Folder folder) {
    this.folder = folder;
  }

  Folder folder() {
    return folder;
  }

  /** Whether the folder is a continuous backup, or what is left of one. */
  public boolean exists() {
    return folder.has(MARKER) || folder.list(BASES).findAny().isPresent();
  }

  void requireMarked() {
    if (!folder.has(MARKER)) {
      throw new BlobException(BlobException.Reason.UNAVAILABLE, absenceFrom(folder));
    }
  }

  static String absenceFrom(Folder folder) {
    return "the controller finds no backup in "
        + folder
        + "; put it back, or run backup --continuous again to start anew";
  }

  /** A controller that was killed leaves these. */
  void deleteDrafts() {
    folder.list(LocalFolder.DRAFTS).toList().forEach(folder::delete);
  }

  /** Marks a folder as a destination, unless it has other files. */
  public void mark() {
    if (!exists() && folder.list("").anyMatch(name -> !isOwn(name))) {
      throw new IllegalArgumentException(
          folder + " has other files; give a continuous backup a place of its own");
    }
    requireKnownFormat();
    put(MARKER, new byte[0]);
  }

  /** A bucket that is emptied takes files from a run until the run notices. */
  private static boolean isOwn(String name) {
    String[] words = name.split("/", 3);
    return switch (words[0] + "/") {
      case LocalFolder.DRAFTS, AGES + "/" -> true;
      case CLAIMS, HEADS, CATALOGS, LOG, FALLS -> words.length > 1 && Timeline.isRun(words[1]);
      case OBJECTS -> words.length > 1 && isOwnObject(name.substring(OBJECTS.length()));
      default -> false;
    };
  }

  private static boolean isOwnObject(String name) {
    return FileName.parse(name) != null || ShapeArchive.wasSavedBefore(name, Long.MAX_VALUE);
  }

  /** Comes first, because a newer format may have other names. */
  void requireKnownFormat() {
    var _ = ifSound(() -> get(MARKER));
  }

  static String digits(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  static boolean isNumber(String word) {
    return word.matches("[0-7][0-9a-f]{15}");
  }

  static long numberIn(String digits) {
    return HexFormat.fromHexDigitsToLong(digits);
  }

  static String segmentsOf(String run) {
    return LOG + run + "/";
  }

  static String segment(String run, long lastPosition) {
    return segmentsOf(run) + digits(lastPosition);
  }

  /** Those with commands after a position. It reads ahead, so each keeps its damage until asked. */
  Iterator<Supplier<Segment>> segmentsAfter(String run, long position) {
    return SideBySide.map(
            folder
                .list(segmentsOf(run), segment(run, position))
                .filter(name -> isNumber(name.substring(name.lastIndexOf('/') + 1))),
            this::fetch)
        .iterator();
  }

  private Supplier<Segment> fetch(String name) {
    try {
      Segment segment = read(name, SEGMENT);
      return () -> segment;
    } catch (BlobException e) {
      return () -> {
        throw e;
      };
    }
  }

  /** The checksum covers the name, so a file in another's place is damaged too. */
  void put(String name, byte[] body) {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
    out.putInt(MAGIC).putInt(FORMAT).put(body);
    folder.put(name, out.putInt(checksum(name, out.array())).array());
  }

  byte[] get(String name) {
    byte[] bytes = folder.get(name);
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER_BYTES || in.getInt() != MAGIC || in.getInt(end) != checksum(name, bytes)) {
      throw damage(name + " fails its checksum");
    }
    int format = in.getInt();
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "the continuous backup in %s has format %d, and this release reads format %d; use a newer release"
              .formatted(folder, format, FORMAT));
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, end);
  }

  private static int checksum(String name, byte[] file) {
    CRC32C sum = new CRC32C();
    sum.update(name.getBytes(UTF_8));
    sum.update(file, 0, file.length - Integer.BYTES);
    return (int) sum.getValue();
  }

  <T> void write(String name, Codec<T> codec, T value) {
    put(name, pack(codec, value));
  }

  <T> T read(String name, Codec<T> codec) {
    return unpack(name, codec, get(name));
  }

  static <T> byte[] pack(Codec<T> codec, T value) {
    return Zstd.compress(codec.toBytes(value), 1);
  }

  static <T> T unpack(String name, Codec<T> codec, byte[] packed) {
    try (InputStream in = new ZstdInputStream(new ByteArrayInputStream(packed))) {
      return codec.fromBytes(in.readNBytes(MAX_RECORD_BYTES));
    } catch (IOException | RuntimeException e) {
      throw damage(name + " cannot be read: " + e.getMessage());
    }
  }

  /** Bytes that pass their checksum may still make no sense, and that is damage too. */
  static <T> T interpret(String what, Supplier<T> work) {
    try {
      return work.get();
    } catch (BlobException e) {
      throw e;
    } catch (RuntimeException e) {
      throw damage(what + " cannot be read: " + e.getMessage());
    }
  }

  static BlobException damage(String what) {
    return new BlobException(BlobException.Reason.MISSING, what);
  }

  /** Throws a failure that is no damage, since a destination that is down proves nothing. */
  static String damageIn(BlobException failure) {
    if (failure.reason() != BlobException.Reason.MISSING) {
      throw failure;
    }
    return String.valueOf(failure.getMessage());
  }

  static <T> Optional<T> ifSound(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (BlobException e) {
      var _ = damageIn(e);
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    folder.close();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
