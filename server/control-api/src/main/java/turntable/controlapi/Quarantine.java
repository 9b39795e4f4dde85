package turntable.controlapi;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What engine B may not do. There is one such record, so that a statement finds it with one
 * look-up.
 *
 * @param verified the tables whose every statement on B is compared with A before it is answered
 */
public record Quarantine(List<Ban> bans, List<Long> verified) {
  public static final RecordType<Quarantine> TYPE =
      new RecordType<>("quarantine", Quarantine.class);
  public static final String KEY = "fleet";
  public static final Quarantine EMPTY = new Quarantine(List.of(), List.of());

  /** Keeps a shape off engine B, and with it every shape that uses {@code rule}. */
  public record Ban(long report, long shape, @Nullable String rule) {
    /** Why such a shape needs engine A. */
    public String reason() {
      return "it is quarantined by drift report " + report;
    }
  }

  public Optional<Ban> banOn(long shape, List<String> rules) {
    return bans.stream()
        .filter(ban -> ban.shape() == shape || (ban.rule() != null && rules.contains(ban.rule())))
        .findFirst();
  }

  public Quarantine with(Ban ban) {
    return new Quarantine(Stream.concat(bans.stream(), Stream.of(ban)).toList(), verified);
  }

  public Quarantine without(long report) {
    return new Quarantine(bans.stream().filter(ban -> ban.report() != report).toList(), verified);
  }

  public Quarantine verifying(long table, boolean on) {
    return new Quarantine(
        bans,
        Stream.concat(
                verified.stream().filter(id -> id != table), on ? Stream.of(table) : Stream.empty())
            .toList());
  }
}
