package turntable.proxy.settings;

import static turntable.proxy.settings.Checks.*;

import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Slowdown;
import turntable.proxy.settings.Parameter.Check;

/** The supported settings. Their types, bounds and choices are in {@link Kind}. */
final class Parameters {
  private static final String NO_EFFECT =
      "Accepted for PostgreSQL's clients; it changes no answer here.";
  private static final String ONE_VALUE = "Only this value is supported.";

  static final List<Parameter> ALL =
      Stream.of(reported(), effective(), informative(), oneValued(), inert())
          .flatMap(List::stream)
          .sorted(Comparator.comparing(Parameter::key))
          .toList();
  static final List<Parameter> REPORTED = ALL.stream().filter(Parameter::reported).toList();
  private static final Map<String, Parameter> BY_KEY =
      ALL.stream().collect(Collectors.toUnmodifiableMap(Parameter::key, parameter -> parameter));

  private Parameters() {}

  static @Nullable Parameter find(String key) {
    return BY_KEY.get(key);
  }

  private static List<Parameter> reported() {
    return List.of(
        new Parameter(
            "application_name",
            "",
            true,
            (_, value) -> printableAscii(value),
            "The name shown in pg_stat_activity."),
        new Parameter(
            "client_encoding", "UTF8", true, Checks::encoding, "The client's character set."),
        new Parameter("DateStyle", "ISO, MDY", true, Checks::dateStyle, ONE_VALUE),
        new Parameter(
            Settings.DEFAULT_READ_ONLY,
            "off",
            true,
            ANY,
            "Whether new transactions are read-only."),
        new Parameter("in_hot_standby", "off", true, ANY, "Every proxy takes writes."),
        new Parameter("integer_datetimes", "on", true, ANY, "Times are counted in microseconds."),
        new Parameter(
            "IntervalStyle",
            "postgres",
            true,
            only("postgres", "postgres_verbose", "iso_8601"),
            "How intervals are shown."),
        new Parameter(
            Settings.IS_SUPERUSER,
            "off",
            true,
            ANY,
            "Whether the current role is an administrator."),
        new Parameter("server_encoding", "UTF8", true, ANY, "The character set of stored text."),
        new Parameter(
            "server_version",
            "15.0 (Turntable)",
            true,
            ANY,
            "The PostgreSQL version whose dialect is spoken."),
        new Parameter(Settings.SESSION_AUTHORIZATION, "", true, ANY, "The session's role."),
        new Parameter("standard_conforming_strings", "on", true, only("on"), ONE_VALUE),
        new Parameter(
            "TimeZone",
            "UTC",
            true,
            ZoneSetting::check,
            "The time zone for showing and reading timestamps."));
  }

  private static List<Parameter> effective() {
    return List.of(
        plain(
            Settings.SEARCH_PATH,
            Settings.USUAL_SEARCH_PATH,
            NameLists::check,
            "The schemas tried for a bare name."),
        plain(Settings.ROLE, Settings.NO_ROLE, "The role whose rights count."),
        plain(Settings.STATEMENT_TIMEOUT, "0", "Cancels a statement that runs longer."),
        plain(Settings.LOCK_TIMEOUT, "0", "Cancels a statement that waits longer for one lock."),
        plain(
            Settings.IDLE_IN_TRANSACTION_TIMEOUT,
            "0",
            "Ends a session that stays idle longer inside a transaction."),
        plain(
            Settings.IDLE_TIMEOUT,
            "0",
            "Ends a session that stays idle longer outside a transaction."),
        plain(Settings.MIN_MESSAGES, "notice", "The least severe message sent to the client."),
        plain(
            Settings.DEFAULT_ISOLATION,
            "read committed",
            "The isolation level of new transactions."),
        plain(Settings.ISOLATION, "read committed", "The isolation level of this transaction."),
        plain(Settings.READ_ONLY, "off", "Whether this transaction is read-only."),
        plain(
            Settings.REPLICATION_ROLE,
            "origin",
            "A replica neither checks foreign keys nor cascades."),
        plain(Settings.ENGINE, "auto", "The engine that must run this session's reads."),
        // Stops a role's runaway statements; that gain was not measured. Off, since a long job may
        // rightly run for many minutes. Set it for roles that people query with by hand. See
        // journal/bugs/transactions/timeout-covers-commit.md.
        plain(Settings.TIME_LIMIT, "0", "A statement timeout that only administrators can change."),
        // Leaves more memory to other roles; that gain was not measured. Off, since each node's
        // account already bounds its heap, and a limit makes queries spill or fail sooner. Set it
        // for roles whose reports run beside payments. See journal/decisions/memory-account.md.
        plain(
            Settings.MEMORY_LIMIT,
            "0",
            "The memory that a query's sorts, joins and aggregates may hold."),
        plain(
            Settings.PRIORITY,
            Priorities.DEFAULT,
            "Whose statements go first when the cluster is full."),
        // Shows each node's part in a statement, and gains no speed. Off, since literals reach the
        // logs, and tracing every transaction added about a tenth to the median. Turn it on in one
        // session to follow a slow or failing statement. See journal/runs/slow-writes.md.
        plain(
            Settings.TRACE, "off", "Whether each node logs its part in this session's statements."),
        // Shows where a role's time goes, and gains no speed. Off, since it fills the logs; a
        // sample's cost was not measured. Set it, with the threshold below, to explain a slow tail.
        // One in a thousand was enough at 100,000 statements/s. See journal/runs/large-machines.md.
        plain(Settings.TRACE_ONE_IN, "0", "Traces one transaction in this many; zero for none."),
        plain(
            Settings.TRACE_THRESHOLD,
            "0",
            "The least time for which a sampled transaction is logged."),
        plain(Settings.BATCH, "auto", "Whether statements on engine B run on the Spark cluster."),
        plain(
            Settings.BATCH_ROWS,
            "1000000000",
            "The scanned rows from which they do so by themselves."),
        new Parameter(
            Settings.AS_OF,
            "",
            false,
            (_, value) -> PastTime.canonical(value, ZoneOffset.UTC),
            "The time as of which this session reads; empty for the present."),
        plain(Settings.RESULT_CACHE, "on", "Whether a read may be answered from the result cache."),
        plain(
            Slowdown.LIMIT,
            String.valueOf(Slowdown.DEFAULT_LIMIT),
            "How many times slower on engine B a busy statement must be to pause a migration."),
        plain(Settings.DEFAULT_ENGINE, "a", "The engine on which new tables start."));
  }

  private static List<Parameter> informative() {
    return List.of(
        plain("server_version_num", "150000", "The PostgreSQL version as a number."),
        plain("max_identifier_length", "63", "The most bytes in a name."),
        plain("max_index_keys", "32", "The most columns in a key."),
        plain(Settings.MAX_CONNECTIONS, "0", "The most clients on this proxy."),
        plain("lc_collate", "C", "Text sorts by its bytes."),
        plain("lc_ctype", "C", "Only ASCII letters have cases."),
        plain(
            "extra_float_digits",
            "1",
            only("1", "2", "3"),
            "Floats print in their shortest exact form."));
  }

  private static List<Parameter> oneValued() {
    return Map.ofEntries(
            Map.entry("array_nulls", "on"),
            Map.entry("transform_null_equals", "off"),
            Map.entry("quote_all_identifiers", "off"),
            Map.entry("bytea_output", "hex"),
            Map.entry("lc_messages", "C"),
            Map.entry("lc_monetary", "C"),
            Map.entry("lc_numeric", "C"),
            Map.entry("lc_time", "C"),
            Map.entry("default_tablespace", ""),
            Map.entry("default_table_access_method", "heap"),
            Map.entry("password_encryption", "scram-sha-256"),
            Map.entry("backslash_quote", "safe_encoding"),
            // Dumps of PostgreSQL 17 and later begin with it.
            Map.entry("transaction_timeout", "0"),
            Map.entry("default_with_oids", "off"))
        .entrySet()
        .stream()
        .map(setting ->
            plain(setting.getKey(), setting.getValue(), only(setting.getValue()), ONE_VALUE))
        .toList();
  }

  private static List<Parameter> inert() {
    Stream<Parameter> switches =
        Stream.of(
                "check_function_bodies",
                "row_security",
                "escape_string_warning",
                "synchronize_seqscans",
                "jit",
                "geqo",
                "enable_seqscan",
                "enable_indexscan",
                "enable_indexonlyscan",
                "enable_bitmapscan",
                "enable_hashjoin",
                "enable_mergejoin",
                "enable_nestloop",
                "enable_hashagg",
                "enable_sort",
                "enable_material",
                "enable_memoize",
                "enable_tidscan",
                "enable_incremental_sort",
                "enable_gathermerge",
                "enable_parallel_append",
                "enable_parallel_hash",
                "enable_partition_pruning",
                "enable_async_append")
            .map(name -> plain(name, "on", NO_EFFECT));
    Stream<Parameter> others =
        Stream.of(
            plain("default_transaction_deferrable", "off", NO_EFFECT),
            plain("transaction_deferrable", "off", NO_EFFECT),
            plain("synchronous_commit", "on", "Every commit is durable, whatever this says."),
            plain("xmloption", "content", NO_EFFECT),
            plain("plan_cache_mode", "auto", NO_EFFECT),
            plain("enable_partitionwise_join", "off", NO_EFFECT),
            plain("enable_partitionwise_aggregate", "off", NO_EFFECT),
            plain("temp_buffers", "8MB", NO_EFFECT),
            plain("join_collapse_limit", "8", NO_EFFECT),
            plain("from_collapse_limit", "8", NO_EFFECT),
            plain("work_mem", "4MB", NO_EFFECT),
            plain("maintenance_work_mem", "64MB", NO_EFFECT),
            plain("effective_cache_size", "4GB", NO_EFFECT),
            plain("ssl_renegotiation_limit", "0", NO_EFFECT),
            plain("random_page_cost", "4", NO_EFFECT),
            plain("vacuum_cost_delay", "0", NO_EFFECT),
            plain("vacuum_cost_limit", "200", NO_EFFECT),
            plain("jit_above_cost", "100000", NO_EFFECT),
            plain("parallel_setup_cost", "1000", NO_EFFECT),
            plain("parallel_tuple_cost", "0.1", NO_EFFECT),
            plain("min_parallel_table_scan_size", "8MB", NO_EFFECT),
            plain("min_parallel_index_scan_size", "512kB", NO_EFFECT),
            plain("max_parallel_workers", "8", NO_EFFECT),
            plain("max_parallel_maintenance_workers", "2", NO_EFFECT),
            plain("parallel_leader_participation", "on", NO_EFFECT),
            plain("seq_page_cost", "1", NO_EFFECT),
            plain("cpu_tuple_cost", "0.01", NO_EFFECT),
            plain("hash_mem_multiplier", "2", NO_EFFECT),
            plain("constraint_exclusion", "partition", NO_EFFECT),
            plain("default_statistics_target", "100", NO_EFFECT),
            plain("cursor_tuple_fraction", "0.1", NO_EFFECT),
            plain("geqo_threshold", "12", NO_EFFECT),
            plain("force_parallel_mode", "off", NO_EFFECT),
            plain("max_parallel_workers_per_gather", "2", NO_EFFECT));
    return Stream.concat(switches, others).toList();
  }

  private static Parameter plain(String name, String initial, String description) {
    return plain(name, initial, ANY, description);
  }

  private static Parameter plain(String name, String initial, Check check, String description) {
    return new Parameter(name, initial, false, check, description);
  }
}
