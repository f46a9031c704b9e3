package dev.understudy.protocol.operations;

/**
 * One of the managers' recent decisions, with its reason. Together they are the failure history.
 *
 * @param number counts from 1, in the order of commitment
 * @param wallMillis when the leader decided, which for silence is some 700 ms after it began
 * @param subject a node, unless the kind says otherwise; or -1
 * @param other the second node of a cut, or -1
 */
public record Event(
    long number, long wallMillis, Kind kind, int subject, int other, String reason) {

  /** What the reasons of {@link Kind#NODE_OPERATED} say, by which tools tell them apart. */
  public static final String DRAINED = " is being drained";

  public static final String UNDRAINED = " is no longer drained";

  /** Whether it begins a failover or a handover. */
  public boolean isVerdict() {
    return switch (kind) {
      case NODE_DEAD, NODE_SILENT, NODE_STALLED, DISK_STOPPED, DISK_SLOW, CUT, NODE_LEAVING -> true;
      default -> false;
    };
  }

  /** Whether it tells of primaries that have moved for balance. */
  public boolean isMoveForBalance() {
    return kind == Kind.RECONFIGURED && subject >= 0;
  }

  /** What happened. */
  public enum Kind {
    LAID_OUT,
    /** The subject is the manager. */
    MANAGER_ELECTED,
    NODE_JOINED,
    /** Nothing listens at its address. */
    NODE_DEAD,
    NODE_SILENT,
    /** The managers hear it, but most of its peers get nowhere with it. */
    NODE_STALLED,
    DISK_STOPPED,
    DISK_SLOW,
    /** Two live nodes cannot work together. */
    CUT,
    /** It asked to hand over its roles before a stop. */
    NODE_LEAVING,
    /** It is back in the same boot. */
    NODE_BACK,
    NODE_RESTARTED,
    /** It restarted with another disk. */
    DISK_REPLACED,
    /** Its disk is older than a witness remembers. */
    DISK_ROLLED_BACK,
    DISK_DAMAGED,
    /** An operator drained, undrained or removed it. */
    NODE_OPERATED,
    /** The subject is the partition. */
    PARTITION_FORCED,
    /** A summary of changes to partitions. It has a subject if that node has asked for them. */
    RECONFIGURED,
    SCHEMA_ENABLED,
    /** Some partitions go on with one copy, as no other node can stand in. */
    ONE_COPY,
    ALARM,
    /** It has more work than time, while its peers have not. */
    NODE_SATURATED,
    LEVEL_ENABLED
  }
}
