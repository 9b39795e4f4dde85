package turntable.sql.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An extension, as the schema that holds its functions records it. */
public record Extension(long id, String name, long owner, @Nullable String comment) {
  /**
   * What CREATE EXTENSION makes. Each function is its signature, and then what it has of {@code
   * volatile}, {@code stable} and {@code lax}.
   */
  public record Offer(String name, String version, String comment, List<String> functions) {}

  /** A function that the library lacks is refused when it is called. */
  public static final List<Offer> OFFERS =
      List.of(
          new Offer("btree_gin", "1.3", "support for indexing common datatypes in GIN", List.of()),
          new Offer(
              "btree_gist", "1.7", "support for indexing common datatypes in GiST", List.of()),
          new Offer(
              "pg_stat_statements",
              "1.10",
              "track planning and execution statistics of all SQL statements executed",
              List.of()),
          new Offer(
              "pg_trgm",
              "1.6",
              "text similarity measurement and index searching based on trigrams",
              List.of(
                  "similarity(text, text) float4",
                  "word_similarity(text, text) float4",
                  "strict_word_similarity(text, text) float4",
                  "similarity_op(text, text) bool stable",
                  "similarity_dist(text, text) float4",
                  "word_similarity_op(text, text) bool stable",
                  "word_similarity_commutator_op(text, text) bool stable",
                  "word_similarity_dist_op(text, text) float4",
                  "word_similarity_dist_commutator_op(text, text) float4",
                  "strict_word_similarity_op(text, text) bool stable",
                  "strict_word_similarity_commutator_op(text, text) bool stable",
                  "strict_word_similarity_dist_op(text, text) float4",
                  "strict_word_similarity_dist_commutator_op(text, text) float4",
                  "show_trgm(text) _text",
                  "set_limit(float4) float4 volatile",
                  "show_limit() float4 stable")),
          new Offer(
              "pgcrypto",
              "1.3",
              "cryptographic functions",
              List.of(
                  "digest(text, text) bytea",
                  "digest(bytea, text) bytea",
                  "hmac(text, text, text) bytea",
                  "hmac(bytea, bytea, text) bytea",
                  "crypt(text, text) text",
                  "gen_salt(text) text volatile",
                  "gen_salt(text, int4) text volatile",
                  "gen_random_bytes(int4) bytea volatile",
                  "gen_random_uuid() uuid volatile lax",
                  "encrypt(bytea, bytea, text) bytea",
                  "decrypt(bytea, bytea, text) bytea",
                  "encrypt_iv(bytea, bytea, bytea, text) bytea",
                  "decrypt_iv(bytea, bytea, bytea, text) bytea",
                  "pgp_sym_encrypt(text, text) bytea volatile",
                  "pgp_sym_encrypt(text, text, text) bytea volatile",
                  "pgp_sym_decrypt(bytea, text) text",
                  "pgp_sym_decrypt(bytea, text, text) text",
                  "pgp_pub_encrypt(text, bytea) bytea volatile",
                  "pgp_pub_decrypt(bytea, bytea) text",
                  "pgp_sym_encrypt_bytea(bytea, text) bytea volatile",
                  "pgp_sym_encrypt_bytea(bytea, text, text) bytea volatile",
                  "pgp_sym_decrypt_bytea(bytea, text) bytea",
                  "pgp_sym_decrypt_bytea(bytea, text, text) bytea",
                  "pgp_pub_encrypt(text, bytea, text) bytea volatile",
                  "pgp_pub_encrypt_bytea(bytea, bytea) bytea volatile",
                  "pgp_pub_encrypt_bytea(bytea, bytea, text) bytea volatile",
                  "pgp_pub_decrypt(bytea, bytea, text) text",
                  "pgp_pub_decrypt(bytea, bytea, text, text) text",
                  "pgp_pub_decrypt_bytea(bytea, bytea) bytea",
                  "pgp_pub_decrypt_bytea(bytea, bytea, text) bytea",
                  "pgp_pub_decrypt_bytea(bytea, bytea, text, text) bytea",
                  "pgp_key_id(bytea) text",
                  "armor(bytea, _text, _text) text",
                  "armor(bytea) text",
                  "dearmor(text) bytea")),
          new Offer(
              "unaccent",
              "1.1",
              "text search dictionary that removes accents",
              List.of("unaccent(text) text stable")),
          new Offer(
              "uuid-ossp",
              "1.1",
              "generate universally unique identifiers (UUIDs)",
              List.of(
                  "uuid_nil() uuid",
                  "uuid_ns_dns() uuid",
                  "uuid_ns_url() uuid",
                  "uuid_ns_oid() uuid",
                  "uuid_ns_x500() uuid",
                  "uuid_generate_v1() uuid volatile",
                  "uuid_generate_v1mc() uuid volatile",
                  "uuid_generate_v3(namespace uuid, name text) uuid",
                  "uuid_generate_v4() uuid volatile",
                  "uuid_generate_v5(namespace uuid, name text) uuid")));

  /**
   * A member's body is its extension's name, this, and its own name. No call can spell what starts
   * so.
   */
  private static final String SEPARATOR = "/";

  public Offer offer() {
    return OFFERS.stream().filter(each -> each.name().equals(name)).findFirst().orElseThrow();
  }

  public String bodyOf(String function) {
    return name + SEPARATOR + function;
  }

  public boolean has(Routine routine) {
    return routine.language() == Routine.Language.C && routine.body().startsWith(bodyOf(""));
  }

  public static String inLibrary(Routine member) {
    return member.body().substring(member.body().indexOf(SEPARATOR));
  }
}
