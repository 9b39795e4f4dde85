package turntable.s3;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Computes the ETag that S3 gives some bytes, unless a key service encrypts them: their MD5, or for
 * an upload in parts the MD5 of the parts' MD5s and their count.
 */
final class ContentTag {
  /** Bytes must be added in pieces of this size, of which every part is a multiple. */
  static final int PIECE_BYTES = 1 << 20;

  /** The sizes of part that the usual tools use, in pieces. */
  private static final long[] USUAL_PARTS = {5, 8, 10, 15, 16, 32, 50, 64, 100, 128};

  private static final long ONE_PART = Long.MAX_VALUE;

  private final long piecesPerPart;
  private final boolean inParts;
  private final MessageDigest part = md5();
  private final MessageDigest parts = md5();
  private long pieces;

  private ContentTag(long piecesPerPart, boolean inParts) {
    this.piecesPerPart = piecesPerPart;
    this.inParts = inParts;
  }

  /** The ways in which an object of that size may have come to that tag. */
  static List<ContentTag> candidatesFor(String tag, long size) {
    if (tag.matches("[0-9a-f]{32}(-1)?")) {
      return List.of(new ContentTag(ONE_PART, tag.endsWith("-1")));
    }
    return LongStream.of(USUAL_PARTS)
        .filter(each -> tag.matches("[0-9a-f]{32}-" + Math.ceilDiv(size, each * PIECE_BYTES)))
        .mapToObj(each -> new ContentTag(each, true))
        .toList();
  }

  void add(byte[] bytes, int start, int length) {
    if (pieces > 0 && pieces % piecesPerPart == 0) {
      parts.update(part.digest());
    }
    part.update(bytes, start, length);
    pieces++;
  }

  String finish() {
    return inParts
        ? HexFormat.of().formatHex(parts.digest(part.digest()))
            + "-"
            + Math.ceilDiv(pieces, piecesPerPart)
        : HexFormat.of().formatHex(part.digest());
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
