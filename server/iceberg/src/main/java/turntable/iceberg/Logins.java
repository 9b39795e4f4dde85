package turntable.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.metadata.Rights;
import turntable.metadata.Verifier;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.format.FileName;

/**
 * Says who a request is from. Tokens and keys are signed together with the role's verifier, so a
 * new password ends them.
 */
final class Logins {
  private static final Duration TOKEN_LIFE = Duration.ofHours(1);

  /** A client is told that its token ends this much sooner, so it has time to get another. */
  private static final Duration TOKEN_GRACE = Duration.ofMinutes(1);

  /** Readers do not renew keys during a scan. Rights are checked at each use anyway. */
  private static final Duration KEY_LIFE = Duration.ofDays(1);

  private static final Duration CATALOG_WAIT = Duration.ofSeconds(8);
  private static final Pattern CLAIM = Pattern.compile("\\p{XDigit}{80}");
  private static final Pattern TOKEN_PARTS = Pattern.compile("[.-]");
  private static final HexFormat HEX = HexFormat.of();

  /** The definitions as of {@code position}, which was confirmed after the request arrived. */
  record Caller(Item role, Entries entries, long position) {
    Rights rights() {
      return new Rights(entries, role.id());
    }

    void requireReader(Item table) {
      forbidding(() -> rights().requireReader(table));
    }

    /** Call it only once the role has proved itself, as a stranger must learn nothing. */
    private Caller admitted() {
      forbidding(() -> DatabaseRights.requireEntry(role, entries, "of this catalog"));
      return this;
    }

    private static void forbidding(Runnable check) {
      try {
        check.run();
      } catch (SqlException refused) {
        throw new Refusal(
            refused.state() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION
                ? Refusal.Kind.NOT_LOGGED_IN
                : Refusal.Kind.FORBIDDEN,
            refused.getMessage());
      }
    }
  }

  record Token(String text, long secondsLeft) {
    @Override
    public String toString() {
      return "Token";
    }
  }

  /** S3 credentials for one snapshot of a table. */
  record Key(String id, String secret) {
    @Override
    public String toString() {
      return "Key";
    }
  }

  /** What a token or a key's id says. A key names its snapshot's listing, and a token has zeros. */
  private record Claim(long roleId, long tableId, long position, long unique, long expiry) {
    static Optional<Claim> parse(String text) {
      return Optional.of(text)
          .filter(CLAIM.asMatchPredicate())
          .map(digits -> ByteBuffer.wrap(HEX.parseHex(digits)))
          .map(in ->
              new Claim(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong()));
    }

    String text() {
      return LongStream.of(roleId, tableId, position, unique, expiry)
          .mapToObj(HEX::toHexDigits)
          .collect(Collectors.joining());
    }
  }

  private final Catalog catalog;
  private final Mirror mirror;
  private final byte[] secret;
  private final InstantSource clock;

  Logins(Catalog catalog, byte[] secret, InstantSource clock) {
    this.catalog = catalog;
    this.secret = hmac(secret, "iceberg");
    this.clock = clock;
    mirror = new Mirror(catalog);
  }

  Caller byPassword(String user, String password) {
    Caller caller = confirmed(entries -> entries.role(user)).orElse(null);
    if (!Verifier.accepts(caller == null ? null : caller.role().role().verifier(), password)
        || caller == null) {
      throw new Refusal(
          Refusal.Kind.NOT_LOGGED_IN, "password authentication failed for user \"" + user + "\"");
    }
    return caller.admitted();
  }

  Token newToken(Caller caller) {
    return token(
        new Claim(caller.role().id(), 0, 0, 0, clock.instant().plus(TOKEN_LIFE).getEpochSecond()),
        caller);
  }

  /**
   * A token buys no more time. It is not refused, as Iceberg's Java client would then never ask
   * again: that client sends its password only once it sees that its token has ended.
   */
  Token sameToken(String token) {
    Caller caller = byToken(token);
    return token(Claim.parse(TOKEN_PARTS.split(token, -1)[0]).orElseThrow(), caller);
  }

  /** The middle part is laid out as a JSON web token's, where clients look for the end. */
  private Token token(Claim claim, Caller caller) {
    long end = claim.expiry() - TOKEN_GRACE.toSeconds();
    String shown =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(("{\"exp\":" + end + "}").getBytes(UTF_8));
    return new Token(
        String.join(".", claim.text(), shown, sign(claim, caller)),
        Math.max(1, end - clock.instant().getEpochSecond()));
  }

  Caller byToken(String token) {
    String[] parts = TOKEN_PARTS.split(token, -1);
    return Claim.parse(parts[0])
        .filter(claim -> claim.tableId() == 0)
        .flatMap(claim ->
            holder(claim).filter(caller -> same(parts[parts.length - 1], sign(claim, caller))))
        .orElseThrow(
            () -> new Refusal(Refusal.Kind.NOT_LOGGED_IN, "the token is wrong or has expired"))
        .admitted();
  }

  Key newKey(Caller caller, FileName listing) {
    Claim claim =
        new Claim(
            caller.role().id(),
            listing.tableId(),
            listing.position(),
            listing.unique(),
            clock.instant().plus(KEY_LIFE).getEpochSecond());
    return new Key(claim.text(), sign(claim, caller));
  }

  /** The listing of the files that a signed request may read. */
  FileName listingOf(SignedRequest request) {
    Supplier<Refusal> wrong =
        () ->
            new Refusal(
                Refusal.Kind.FORBIDDEN,
                "the key or the signature is wrong, or has expired; load the table again");
    Claim claim = Claim.parse(request.keyId()).orElseThrow(wrong);
    Caller caller =
        holder(claim)
            .filter(holder -> request.isSignedWith(sign(claim, holder), clock.instant()))
            .orElseThrow(wrong)
            .admitted();
    Item table = caller.entries().byId(claim.tableId());
    if (table == null) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "the table has been dropped");
    }
    caller.requireReader(table);
    return new FileName(table.id(), claim.position(), claim.unique(), FileName.Kind.LISTING);
  }

  private Optional<Caller> holder(Claim claim) {
    return clock.instant().getEpochSecond() > claim.expiry()
        ? Optional.empty()
        : confirmed(entries -> entries.byId(claim.roleId()));
  }

  /** The same role, with the definitions of this moment. */
  Caller again(Caller caller) {
    return confirmed(entries -> entries.byId(caller.role().id()))
        .orElseThrow(() -> new Refusal(Refusal.Kind.NOT_LOGGED_IN, "the role has been dropped"))
        .admitted();
  }

  private Optional<Caller> confirmed(Function<Entries, @Nullable Item> find) {
    Deadline deadline = Deadline.after(CATALOG_WAIT);
    ReadPoint point = Transport.await(catalog.readPoint(new long[0], deadline));
    Entries entries = mirror.atLeast(point, deadline);
    return Optional.ofNullable(find.apply(entries))
        .filter(role -> role.kind() == Entry.Kind.ROLE)
        .map(
            role -> new Caller(role, entries, Math.max(point.position(), entries.definitionsAt())));
  }

  private String sign(Claim claim, Caller caller) {
    return HEX.formatHex(hmac(secret, claim.text() + caller.role().role().verifier()));
  }

  static boolean same(String given, String expected) {
    return MessageDigest.isEqual(given.getBytes(UTF_8), expected.getBytes(UTF_8));
  }

  static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
