package turntable.proxy.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.*;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Subscription;
import turntable.metadata.Item;
import turntable.metadata.Verifier;
import turntable.net.Deadline;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Message;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The server's half of a SCRAM exchange. */
public final class Authenticator {
  private static final int OK = 0;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final int NONCE_BYTES = 18;
  private static final int PROOF_BYTES = 32;
  private static final Pattern FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
  private static final Pattern FINAL =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final SecureRandom random = new SecureRandom();
  private final byte[] decoySecret;
  private final String ofSubscriptions;

  /** Proxies that share the secret answer alike for a role that does not exist. */
  public Authenticator(String clusterSecret) {
    decoySecret = clusterSecret.getBytes(UTF_8);
    ofSubscriptions = Verifier.of(Subscription.password(clusterSecret)).toText();
  }

  /** Returns once the client has proved that it knows the role's password. */
  public void authenticate(
      Connection connection,
      String user,
      @Nullable Item role,
      @Nullable String application,
      Deadline deadline) {
    String stored =
        role == null
            ? null
            : Subscription.APPLICATION.equals(application)
                ? ofSubscriptions
                : role.role().verifier();
    Verifier real = stored == null ? null : Verifier.parse(stored);
    Verifier verifier = real == null ? Verifier.decoy(user, decoySecret) : real;

    Message initial = ask(connection, SASL, Verifier.MECHANISM.getName() + "\0\0", deadline);
    if (!initial.readString().equals(Verifier.MECHANISM.getName())) {
      throw Message.violation("client selected an invalid SASL authentication mechanism");
    }
    Matcher first = match(FIRST, initial.readValue());
    String nonce = first.group(3) + base64(ScramFunctions.salt(NONCE_BYTES, random));
    String challenge =
        "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();

    Matcher last = match(FINAL, ask(connection, SASL_CONTINUE, challenge, deadline).body());
    if (!last.group(2).equals(base64(first.group(1).getBytes(UTF_8)))
        || !last.group(3).equals(nonce)) {
      throw Message.violation("invalid SCRAM response");
    }
    String transcript = String.join(",", first.group(2), challenge, last.group(1));
    byte[] proof = Base64.getDecoder().decode(last.group(4));
    boolean proved =
        verifier.storedKey().length == PROOF_BYTES
            && ScramFunctions.verifyClientProof(
                Verifier.MECHANISM, proof, verifier.storedKey(), transcript);
    if (!proved || real == null) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
    }
    String signature =
        base64(
            ScramFunctions.serverSignature(Verifier.MECHANISM, verifier.serverKey(), transcript));
    connection.replies().authentication(SASL_FINAL, ("v=" + signature).getBytes(UTF_8));
    connection.replies().authentication(OK, new byte[0]);
  }

  private static Message ask(Connection connection, int code, String data, Deadline deadline) {
    connection.replies().authentication(code, data.getBytes(UTF_8));
    connection.replies().flush();
    if (!connection.await(deadline)) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling authentication due to timeout");
    }
    Message answer = connection.take();
    if (answer.type() != 'p') {
      throw Message.violation("expected SASL response, got message type " + (int) answer.type());
    }
    return answer;
  }

  private static Matcher match(Pattern form, byte @Nullable [] message) {
    Matcher parts = form.matcher(message == null ? "" : new String(message, UTF_8));
    if (!parts.matches()) {
      throw Message.violation("malformed SCRAM message");
    }
    return parts;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
