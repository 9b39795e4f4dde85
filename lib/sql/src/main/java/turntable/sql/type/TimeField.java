package turntable.sql.type;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The units and fields that intervals, extract and date_trunc name. */
public enum TimeField {
  MICROSECOND("us usec usecs useconds microsecon"),
  MILLISECOND("ms msec msecs mseconds millisecon"),
  SECOND("s sec secs second seconds"),
  MINUTE("m min mins minute minutes"),
  HOUR("h hr hrs hour hours"),
  DAY("d day days"),
  WEEK("w week weeks"),
  MONTH("mon mons month months"),
  QUARTER("qtr quarter"),
  YEAR("y yr yrs year years"),
  DECADE("dec decs decade decades"),
  CENTURY("c cent century centuries"),
  MILLENNIUM("mil mils millennia millennium"),
  TIMEZONE("timezone"),
  TIMEZONE_HOUR("timezone_h"),
  TIMEZONE_MINUTE("timezone_m"),
  DOW("dow"),
  ISODOW("isodow"),
  DOY("doy"),
  ISOYEAR("isoyear"),
  JULIAN("j jd julian"),
  EPOCH("epoch");

  /** PostgreSQL looks no further into a word. */
  private static final int SIGNIFICANT_LETTERS = 10;

  private static final Map<String, TimeField> BY_SPELLING =
      Stream.of(values())
          .flatMap(field ->
              Stream.of(field.spellings.split(" ", -1)).map(word -> Map.entry(word, field)))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  private final String spellings;

  TimeField(String spellings) {
    this.spellings = spellings;
  }

  public static @Nullable TimeField named(String word) {
    TimeField field = BY_SPELLING.get(word);
    return field != null
        ? field
        : BY_SPELLING.get(
            Texts.lower(word.substring(0, Math.min(word.length(), SIGNIFICANT_LETTERS))));
  }
}
