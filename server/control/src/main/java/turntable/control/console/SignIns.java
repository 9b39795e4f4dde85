package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * Who is signed in. The password stays in this process's memory, since every page logs in to a
 * proxy again: a new password, a demotion or a dropped role ends the sign-in.
 */
final class SignIns {
  private static final int MAX_SIGN_INS = 1_000;
  private static final Duration LIFETIME = Duration.ofHours(12);

  /** Longer than it takes to learn that the proxies are down. */
  private static final Duration TRUST = Duration.ofSeconds(15);

  /** {@code id} is the cookie. {@code token} is in each form, where no other site can read it. */
  record SignIn(String id, String token, String user, String password) {
    Html tokenField() {
      return Html.of("<input type=\"hidden\" name=\"token\" value=\"%s\">", token);
    }

    boolean hasToken(String sent) {
      return MessageDigest.isEqual(token.getBytes(UTF_8), sent.getBytes(UTF_8));
    }

    @Override
    public String toString() {
      return user;
    }
  }

  private final Cache<String, SignIn> byId =
      Caffeine.newBuilder().maximumSize(MAX_SIGN_INS).expireAfterWrite(LIFETIME).build();

  private final Cache<String, Boolean> proved =
      Caffeine.newBuilder().maximumSize(MAX_SIGN_INS).expireAfterWrite(TRUST).build();

  private final Cache<String, Html> reasons =
      Caffeine.newBuilder().maximumSize(MAX_SIGN_INS).expireAfterWrite(LIFETIME).build();

  void noteProved(SignIn signIn) {
    proved.put(signIn.id(), true);
  }

  boolean wasProvedLately(SignIn signIn) {
    return proved.getIfPresent(signIn.id()) != null;
  }

  SignIn add(String user, String password) {
    SignIn signIn =
        new SignIn(UUID.randomUUID().toString(), UUID.randomUUID().toString(), user, password);
    byId.put(signIn.id(), signIn);
    noteProved(signIn);
    return signIn;
  }

  Optional<SignIn> find(String id) {
    return Optional.ofNullable(byId.getIfPresent(id));
  }

  /** The sign-in form then gives the reason, on whichever page is opened next. */
  void end(SignIn signIn, Html reason) {
    reasons.put(signIn.id(), reason);
    byId.invalidate(signIn.id());
  }

  Html whyEnded(String id) {
    return Objects.requireNonNullElse(
        reasons.getIfPresent(id),
        id.isEmpty()
            ? Html.NONE
            : Html.quiet(
                "Your sign-in has ended. It lasts 12 hours, or until you sign out or the controller restarts."));
  }
}
