package turntable.catalog.protocol;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.Member;
import turntable.catalog.api.Notice;
import turntable.catalog.api.Sighting;
import turntable.catalog.state.Command;
import turntable.net.Address;
import turntable.net.Versions;
import turntable.net.codec.Codec;

/** What a client asks of a member. */
public sealed interface Request {
  /** Answered by Confirmable, once a majority's terms agree. */
  record Heads(long[] tableIds) implements Request {}

  record AllHeads() implements Request {}

  /** Any member answers these three, if it has applied {@code minPosition}. */
  record EntriesSince(long definitionsAt, long minPosition) implements Request {}

  record FindEntry(Entry.Name name, long minPosition) implements Request {}

  record ReadLog(long tableId, long afterVersion, long minPosition) implements Request {}

  /** Names updates that one run of a member keeps for a while. */
  record Copy(long incarnation, long number) {}

  /** Answered by Updates or NoSuchCopy. */
  record EntryPage(Copy copy, int index) implements Request {}

  /** Answered by Logs. */
  record ReadLogs(long minPosition, List<ReadLog> pulls) implements Request {}

  /** Answered by Exported, with the first chunk of a copy of the state. */
  record Export(long minPosition) implements Request {}

  record ExportedChunk(long position, int index) implements Request {}

  /** Answered by Batches, with the first of those that lie between the two positions. */
  record ReadBatches(long after, long through) implements Request {}

  record LargestTails(int limit) implements Request {}

  record OldestOpen() implements Request {}

  record ReadZoneRules(long minPosition) implements Request {}

  record ReadAnnouncements(long afterPosition) implements Request {}

  /**
   * Only the leader of {@code term} takes it, so a later batch cannot pass one that was turned
   * away. It is {@code hurried} if others may be queueing behind it: for its locks, or because its
   * sender can send no more. {@code notices} are by the index of their command. The commands may
   * rest on what their sender has {@code seen}.
   */
  record Submit(
      int term,
      Commands commands,
      boolean hurried,
      Map<Integer, List<Notice>> notices,
      @Nullable Sighting seen)
      implements Request {}

  /**
   * A sign of life from one node, with how long its last ones travelled, how late they began, and
   * how long work waited meanwhile for the busiest of its network threads. It asks for {@code
   * share} sixteenths of its tables. {@code zoneRulesAt} names the time-zone rules that it uses, or
   * is 0. Its caches may hold the commits up to {@code cached}. Without {@code open}, its oldest
   * position holds for every database.
   */
  record Beat(
      Member member,
      long oldestOpenPosition,
      Lag travel,
      Lag stalls,
      Lag queueing,
      List<Member> unreachable,
      int share,
      long zoneRulesAt,
      @Nullable Sighting cached,
      @Nullable Horizons open) {}

  /**
   * {@code carried} comes from the nodes behind a relay. {@code known} is the sender's fleet, which
   * it includes until this leader has answered.
   */
  record Heartbeat(@Nullable Beat own, List<Beat> carried, long fleetVersion, @Nullable Fleet known)
      implements Request {}

  record Describe() implements Request {}

  record ChangeMembers(Address subject, boolean add) implements Request {}

  /** Lets the next recovery go on without these members, and whatever disks were lost. */
  record AcceptLoss(List<Address> absent) implements Request {}

  /** Asks that these tables share a writer. The reply says nothing. */
  record OneWriter(long[] tableIds) implements Request {}

  record PositionBefore(long millis, long minPosition) implements Request {}

  record FormerEntries(long position, long minPosition, boolean onlyLasting) implements Request {}

  /** Answered by Log. */
  record FormerLog(long tableId, long position, long minPosition) implements Request {}

  /**
   * Asks the leader how much it has of the term that was seen. If a node of this cluster is the
   * {@code witness}, a leader that lacks any of that stops serving.
   */
  record Account(Sighting seen, boolean witness) implements Request {}

  /** Stored in the log as it is. */
  record Commands(List<Command> list) {
    public static final Codec<Commands> CODEC = Codec.of(Commands.class);

    private static final Map<Integer, Codec<Commands>> EARLIER = new ConcurrentHashMap<>();

    /** Throws for anything from after the cluster's version, which a member may not know. */
    public byte[] toBytes(int clusterVersion) {
      return (clusterVersion >= Versions.THIS_BUILD.newest()
              ? CODEC
              : EARLIER.computeIfAbsent(clusterVersion, each -> Codec.of(Commands.class, each)))
          .toBytes(this);
    }
  }
}
