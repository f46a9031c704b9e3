package dev.understudy.manager;

import dev.understudy.manager.placement.Layout;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster is created with. It never changes.
 *
 * @param expectedNodes the partitions are laid out once this many nodes (loops) have registered
 * @param minCopies 1 lets a partition go on with one copy when no other node is alive; 2 does not
 * @param streams how many streams share out the partitions at first, or 0 for a log to each
 */
public record ClusterPlan(
    int partitions,
    int replicas,
    int expectedNodes,
    int minCopies,
    int copysetsPerNode,
    int streams) {
  public static final int MAX_PARTITIONS = Partitioning.MAX_PARTITIONS;
  public static final int MAX_REPLICAS = 5;

  /**
   * Whether a new cluster with many partitions gets streams unasked. They carry half as much again
   * at 7,200 replicas a loop, and end the collapse under a failure at 100,000. It is off until
   * their searches, audit and check of a crowd are complete and clean. Turn it on for a cluster of
   * over 20,000 replicas a loop. See the journal's streams-by-default.md.
   */
  public static final boolean AUTO_STREAMS = false;

  /** Beyond this, streams pay. The usual 75 partitions a node stay well below. */
  private static final int MOST_LONE_REPLICAS_PER_LOOP = 1000;

  /**
   * They are not divided, so a fleet that has grown tenfold leads three on each loop. The peak is
   * that of 16, while 75 cost a tenth of it.
   */
  private static final int STREAMS_PER_LOOP = 32;

  /** A zone's loss changes every stream, and writes wait 20 ms longer for each thousand. */
  private static final int ENOUGH_STREAMS = 9600;

  private static final int LEAST_STREAMS_PER_LOOP = 4;

  /** A failure changes each of them, and docs/streams.md has what that costs. */
  private static final int CROWDED_REPLICAS_PER_LOOP = 20_000;

  public ClusterPlan {
    require("partitions", partitions, 1, MAX_PARTITIONS);
    require("replicas", replicas, 1, MAX_REPLICAS);
    require("the number of nodes", expectedNodes, 1, 1_000_000);
    require("min_copies", minCopies, 1, Math.min(2, replicas));
    require("copysets per node", copysetsPerNode, 0, 1000);
    require("streams", streams, 0, partitions);
  }

  /** What every plan's encoding begins with. */
  public record WithoutStreams(
      int partitions, int replicas, int expectedNodes, int minCopies, int copysetsPerNode) {
    private static final Codec<WithoutStreams> CODEC = Records.codec(WithoutStreams.class);

    public ClusterPlan with(int streams) {
      try {
        return new ClusterPlan(
            partitions, replicas, expectedNodes, minCopies, copysetsPerNode, streams);
      } catch (IllegalArgumentException invalid) {
        throw new MalformedException("invalid plan: " + invalid.getMessage());
      }
    }
  }

  public ClusterPlan(int partitions, int replicas, int expectedNodes) {
    this(partitions, replicas, expectedNodes, 1, Layout.DEFAULT_COPYSETS, 0);
  }

  /** How many a new cluster of this shape gets on the disk store, if its size is to decide. */
  public int usualStreams() {
    return replicasOnEach(expectedNodes) <= MOST_LONE_REPLICAS_PER_LOOP
        ? 0
        : (int) streamsFor(expectedNodes, STREAMS_PER_LOOP);
  }

  /** A large fleet gets fewer for each loop than are wanted. */
  public static long streamsFor(long loops, int wantedPerLoop) {
    return Math.min(
        wantedPerLoop * loops, Math.max(ENOUGH_STREAMS, LEAST_STREAMS_PER_LOOP * loops));
  }

  /** Present if so many loops would have too many of its partitions, and none is in a stream. */
  public Optional<String> warningOfCrowding(int loops) {
    long each = replicasOnEach(loops);
    if (streams > 0 || each <= CROWDED_REPLICAS_PER_LOOP) {
      return Optional.empty();
    }
    return Optional.of(
        ("each loop holds %d partitions without streams, and with over %d a failure can stall writes"
                + " for a minute. Add nodes, or move to a new cluster on the disk store with the"
                + " setting auto_streams=true. On the disk store the managers' setting"
                + " regroup=16 makes them in place. See docs/streams.md")
            .formatted(each, CROWDED_REPLICAS_PER_LOOP));
  }

  private long replicasOnEach(int loops) {
    return (long) partitions * Math.min(replicas, loops) / loops;
  }

  /** How many configurations it begins with: one for each stream, or else for each partition. */
  public int configs() {
    return streams == 0 ? partitions : streams;
  }

  /** The number of the first configuration. The others follow it. */
  public int firstNumber() {
    return streams == 0 ? 0 : partitions;
  }

  /** Those of all configurations, ascending. */
  public IntStream numbers() {
    return IntStream.range(firstNumber(), firstNumber() + configs());
  }

  /** One of its own streams, or null if the number is a partition's. */
  public Config.@Nullable OfStream newStream(int number, long born) {
    if (number < partitions) {
      return null;
    }
    int first = firstPartitionOf(number);
    int count = firstPartitionOf(number + 1) - first;
    return new Config.OfStream(PartitionRanges.range(first, count), born);
  }

  private int firstPartitionOf(int number) {
    return (int) ((long) (number - firstNumber()) * partitions / streams);
  }

  public WithoutStreams withoutStreams() {
    return new WithoutStreams(partitions, replicas, expectedNodes, minCopies, copysetsPerNode);
  }

  public byte[] encode() {
    Encoder out = new Encoder(32);
    WithoutStreams.CODEC.encode(withoutStreams(), out);
    return (streams == 0 ? out : out.putVar(streams)).toBytes();
  }

  public static Optional<ClusterPlan> decode(byte[] bytes) {
    try {
      Decoder in = new Decoder(bytes);
      ClusterPlan plan =
          WithoutStreams.CODEC.decode(in).with(in.remaining() == 0 ? 0 : in.getVarInt());
      return in.remaining() == 0 ? Optional.of(plan) : Optional.empty();
    } catch (MalformedException bad) {
      return Optional.empty();
    }
  }

  private static void require(String name, int value, int least, int most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          name + " must be from " + least + " to " + most + ", not " + value);
    }
  }
}
