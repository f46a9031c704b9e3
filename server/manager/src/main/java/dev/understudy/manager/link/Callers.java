package dev.understudy.manager.link;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Hello;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * What the nodes that have called here show about a cluster that has no partitions yet: whether it
 * is new, or an old one whose disks are being emptied. Blank managers cannot tell by themselves.
 * Nothing is forgotten while the process runs, since a node that is refused may stop calling.
 */
public final class Callers {
  public static final String OLDER_CLUSTER_ALARM =
      "nodes of an older cluster call here, so this new one takes no nodes. To keep their data,"
          + " run `understudy rebuild-managers`; to start afresh, stop them and restart the managers";

  /** Two of a kind settle either question. */
  private static final int ENOUGH = 2;

  private final Environment env;
  private final LongSupplier ownCluster;
  private final Set<Integer> blankMachines = new TreeSet<>();
  private final Set<Long> clusters = new TreeSet<>();
  private boolean alarmed;

  public Callers(Environment env, LongSupplier ownCluster) {
    this.env = env;
    this.ownCluster = ownCluster;
  }

  public void onGreeting(Hello hello) {
    Member caller = hello.sender();
    // Only a node greets with a disk.
    if (hello.purpose() != Hello.Purpose.REPORTS || caller.disk() == 0) {
      return;
    }
    if (hello.cluster() == 0 && blankMachines.size() < ENOUGH) {
      blankMachines.add(NodeIds.machine(caller.node()));
    } else if (hello.cluster() != 0 && clusters.size() < ENOUGH) {
      clusters.add(hello.cluster());
    }
  }

  /** Whether more nodes are blank than a replacement in turn leaves, and none has a past. */
  public boolean areANewFleet() {
    return blankMachines.size() == ENOUGH && clusters.isEmpty();
  }

  /** Whether a node of another cluster has taken this manager for one of its own. */
  public boolean includeAnOlderCluster() {
    return clusters.stream().anyMatch(cluster -> cluster != ownCluster.getAsLong());
  }

  /** Whether an empty cluster may take nodes, which would then be ready without any data. */
  public boolean allowAFreshStart() {
    boolean older = includeAnOlderCluster();
    if (older && !alarmed) {
      alarmed = true;
      env.reached("manager: an older cluster holds a new one up");
      env.log(Environment.Level.ALARM, OLDER_CLUSTER_ALARM);
    }
    return !older;
  }
}
