package turntable.sql.parse;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The places in which PostgreSQL 15's keywords cannot serve as names. */
public final class Keywords {
  /** A word, with the letter and the description of its category. */
  public record Keyword(String word, char category, String description, boolean bareLabel) {}

  private static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column constraint
          create current_catalog current_date current_role current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign from grant group having
          in initially intersect into lateral leading limit localtime localtimestamp not null offset on only
          or order placing primary references returning select session_user some symmetric table then to
          trailing true union unique user using variadic when where window with\
          """);

  private static final Set<String> FUNCTION_OR_TYPE_ONLY =
      words(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull
          join left like natural notnull outer overlaps right similar tablesample verbose\
          """);

  private static final Set<String> COLUMN_ONLY =
      words(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float greatest
          grouping inout int integer interval least national nchar none normalize nullif numeric out overlay
          position precision real row setof smallint substring time timestamp treat trim values varchar
          xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot
          xmlserialize xmltable\
          """);

  private static final Set<String> LABEL_NEEDS_AS =
      words(
          """
          array as char character create day except fetch filter for from grant group having hour intersect
          into isnull limit minute month notnull offset on order over overlaps precision returning second to
          union varying where window with within without year\
          """);

  private static final Set<String> UNRESERVED =
      words(
          """
          abort absolute access action add admin after aggregate also alter always asensitive assertion
          assignment at atomic attach attribute backward before begin breadth by cache call called cascade
          cascaded catalog chain characteristics checkpoint class close cluster columns comment comments
          commit committed compression configuration conflict connection constraints content continue
          conversion copy cost csv cube current cursor cycle data database day deallocate declare defaults
          deferred definer delete delimiter delimiters depends depth detach dictionary disable discard
          document domain double drop each enable encoding encrypted enum escape event exclude excluding
          exclusive execute explain expression extension external family filter finalize first following
          force forward function functions generated global granted groups handler header hold hour identity
          if immediate immutable implicit import include including increment index indexes inherit inherits
          inline input insensitive insert instead invoker isolation key label language large last leakproof
          level listen load local location lock locked logged mapping match matched materialized maxvalue
          merge method minute minvalue mode month move name names new next nfc nfd nfkc nfkd no normalized
          nothing notify nowait nulls object of off oids old operator option options ordinality others over
          overriding owned owner parallel parameter parser partial partition passing password plans policy
          preceding prepare prepared preserve prior privileges procedural procedure procedures program
          publication quote range read reassign recheck recursive ref referencing refresh reindex relative
          release rename repeatable replace replica reset restart restrict return returns revoke role
          rollback rollup routine routines rows rule savepoint schema schemas scroll search second security
          sequence sequences serializable server session set sets share show simple skip snapshot sql stable
          standalone start statement statistics stdin stdout storage stored strict strip subscription
          support sysid system tables tablespace temp template temporary text ties transaction transform
          trigger truncate trusted type types uescape unbounded uncommitted unencrypted unknown unlisten
          unlogged until update vacuum valid validate validator value varying version view views volatile
          whitespace within without work wrapper write xml year yes zone\
          """);

  private Keywords() {}

  static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }

  /** Whether a name must be quoted to be safe in every place. */
  public static boolean needsQuotes(String word) {
    return !canNameColumn(word) || COLUMN_ONLY.contains(word);
  }

  /** In order. */
  public static List<Keyword> all() {
    return Stream.of(
            described(RESERVED, 'R', "reserved"),
            described(FUNCTION_OR_TYPE_ONLY, 'T', "reserved (can be function or type name)"),
            described(COLUMN_ONLY, 'C', "unreserved (cannot be function or type name)"),
            described(UNRESERVED, 'U', "unreserved"))
        .flatMap(each -> each)
        .sorted(Comparator.comparing(Keyword::word))
        .toList();
  }

  private static Stream<Keyword> described(Set<String> words, char category, String description) {
    return words.stream()
        .map(word -> new Keyword(word, category, description, canBeBareLabel(word)));
  }

  static boolean isReserved(String word) {
    return RESERVED.contains(word);
  }

  static boolean canNameColumn(String word) {
    return !RESERVED.contains(word) && !FUNCTION_OR_TYPE_ONLY.contains(word);
  }

  static boolean canNameFunction(String word) {
    return !RESERVED.contains(word) && !COLUMN_ONLY.contains(word);
  }

  static boolean canBeBareLabel(String word) {
    return !LABEL_NEEDS_AS.contains(word);
  }
}
