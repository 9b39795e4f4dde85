package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.StatementMould;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.sql.parse.Shape;
import turntable.sql.parse.TextForm;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/** Finds the decision for a text, and learns new ones. Safe for several threads. */
final class Decisions {
  /** Forms with one hash differ only in literals that are not lifted. */
  private static final int FORMS_PER_HASH = 8;

  private static final int BYTES_PER_CHARACTER = 16;
  private static final int BYTES_PER_NAME = 256;
  private static final int MAX_AUDIENCES = 10_000;

  /** A text that could not be learned is tried again once in so many runs. */
  private static final int RUNS_BETWEEN_LESSONS = 64;

  private static final int FAILED_LESSON_SLOTS = 1 << 12;

  /** The sessions whose names mean the same, and who have the same rights. */
  static final class Audience {
    final NameContext scope;
    final long roleId;

    private Audience(Reader reader) {
      scope = reader.scope();
      roleId = reader.roleId();
    }
  }

  private record Reader(NameContext scope, long roleId) {}

  /** {@code tables} has the likenesses of a template's tables, and else their spelled names. */
  private record Key(TextForm form, List<SqlType> declared, Audience audience, List<?> tables) {}

  private record Name(String spelled, Audience audience) {}

  /** What a name means under some entries. Races only repeat a check. */
  private static final class Meaning {
    /** Null unless it is a plain table. */
    final @Nullable KnownTable table;

    final Object entries;

    /** The sets of privileges that its audience was found to have. */
    private volatile List<Set<Privilege>> held = List.of();

    Meaning(@Nullable KnownTable table, Object entries) {
      this.table = table;
      this.entries = entries;
    }

    boolean allows(Set<Privilege> wanted, Entries under, long roleId) {
      List<Set<Privilege>> known = held;
      if (known.contains(wanted)) {
        return true;
      }
      long id = requireNonNull(table).relation.id();
      if (!Decision.mayUse(
          wanted.stream().map(each -> new BoundStatement.Use(id, 0, each)).toList(),
          under,
          roleId)) {
        return false;
      }
      held = Stream.concat(known.stream(), Stream.of(wanted)).toList();
      return true;
    }
  }

  private record Forms(List<TextForm> all, int characters) {}

  private final Services services;
  private final BatchLinks links;
  private final Cache<Reader, Audience> audiences =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_AUDIENCES).build();
  private final Cache<Integer, Forms> forms;
  private final Cache<Key, Decision> decisions;
  private final Cache<Name, Meaning> names;
  private final Cache<Long, KnownTable> tables;

  /** By a text's hash, how many more of its runs teach nothing. */
  private final byte[] failedLessons = new byte[FAILED_LESSON_SLOTS];

  Decisions(Services services, BatchLinks links, long maxBytes) {
    this.services = services;
    this.links = links;
    forms = cache(maxBytes / 8, each -> (long) BYTES_PER_CHARACTER * each.characters());
    decisions = cache(maxBytes / 2, each -> PlanCache.bytesOf(each.key, each.model));
    names = cache(maxBytes, each -> each.table == null ? BYTES_PER_NAME : bytesOf(each.table));
    tables = cache(maxBytes, Decisions::bytesOf);
  }

  private static long bytesOf(KnownTable table) {
    return BYTES_PER_NAME + 2L * table.encoded.length;
  }

  private static <K, V> Cache<K, V> cache(long maxBytes, ToLongFunction<V> bytes) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(maxBytes)
        .weigher((K _, V value) -> Math.clamp(bytes.applyAsLong(value), 0, Integer.MAX_VALUE))
        .build();
  }

  Audience audienceOf(Session session) {
    return audiences.get(
        new Reader(session.scope(), session.roles().currentUser().id()), Audience::new);
  }

  /** Null unless the general path has decided how this text runs under these very entries. */
  @Nullable Choice find(String text, List<SqlType> declared, Audience audience, Entries entries) {
    Forms candidates = forms.getIfPresent(TextForm.hashOf(text));
    for (TextForm form : candidates == null ? List.<TextForm>of() : candidates.all()) {
      TextForm.Filling filling = form.match(text);
      Choice choice = filling == null ? null : choose(form, filling, declared, audience, entries);
      if (choice != null) {
        return choice;
      }
    }
    return null;
  }

  private @Nullable Choice choose(
      TextForm form,
      TextForm.Filling filling,
      List<SqlType> declared,
      Audience audience,
      Entries entries) {
    List<Meaning> meanings = meaningsOf(form, filling, audience, entries);
    List<KnownTable> named = tablesOf(meanings);
    Decision decision =
        named == null
            ? null
            : decisions.getIfPresent(new Key(form, declared, audience, likenessesOf(named)));
    if (decision == null || !decision.holdsUnder(entries, audience.roleId)) {
      named = null;
      decision = decisions.getIfPresent(new Key(form, declared, audience, filling.names()));
      if (decision == null || !decision.holdsUnder(entries, audience.roleId)) {
        return null;
      }
    }
    for (int i = 0; named != null && i < named.size(); i++) {
      if (!requireNonNull(meanings).get(i).allows(decision.privileges, entries, audience.roleId)) {
        return null;
      }
    }
    named = named == null ? List.of() : named;
    return new Choice(decision, filling, named, decision.slotsFor(named));
  }

  private static List<KnownTable.Likeness> likenessesOf(List<KnownTable> named) {
    List<KnownTable.Likeness> likenesses = new ArrayList<>(named.size());
    named.forEach(table -> likenesses.add(table.likeness));
    return likenesses;
  }

  /** Null unless a template could stand for the text. */
  private @Nullable List<Meaning> meaningsOf(
      TextForm form, TextForm.Filling filling, Audience audience, Entries entries) {
    List<Meaning> named = new ArrayList<>(filling.names().size());
    for (String spelled : filling.names()) {
      Meaning meaning = meaningOf(new Name(spelled, audience), entries);
      KnownTable table = meaning.table;
      if (table == null || !form.mayName(table.relation.name())) {
        return null;
      }
      for (Meaning earlier : named) {
        if (requireNonNull(earlier.table).relation.name().equals(table.relation.name())) {
          return null;
        }
      }
      named.add(meaning);
    }
    return named.isEmpty() ? null : named;
  }

  private static @Nullable List<KnownTable> tablesOf(@Nullable List<Meaning> meanings) {
    if (meanings == null) {
      return null;
    }
    List<KnownTable> named = new ArrayList<>(meanings.size());
    meanings.forEach(meaning -> named.add(requireNonNull(meaning.table)));
    return named;
  }

  private Meaning meaningOf(Name name, Entries entries) {
    Meaning meaning = names.getIfPresent(name);
    if (meaning == null || !meaning.entries.equals(entries.stamp())) {
      meaning = new Meaning(lookUp(name, entries), entries.stamp());
      names.put(name, meaning);
    }
    return meaning;
  }

  private @Nullable KnownTable lookUp(Name name, Entries entries) {
    Relation table = TextForm.tableOf(name.spelled(), namesOf(name.audience(), entries)::findTable);
    Item item = table == null ? null : entries.byId(table.id());
    return table == null
            || item == null
            || item.isMaterialized()
            || item.partitioning() != null
            || item.isFollowed()
        ? null
        : known(item, table);
  }

  Names namesOf(Audience audience, Entries entries) {
    return new Names(entries, audience.scope, services.system(), List.of());
  }

  private KnownTable known(Item item, Relation table) {
    KnownTable known = tables.getIfPresent(table.id());
    if (known == null || !known.item.equals(item) || !known.relation.equals(table)) {
      known = new KnownTable(item, services.plans().argumentOf(table));
      tables.put(table.id(), known);
    }
    return known;
  }

  /** On a session's own thread, once the general path has had this text. */
  void learn(String text, List<SqlType> declared, Session session) {
    int slot = HashCommon.mix(TextForm.hashOf(text)) & (FAILED_LESSON_SLOTS - 1);
    int left = failedLessons[slot];
    failedLessons[slot] =
        (byte) (left > 0 ? left - 1 : record(text, declared, session) ? 0 : RUNS_BETWEEN_LESSONS);
  }

  /** Whether such a text has lately proved unfit for batches. */
  boolean isUnfit(String text) {
    return failedLessons[HashCommon.mix(TextForm.hashOf(text)) & (FAILED_LESSON_SLOTS - 1)] > 0;
  }

  private boolean record(String text, List<SqlType> declared, Session session) {
    Planned statement = new Planning(session).find(text, declared);
    CachedPlan plan = statement == null ? null : statement.plan();
    Audience audience = audienceOf(session);
    Entries entries = session.transaction().entries();
    if (statement == null || plan == null || !suits(plan)) {
      return false;
    }
    ZoneId zone = session.settings().values().zone();
    DriftGuard.Clearance clearance = services.drift().clear(plan.statement(), zone);
    Names names = namesOf(audience, entries);
    Shape shape = statement.hasLiterals() ? Shape.of(text) : null;
    StatementMould mould = StatementMould.of(statement, shape);
    TextForm made = TextForm.of(text, shape, plan.statement().text(), names::findTable);
    if (clearance == null || mould == null || made == null) {
      return false;
    }
    if (plan.scope().equals(audience.scope) && plan.agreesWith(entries)) {
      decide(intern(made, text), statement, mould, audience, entries)
          .zones
          .put(
              zone,
              new Decision.InZone(
                  clearance,
                  requireNonNull(links.shipment(plan.statement(), Engine.A, zone)),
                  links.shipment(plan.statement(), Engine.B, zone)));
    }
    return true;
  }

  /** The value of a declared type, or a name of an object, cannot be read without its session. */
  private static boolean suits(CachedPlan plan) {
    return (plan.route().allows(Shortcut.BATCH, Conditions.NONE)
            || (plan.route().allows(Shortcut.WRITE_BATCH, Conditions.NONE)
                && plan.namesOnlyPlainTables()
                && plan.statement().slots().distinct().size() == 1))
        && plan.parameters().stream().allMatch(type -> type.named() == null)
        && plan.statement().shipped().relations().equals(plan.bound().relations())
        && plan.bound().relations().stream()
            .allMatch(slot -> slot.definition() instanceof Definition.Table);
  }

  private Decision decide(
      TextForm form, Planned statement, StatementMould mould, Audience audience, Entries entries) {
    CachedPlan plan = requireNonNull(statement.plan());
    TextForm.Filling filling = requireNonNull(form.match(statement.text()));
    PlanCache.Key bound =
        new PlanCache.Key(
            form.sharedText(filling.names()), statement.recipe().declared(), audience.scope);
    KnownTable[] own =
        plan.bound().relations().stream()
            .map(table -> known(requireNonNull(entries.byId(table.id())), table))
            .toArray(KnownTable[]::new);
    List<KnownTable> named = tablesOf(meaningsOf(form, filling, audience, entries));
    boolean template =
        named != null
            && Set.copyOf(named).equals(Set.copyOf(List.of(own)))
            && plan.bound().uses().stream()
                .allMatch(use ->
                    use.viaViewId() == 0
                        && named.stream()
                            .anyMatch(table -> table.relation.id() == use.relationId()))
            && services.plans().isTemplate(bound, plan, namesOf(audience, entries));
    List<KnownTable> similar = template ? named : null;
    return requireNonNull(
        decisions
            .asMap()
            .compute(
                new Key(
                    form,
                    mould.declared(),
                    audience,
                    similar != null ? likenessesOf(similar) : filling.names()),
                (_, known) ->
                    known != null && known.holdsUnder(entries, audience.roleId)
                        ? known
                        : new Decision(form, statement, mould, bound, own, similar)));
  }

  private TextForm intern(TextForm form, String text) {
    Forms all =
        forms
            .asMap()
            .compute(
                TextForm.hashOf(text),
                (_, known) -> {
                  List<TextForm> others = known == null ? List.of() : known.all();
                  if (others.stream().anyMatch(form::isLike)) {
                    return known;
                  }
                  List<TextForm> newest =
                      Stream.concat(Stream.of(form), others.stream())
                          .limit(FORMS_PER_HASH)
                          .toList();
                  return new Forms(newest, newest.size() * text.length());
                });
    return requireNonNull(all).all().stream().filter(form::isLike).findFirst().orElseThrow();
  }
}
