package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor.Harm;
import dev.understudy.log.SharedLog;
import dev.understudy.manager.link.Callers;
import dev.understudy.node.Node;
import dev.understudy.node.consumers.ConsumerGroups;
import dev.understudy.node.link.ClockWatch;
import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.protocol.Config;
import dev.understudy.simulation.Deployment;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.simulation.check.ExpectedAvailability;
import dev.understudy.state.SpaceGauge;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.runs.shipping.FileImport;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says whether what has been done to a cluster explains an alarm. */
final class Alarms {
  static final String DAMAGE_REPORT = " found its copies ";

  private static final Pattern PARTITION = Pattern.compile("partition ([0-9]+)");
  private static final String NO_MEMBER = " are unavailable";
  private static final String OUT_OF_REACH = "no copy in reach";
  private static final String LONE_REBOOT = "goes on from one rebooted disk";
  private static final String ANOTHER_HISTORY = "a copy of another history";

  private static final String DAMAGED_ROWS = "is damaged, and needs a full copy";

  /** A process says these of its own disk. */
  private static final List<String> OF_OWN_DAMAGE =
      List.of(
          SharedLog.NEW_DISK_ALARM,
          "are damaged on disk",
          "partitions are damaged, and must be repaired",
          "this manager's directory is damaged",
          "The disk store is damaged",
          "The store is unreadable");

  private static final List<String> OF_FORGETFUL_MANAGERS =
      List.of(
          "that the managers had forgotten",
          "that the managers have not issued",
          "newer than what the managers know",
          "rejoins as a learner");

  /** No fault of a disk makes a primary skip entries. */
  private static final String GAP = "a gap before ";

  /** Nor does one make a new version fail to load a state. */
  private static final String FAILED_UPGRADE = " stays on its version of the service";

  private final EmulatedCluster cluster;
  private final Configurations configurations;
  private final BooleanSupplier hasClockJumps;
  private final Deployment deployment;

  /** The partitions, with the rest of their streams, that a damaged disk has said are damaged. */
  private final BitSet foundDamaged = new BitSet(0);

  Alarms(
      EmulatedCluster cluster,
      Configurations configurations,
      BooleanSupplier hasClockJumps,
      Deployment deployment) {
    this.deployment = deployment;
    this.hasClockJumps = hasClockJumps;
    this.cluster = cluster;
    this.configurations = configurations;
  }

  boolean isExplained(Machine machine, String alarm) {
    Host host = cluster.hostOf(machine);
    if (alarm.contains(GAP)
        || alarm.contains(FAILED_UPGRADE)
        || alarm.contains(StoreCalls.RERUN_ALARM)) {
      return false;
    } else if (alarm.startsWith(SpaceGauge.ALARM)) {
      return machine.drive().space() != null;
    } else if (alarm.startsWith(ClockWatch.JUMP_ALARM)
        || alarm.startsWith(ClockWatch.SPLIT_ALARM)) {
      return hasClockJumps.getAsBoolean();
    } else if (alarm.startsWith(ConsumerGroups.ALARM)) {
      // Only drawn consumers cause one, and GroupDeliveries judges what it is about.
      return true;
    } else if (alarm.contains(DueQueue.DROP_ALARM)) {
      return deployment.mayFailCalls();
    } else if (alarm.contains(DueQueue.NO_SPACE_ALARM)) {
      return concerned(alarm)
          .flatMap(this::nodesOf)
          .anyMatch(each -> each.loops.stream().anyMatch(loop -> loop.drive().space() != null));
    } else if (alarm.contains(DueQueue.PUT_OFF_ALARM)) {
      return deployment.mayPutOffCalls();
    } else if (host != null && alarm.equals(FileImport.BAD_PLACES_ALARM)) {
      host.copiedDamage.or(foundDamaged);
      host.showsCopiedDamage = true;
      return !foundDamaged.isEmpty();
    } else if (host != null && alarm.contains(DAMAGED_ROWS)) {
      if (showsDamage(host)) {
        concerned(alarm).forEach(config -> config.partitions().stream().forEach(foundDamaged::set));
        return true;
      }
      return host.showsCopiedDamage && concerned(alarm).anyMatch(host::hasCopiedDamageIn);
    } else if (OF_OWN_DAMAGE.stream().anyMatch(alarm::contains)) {
      return host != null && showsDamage(host);
    } else if (alarm.equals(SharedLog.OLD_IMAGE_ALARM)) {
      return host != null && host.wasEverHurt() && !host.presentHarms.isEmpty();
    } else if (alarm.startsWith("cannot write ")) {
      return host != null && host.mayFailToWrite();
    } else if (OF_FORGETFUL_MANAGERS.stream().anyMatch(alarm::contains)) {
      return cluster.managers.stream().anyMatch(Host::wasEverHurt);
    } else if (alarm.equals(Callers.OLDER_CLUSTER_ALARM)) {
      return cluster.managers.stream().noneMatch(manager -> manager.harms.isEmpty());
    } else if (alarm.startsWith(Node.LAST_COPY_ALARM)) {
      return cluster.nodes.stream().anyMatch(other -> !other.equals(host) && other.life() > 1)
          || anyHost(each -> each.everFaulted || each.wasEverHurt());
    } else if (alarm.contains(NO_MEMBER)) {
      // The check of retention objects if an intact one was given up.
      return concerned(alarm).anyMatch(config -> config.members().isEmpty());
    } else if (alarm.contains(OUT_OF_REACH)) {
      return concerned(alarm).anyMatch(this::mayLackACopy);
    } else if (alarm.contains(ANOTHER_HISTORY)) {
      return concerned(alarm).anyMatch(config -> config.forcedAt() > 0)
          || involved(host, alarm).anyMatch(each -> each.harms.contains(Harm.RESTORED));
    } else if (alarm.contains(DAMAGE_REPORT)) {
      return Stream.concat(cluster.nodes.stream(), cluster.managers.stream())
          .filter(node -> alarm.startsWith(node.name + " "))
          .anyMatch(this::mayFindDamage);
    }
    return involved(host, alarm).anyMatch(Host::wasEverHurt)
        || (alarm.contains(LONE_REBOOT)
            && concerned(alarm)
                .anyMatch(config -> ExpectedAvailability.voters(config).size() == 1));
  }

  private static boolean showsDamage(Host host) {
    return host.wasEverHurt() && host.presentHarms.contains(Harm.DAMAGED);
  }

  /** The source of a recovery also reports a copy that it cannot use. */
  private boolean mayFindDamage(Host node) {
    return node.wasEverHurt()
        || configs()
            .filter(config -> config.forcedAt() > config.evidence().floor().term())
            .flatMap(this::nodesOf)
            .anyMatch(node::equals);
  }

  private boolean mayLackACopy(Config config) {
    return config.completeMembers() < config.members().size()
        || nodesOf(config).anyMatch(Host::wasEverHurt);
  }

  private boolean anyHost(Predicate<Host> condition) {
    return cluster.nodes.stream().anyMatch(condition)
        || cluster.managers.stream().anyMatch(condition);
  }

  /**
   * Whose disks can have led to an alarm: its process's, the managers' and its partitions'. A node
   * that reports a stop may just have left its partition.
   */
  private Stream<Host> involved(@Nullable Host host, String alarm) {
    return Stream.of(
            Stream.ofNullable(host),
            cluster.managers.stream(),
            cluster.nodes.stream().filter(node -> alarm.startsWith(node.name + " has stopped ")),
            concerned(alarm).flatMap(this::nodesOf))
        .flatMap(hosts -> hosts);
  }

  /** The partition that an alarm names, or else all. */
  private Stream<Config> concerned(String alarm) {
    Matcher named = PARTITION.matcher(alarm);
    return named.find()
        ? Stream.ofNullable(configurations.of(Integer.parseInt(named.group(1))))
        : configs();
  }

  private Stream<Config> configs() {
    return IntStream.range(0, configurations.partitions())
        .boxed()
        .flatMap(partition -> Stream.ofNullable(configurations.of(partition)));
  }

  private Stream<Host> nodesOf(Config config) {
    return config.nodes().stream().map(cluster::node);
  }
}
