package dev.understudy.cli;

import dev.understudy.env.Address;
import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.protocol.operations.OperatorMessage.DiskStatus;
import dev.understudy.protocol.operations.OperatorMessage.ManagerStatus;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.PolicyStatus;
import dev.understudy.protocol.operations.OperatorMessage.RackStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What the managers of a made-up fleet would say. */
public final class Fleets {
  private Fleets() {}

  public static List<NodeStatus> nodes(int nodes, int racks) {
    return some(nodes, id -> node(id, racks, "up"));
  }

  public static PartitionStatus partition(int id) {
    return new PartitionStatus(
        id, 1, true, 3, List.of(84), -1, List.of(165), List.of(17), "2 of 3 replicas");
  }

  /** A lost rack of -1 is none. */
  public static Status status(int nodes, int racks, int lostRack) {
    int perRack = nodes / racks;
    int down = lostRack < 0 ? 0 : perRack;
    int partitions = 75 * nodes;
    return new Status(
        1,
        partitions,
        3,
        partitions,
        225 * down,
        0,
        0,
        0,
        1,
        8,
        nodes,
        nodes - down,
        nodes,
        0,
        225L * down,
        0,
        0,
        0,
        500L * nodes,
        4 * down,
        221 * down,
        420,
        some(3, id -> new ManagerStatus(id, new Address("m" + id, 7400), true, true, 0)),
        some(
            racks,
            rack ->
                new RackStatus(
                    0, rack, perRack, rack == lostRack ? 0 : perRack, 225 * perRack, 75 * perRack)),
        some(down, at -> node(lostRack + at * racks, racks, "down")),
        List.of(),
        some(down, Fleets::partition),
        some(down, id -> new CopyStatus(id, 3, 165, id * 1_000_000L, 60_000_000, 60 - id, "")),
        List.of(new PartitionLoad(42, 12_345)),
        List.of(),
        some(Math.min(1, down), first -> "rack " + lostRack + " is down"),
        3,
        LaterCalls.NONE,
        new DiskStatus(nodes * 4_000_000_000L, nodes * 6_000_000_000L, nodes * 256_000_000L),
        0,
        Standby.NONE,
        new CommitWaits(1000, 4_200_000, 310_000),
        0,
        new PolicyStatus(5_000_000_000L, 16));
  }

  private static NodeStatus node(int id, int racks, String state) {
    return new NodeStatus(
        id,
        0,
        id % racks,
        new Address("n" + id, 7400),
        state,
        225,
        75,
        500,
        900,
        new DiskStatus(4_000_000_000L, 6_000_000_000L, 256_000_000));
  }

  private static <T> List<T> some(int count, IntFunction<T> make) {
    return IntStream.range(0, count).mapToObj(make).toList();
  }
}
