package dev.understudy.node.link;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What nodes say to each other. A primary's messages about a partition belong to an attachment,
 * which {@link Open} starts and which ends with {@link Withdraw} or with the connection. Answers
 * carry the attachment's ticket.
 */
public sealed interface PeerMessage {
  /**
   * Asks for a lease, and grants one by echoing the times of the last heartbeat received.
   *
   * @param leaseNanos the length of the grant, counted from the echoed time
   * @param idLimitMillis the longest window of request ids that the sender has room for
   * @param pieces how many pieces of long frames the sender has received on this connection
   * @param urgent whether to answer at once
   */
  record Heartbeat(
      long sentNanos,
      long sentWallMillis,
      long echoNanos,
      long echoWallMillis,
      long leaseNanos,
      Health health,
      DiskNews disk,
      int idLimitMillis,
      long pieces,
      boolean urgent,
      Room room,
      ClockNews clock)
      implements PeerMessage {}

  /**
   * What turns a heartbeat's wall time into a {@link ClockReading}.
   *
   * @param errorMillis by how much the sender's wall clock is ahead of its corrected one
   * @param heldNanos how long ago the echoed heartbeat reached the sender
   * @param leadMillis by how much its corrected clock is ahead of the cluster's time
   */
  record ClockNews(boolean isAgreed, long errorMillis, long heldNanos, long leadMillis) {
    /** Of a build that sends none. */
    static final ClockNews NONE = new ClockNews(false, 0, 0, 0);
  }

  /**
   * How quick a node's disk is, to within a tick.
   *
   * @param waitNanos for how long the change that is being timed has waited for its sync
   * @param tookNanos how long the last one waited
   * @param timings how many have been timed
   * @param storeNanos the store's longest recent stall
   * @param usualNanos how long a write spends in the node, in its sync and in all queues
   */
  record DiskNews(long waitNanos, long tookNanos, long timings, long storeNanos, long usualNanos) {
    static final DiskNews NONE = new DiskNews(0, 0, 0, 0, 0);

    /** About how long a write waits for this disk. */
    long lagNanos() {
      return Math.max(waitNanos, tookNanos);
    }
  }

  /** What a node says of itself. */
  enum Health {
    WELL,
    /** It is behind with applying, so primaries should refuse new writes for a moment. */
    SATURATED,
    DISK_STOPPED,
    /** It hears neither the receiver nor most others, and so leaves the complaining to them. */
    DEAF;

    private static final Health[] ALL = values();
  }

  /** How the sender's process will be named in its obituary. It is sent once on each connection. */
  record Seal(long value) implements PeerMessage {}

  /** Bytes that only show how quick the link is. It needs the second feature level. */
  record Filler(byte[] bytes) implements PeerMessage {
    @Override
    public String toString() {
      return "Filler[" + bytes.length + " bytes]";
    }
  }

  /**
   * Goes with a heartbeat, if it has changed, from a node that takes primaries. It needs the third
   * feature level.
   *
   * @param queueMicros how long a call has lately waited there, for the loop or the worker
   * @param busyPercent of its busiest thread, over half a second
   * @param latestBusyPercent the same over a tenth, which shows a load that has just begun
   * @param workMicros what the calls that it leads take in a second
   */
  record Load(
      long queueMicros, int busyPercent, int latestBusyPercent, int primaries, long workMicros)
      implements PeerMessage {}

  /**
   * The share of its time for which the sender's loop has lately stood still. It goes with a
   * heartbeat, if it has changed, and needs the fourth feature level.
   */
  record LostTime(int percent) implements PeerMessage {}

  /** Asks once for up to so many of the receiver's primaries. It needs the third feature level. */
  record Invitation(int primaries) implements PeerMessage {}

  /**
   * All peers that the sender finds late, whenever that changes. It needs the third level.
   *
   * @param rack the sender's, if it leaves late members out. Each connection then begins with this.
   */
  record Late(List<Integer> peers, @Nullable Rack rack) implements PeerMessage {}

  /** Between a node that reaches no leader and a peer that does. See {@link GoBetween}. */
  sealed interface OfManagers extends PeerMessage {}

  /** The sender's era, once on each connection and after each change, unless it has no leap. */
  record InEra(Era era) implements OfManagers {}

  /** Asks the receiver to tell the managers of that era how far the sender knows their log. */
  record Testimony(Era era, long knownVersion) implements OfManagers {}

  /** Their answer, if they have forgotten none of it. */
  record Cleared(Era era, long knownVersion) implements OfManagers {}

  /** The managers of that era have registered another process as the receiver's node. */
  record Replaced(Era era) implements OfManagers {}

  /** A message for one replica. */
  sealed interface ToReplica extends PeerMessage, AboutPartition {}

  /** Passes on a configuration that the receiver may not have heard from the managers. */
  record Configure(Config config, Era era, List<NodeAddress> addresses) implements ToReplica {
    @Override
    public int partition() {
      return config.partition();
    }
  }

  /**
   * Fences the receiver with the configuration's term, and asks it to follow.
   *
   * @param forEvidence whether a takeover may rest on the answer
   */
  record Open(Configure news, long ticket, boolean forEvidence) implements ToReplica {
    @Override
    public int partition() {
      return news.partition();
    }
  }

  /** Says where the follower's log goes on from. Prepares follow. */
  record Align(int partition, Alignment how, long index, long term, long primaryLastIndex)
      implements ToReplica {}

  /** How a follower's log relates to the primary's. */
  enum Alignment {
    /** They agree through the index. */
    CONTINUE,
    /** The follower starts again from that base, and needs a full copy. */
    RESET,
    /** The follower has committed entries that the primary lacks. It keeps them. */
    CONFLICT,
    /**
     * As {@link #CONTINUE} if the follower's log ends in that very entry. If not, another comes.
     */
    IF_SAME,
    /** As {@link #RESET}, but the primary has the entries between, and sends them when asked. */
    SKIP
  }

  record Prepare(int partition, long commitIndex, Entries entries) implements ToReplica {}

  record Commit(int partition, long commitIndex) implements ToReplica {}

  /** Asks a fenced replica with a better log for its entries. */
  record Fetch(int partition, long fromIndex) implements ToReplica {}

  /**
   * Tells a successor that the sender will read no more in that term, and that it had itself
   * outwaited every earlier primary.
   */
  record Resigned(int partition, long term) implements ToReplica {}

  /** A follower's message to its primary. */
  sealed interface ToPrimary extends ToReplica {
    long ticket();
  }

  /**
   * From here on the link's grants cover the partition.
   *
   * @param graceNanos for how much longer an earlier primary may hold a lease from the sender
   * @param standing sure only from a member
   * @param endBeforeDamage from a lost log that can still vouch for where it ended
   */
  record Opened(
      int partition,
      long ticket,
      LogSummary log,
      Standing standing,
      long commitIndex,
      long graceNanos,
      @Nullable EntryId endBeforeDamage)
      implements ToPrimary {}

  /** The follower has synced the primary's log through an index. */
  record Ack(int partition, long ticket, long index, Fitness fitness) implements ToPrimary {}

  /** What kind of member a follower could be. */
  enum Fitness {
    /** None, until its log is mended and the managers know that it was damaged. */
    DAMAGED,
    /** One that logs new writes, but lacks the state or is far behind with applying. */
    LOG_ONLY,
    WHOLE,
    /** As {@link #LOG_ONLY}, with an overlong log that must stay. It needs the second level. */
    LOG_FULL,
    /**
     * It would be whole, but for some rows, or some of its stream's partitions, which are damaged
     * or have stopped. It needs the fourth level.
     */
    PARTLY_WHOLE,
    /**
     * Its state and log together are a whole copy, but it is far behind with applying, and would be
     * slow to take over. It needs the fourth level.
     */
    UNAPPLIED;

    private static final Fitness[] ALL = values();
  }

  /** No entries means that the sender no longer has them. */
  record Fetched(int partition, long ticket, List<Entry> entries) implements ToPrimary {}

  /** Asks for the next entries that a shelved log lacks, of those through an index. */
  record Lacks(int partition, long ticket, LogSummary shelf, long throughIndex)
      implements ToPrimary {}

  /** The answer. No entries means that the primary's log does not go on from the shelved one. */
  record Missed(int partition, List<Entries> runs) implements ToReplica {}

  /**
   * Tells a log keeper that replaces another to fetch the entries after that position too, behind
   * the new ones. It comes before the {@link Align}, from the fourth level.
   */
  record KeepAfter(int partition, long index, long term) implements ToReplica {}

  /** The sender does not follow. Grants after this on the link do not cover the partition. */
  record Withdraw(int partition, long ticket) implements ToPrimary {}

  Codec<PeerMessage> CODEC =
      new Family<PeerMessage>()
          .frozen(0, Prepare.class, EntryCodecs::encodePrepare, EntryCodecs::decodePrepare)
          .frozen(
              1,
              Ack.class,
              (m, out) ->
                  out.putVar(m.partition)
                      .putVar(m.ticket)
                      .putVar(m.index)
                      .putByte(m.fitness.ordinal()),
              in ->
                  new Ack(
                      in.getVarInt(),
                      in.getVar(),
                      in.getVar(),
                      Records.choose(Fitness.ALL, in.getByte())))
          .frozen(
              2,
              Commit.class,
              (m, out) -> out.putVar(m.partition).putVar(m.commitIndex),
              in -> new Commit(in.getVarInt(), in.getVar()))
          .with(3, Heartbeat.class, PeerMessage::encodeHeartbeat, PeerMessage::decodeHeartbeat)
          .with(4, Configure.class, RoleCodecs::encodeConfigure, RoleCodecs::decodeConfigure)
          .with(5, Open.class, RoleCodecs::encodeOpen, RoleCodecs::decodeOpen)
          .with(6, Opened.class, RoleCodecs::encodeOpened, RoleCodecs::decodeOpened)
          .with(7, Align.class, RoleCodecs::encodeAlign, RoleCodecs::decodeAlign)
          .with(8, Fetch.class)
          .with(9, Fetched.class, EntryCodecs::encodeFetched, EntryCodecs::decodeFetched)
          .with(10, Withdraw.class)
          .with(11, Resigned.class)
          .with(12, InEra.class)
          .with(13, Testimony.class)
          .with(14, Cleared.class)
          .with(15, Replaced.class)
          .with(80, Seal.class)
          .with(85, Filler.class)
          .with(86, Load.class)
          .with(87, Invitation.class)
          .with(94, Late.class)
          .with(95, LostTime.class)
          .with(92, KeepAfter.class)
          .with(90, Lacks.class, RoleCodecs::encodeLacks, RoleCodecs::decodeLacks)
          .with(91, Missed.class, EntryCodecs::encodeMissed, EntryCodecs::decodeMissed);

  private static void encodeHeartbeat(Heartbeat beat, Encoder out) {
    out.putLong(beat.sentNanos).putLong(beat.sentWallMillis);
    out.putLong(beat.echoNanos).putLong(beat.echoWallMillis);
    out.putVar(beat.leaseNanos);
    out.putByte(beat.health.ordinal());
    out.putVar(beat.disk.waitNanos).putVar(beat.disk.tookNanos);
    out.putVar(beat.disk.timings).putVar(beat.disk.storeNanos).putVar(beat.disk.usualNanos);
    out.putVar(beat.idLimitMillis).putVar(beat.pieces).putBoolean(beat.urgent);
    out.putByte(beat.room.ordinal());
    out.putBoolean(beat.clock.isAgreed)
        .putSigned(beat.clock.errorMillis)
        .putVar(beat.clock.heldNanos)
        .putSigned(beat.clock.leadMillis);
  }

  private static Heartbeat decodeHeartbeat(Decoder in) {
    return new Heartbeat(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getVar(),
        Records.choose(Health.ALL, in.getByte()),
        new DiskNews(in.getVar(), in.getVar(), in.getVar(), in.getVar(), in.getVar()),
        in.getVarInt(),
        in.getVar(),
        in.getBoolean(),
        Room.decode(in),
        in.remaining() == 0
            ? ClockNews.NONE
            : new ClockNews(in.getBoolean(), in.getSigned(), in.getVar(), in.getSigned()));
  }
}
