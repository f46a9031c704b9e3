package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Family;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator or a standby asks a node about its logs. A tag comes back unchanged. */
public sealed interface LogMessage {
  /** In place of the commit point of a log whose partitions go on in another. */
  long NO_END = Long.MAX_VALUE;

  long tag();

  /**
   * Asks for the committed entries after a position.
   *
   * @param ofPrimary whether only a primary that may read is to answer, so that its commit point
   *     covers every write acknowledged before the question. Only for a service on a store.
   */
  record Ask(long tag, int partition, Position after, boolean ofPrimary)
      implements LogMessage, AboutPartition {}

  /**
   * As an {@link Ask} of the primary, but the node holds it until a {@link Poll} finds something to
   * tell, and keeps the entries after that position for the reader.
   */
  record Follow(long tag, int partition, Position after, long reader)
      implements LogMessage, AboutPartition {}

  /**
   * Has the node look at every {@link Follow} that it holds on this connection.
   *
   * @param standbyLevel the feature level that the reader's own cluster has enabled. It is 0 for an
   *     archive, and from earlier releases.
   */
  record Poll(long tag, int standbyLevel) implements LogMessage {
    public Poll(long tag) {
      this(tag, 0);
    }
  }

  /**
   * The answer to that. Any other {@link Follow} that is held has every write that was acknowledged
   * before the poll.
   *
   * @param due the tags of those that will be answered
   * @param wallMillis the time that the node would have logged then. Earlier releases give 0.
   * @param isAgreed whether that time rests on more than one clock
   */
  record Polled(long tag, List<Long> due, long wallMillis, boolean isAgreed)
      implements LogMessage {}

  /**
   * The next entries, which need not reach the commit point.
   *
   * @param schema the enabled one with the answering node's code in its lineage, which covers them.
   *     On the wire it is empty if it is that of the last answer.
   * @param coveredTerm the schema also covers all that will ever be logged through this term
   * @param successor for a {@link Follow}, the cluster that has taken over for good, or empty.
   *     Earlier releases name none.
   */
  record Found(
      long tag,
      long committedIndex,
      List<Entries> runs,
      byte[] schema,
      long coveredTerm,
      String successor)
      implements LogMessage {
    public Found withSchema(byte[] other) {
      return new Found(tag, committedIndex, runs, other, coveredTerm, successor);
    }

    public Found with(long otherIndex, List<Entries> otherRuns) {
      return new Found(tag, otherIndex, otherRuns, schema, coveredTerm, successor);
    }

    public Found succeededBy(String address) {
      return new Found(tag, committedIndex, runs, schema, coveredTerm, address);
    }

    @Override
    public String toString() {
      return "Found[tag="
          + tag
          + ", committedIndex="
          + committedIndex
          + ", "
          + runs.size()
          + " runs]";
    }
  }

  /**
   * The node cannot tell now, or is not the one to ask.
   *
   * @param primary whom it would ask, if it knows
   */
  record NotNow(long tag, @Nullable Address primary) implements LogMessage {
    public NotNow(long tag) {
      this(tag, null);
    }
  }

  /** Its log begins later. */
  record Gone(long tag, Position base) implements LogMessage {}

  /** The partition's history does not pass through that position, or writes were given up since. */
  record Forked(long tag) implements LogMessage {}

  /** Asks a primary that may read whether its history passes through a committed position. */
  record Trace(long tag, int partition, Position position) implements LogMessage, AboutPartition {}

  /**
   * The answer to that.
   *
   * @param holds false also where writes were given up since, and the log no longer shows which
   * @param schema as in {@link Found}, for every entry so far
   * @param wallMillis the time that the node would log now
   * @param latestIndex no write that was acknowledged before the question has a higher one
   * @param isLoading whether it is being restored or is a standby's, so that a copy is of no use
   */
  record Traced(
      long tag, boolean holds, byte[] schema, long wallMillis, long latestIndex, boolean isLoading)
      implements LogMessage {
    @Override
    public String toString() {
      return "Traced[tag=" + tag + ", holds=" + holds + "]";
    }
  }

  /**
   * A standby has been promoted by force, so the partition must send its callers there.
   *
   * @param heirs the clusters that have passed their place on to it, and will do as well
   */
  record Succeeded(long tag, int partition, String successor, List<Long> heirs)
      implements LogMessage, AboutPartition {}

  /** The answer to that, once it is committed. */
  record Yielded(long tag) implements LogMessage {}

  /**
   * The answer to a {@link Follow} or an {@link Ask} of a partition whose entries are in a stream.
   *
   * @param successor as in {@link Found}
   * @param ended the earlier logs of the partition that this node still has, if any member was
   *     asked. An {@link AskStream} reads them, even the partition's own.
   */
  record InStream(long tag, int stream, String successor, List<Integer> ended)
      implements LogMessage {}

  /** The last entry that a reader has of a partition. */
  record Reached(int partition, Position position) {}

  /**
   * Asks where in the streams' logs some partitions go on. The search may be long, so the asker
   * waits as for a {@link Follow}.
   *
   * @param ofPrimary as in {@link Ask}, of the stream that has the first
   */
  record Seek(long tag, List<Reached> partitions, boolean ofPrimary, long reader)
      implements LogMessage {
    public Seek {
      if (partitions.isEmpty()) {
        throw new IllegalArgumentException("a search needs a partition");
      }
    }
  }

  /**
   * The answer to that. The lists give places in the question. Of a partition that is in none, the
   * node cannot tell now.
   *
   * @param forcedAt that of the stream's configuration
   */
  record Sought(
      long tag, List<Start> starts, List<Integer> gone, List<Integer> forked, long forcedAt)
      implements LogMessage {}

  /**
   * All that those partitions have logged since lies after a position in a stream's log.
   *
   * @param end the history through this entry has their positions
   */
  record Start(int stream, Position after, Position end, List<Integer> places) {}

  /**
   * As an {@link Ask} of any member, for the entries of a stream. They come with only the wanted
   * partitions' sections. If the stream has ended, their commit point is {@link #NO_END}, and after
   * the last the answer is {@link Forked}.
   */
  record AskStream(long tag, int stream, Position after, PartitionRanges wanted)
      implements LogMessage {}

  /**
   * The same as a {@link Follow}.
   *
   * @param passes later entries that the history must have too
   * @param forcedAt as when the partitions were sought. Any other is a fork.
   * @param keptAfter the reader needs the entries after this index, also for other partitions
   */
  record FollowStream(
      AskStream ask, List<Position> passes, long forcedAt, long reader, long keptAfter)
      implements LogMessage {
    @Override
    public long tag() {
      return ask.tag;
    }
  }

  /** Asks how the node was started. */
  record Describe(long tag) implements LogMessage {}

  /**
   * The answer to that.
   *
   * @param idBytes the weight of request ids above which the node sheds them. Earlier releases give
   *     0.
   */
  record Description(long tag, String text, long idBytes) implements LogMessage {}

  /** The entries of a run. Their commands stay in its bytes. */
  static List<Entry> entriesOf(Entries run) {
    Decoder in = run.at(run.firstIndex());
    return Stream.generate(() -> Entry.view(in)).limit(run.count()).toList();
  }

  Codec<LogMessage> CODEC =
      new Family<LogMessage>()
          .with(0, Ask.class)
          .with(1, Found.class)
          .with(2, NotNow.class)
          .with(3, Gone.class)
          .with(4, Forked.class)
          .with(5, Describe.class)
          .with(6, Description.class)
          .with(7, Trace.class)
          .with(8, Traced.class)
          .with(9, Follow.class)
          .with(10, Poll.class)
          .with(11, Polled.class)
          .with(12, Succeeded.class)
          .with(13, Yielded.class)
          .with(14, InStream.class)
          .with(15, Seek.class)
          .with(16, Sought.class)
          .with(17, AskStream.class)
          .with(18, FollowStream.class);
}
