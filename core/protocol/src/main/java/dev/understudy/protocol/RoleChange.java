package dev.understudy.protocol;

import dev.understudy.env.ClusterAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has decided about a cluster's {@link Role}, or a node has seen of it. Each may
 * be repeated.
 *
 * @param checkedVersion that of the role on which a {@link Kind#GIVE_UP} was decided
 */
public record RoleChange(Kind kind, String address, List<Role.Elder> elders, long checkedVersion) {
  /** It is sent by position. */
  public enum Kind {
    NONE,
    /** It gets a standby at that address, which may stop it. */
    ADMIT,
    /** It becomes a standby of the first elder, which has yet to stop the others. */
    FOLLOW,
    /**
     * At that address it begins to serve in place of the elders, and of those that it has
     * inherited.
     */
    FORCE,
    /** At that address it has taken over from its source, which had yet to stop the elders. */
    SUCCEED,
    /** It is no standby any more, and its closed partitions will be emptied. */
    GIVE_UP,
    /** Every partition of the elders has stopped. */
    STOPPED,
    /** The cluster at that address has taken over. */
    HAND_OVER,
    /** Its source now has the managers of that address. */
    SOURCE_MOVED,
    /** It has no standby, and none that it had may stop it. */
    GUARD,
    /** Its source, the first elder, has stopped and is about to hand over to it for good. */
    PLEDGE
  }

  public RoleChange(Kind kind, String address, List<Role.Elder> elders) {
    this(kind, address, elders, 0);
  }

  public RoleChange(Kind kind) {
    this(kind, "", List.of());
  }

  public static RoleChange givingUp(Role checked) {
    return new RoleChange(Kind.GIVE_UP, "", List.of(), checked.version());
  }

  /** Whether an operator's order takes effect. Of a promotion and a giving up, the first does. */
  public boolean isDueIn(Role role) {
    return switch (kind) {
      case NONE -> false;
      case GIVE_UP -> role.version() == checkedVersion;
      case FORCE, PLEDGE -> !role.isGivenUp();
      case ADMIT, FOLLOW, SUCCEED, STOPPED, HAND_OVER, SOURCE_MOVED, GUARD -> true;
    };
  }

  /** Whether it has the addresses that its kind needs, each with its cluster's id. */
  public boolean isWellFormed() {
    try {
      elders.forEach(each -> ClusterAddress.idIn(each.address()));
      if (kind == Kind.ADMIT
          || kind == Kind.FORCE
          || kind == Kind.SUCCEED
          || kind == Kind.HAND_OVER
          || kind == Kind.SOURCE_MOVED) {
        ClusterAddress.idIn(address);
      }
      return (kind != Kind.FOLLOW && kind != Kind.PLEDGE) || !elders.isEmpty();
    } catch (IllegalArgumentException noAddress) {
      return false;
    }
  }

  /**
   * Whether a node's word will do. Only partitions know a role from before the managers kept it.
   */
  public boolean isNewsTo(Role role) {
    return isWellFormed()
        && switch (kind) {
          case FOLLOW, FORCE -> !role.isKnown();
          case STOPPED -> elders.stream().anyMatch(each -> each.isAmong(role.unstopped()));
          case HAND_OVER -> !role.isGuarded() && role.successor().isEmpty();
          case SOURCE_MOVED -> !Objects.equals(sourceAfter(role), role.source());
          case NONE, ADMIT, SUCCEED, GIVE_UP, GUARD, PLEDGE -> false;
        };
  }

  public Role applyTo(Role before, long version) {
    boolean follows = kind == Kind.FOLLOW;
    boolean opens = kind == Kind.SUCCEED || kind == Kind.GIVE_UP;
    return new Role(
        version,
        standbysAfter(before.standbys()),
        sourceAfter(before),
        follows
            ? elders.subList(1, elders.size())
            : opens || kind == Kind.FORCE ? List.of() : before.inherited(),
        kind == Kind.FORCE || kind == Kind.SUCCEED ? address : before.ownAddress(),
        unstoppedAfter(before),
        kind == Kind.HAND_OVER && before.successor().isEmpty() ? address : before.successor(),
        kind == Kind.GIVE_UP || (before.isGivenUp() && !follows));
  }

  private @Nullable List<Long> standbysAfter(@Nullable List<Long> before) {
    if (kind == Kind.ADMIT && before != null) {
      return Stream.concat(before.stream(), Stream.of(ClusterAddress.idIn(address)))
          .distinct()
          .toList();
    }
    return kind == Kind.GUARD ? List.of() : before;
  }

  private Role.@Nullable Elder sourceAfter(Role before) {
    Role.Elder source = before.source();
    return switch (kind) {
      case FOLLOW -> elders.get(0);
      case PLEDGE -> before.isKnown() ? source : elders.get(0);
      case SUCCEED, GIVE_UP -> null;
      case SOURCE_MOVED -> source == null ? null : source.withManagersOf(address);
      case NONE, ADMIT, FORCE, STOPPED, HAND_OVER, GUARD -> source;
    };
  }

  private List<Role.Elder> unstoppedAfter(Role before) {
    return switch (kind) {
      case FORCE -> union(union(before.unstopped(), before.inherited()), elders);
      case SUCCEED -> union(before.unstopped(), elders);
      case STOPPED -> without(before.unstopped(), elders).toList();
      case NONE, ADMIT, FOLLOW, GIVE_UP, HAND_OVER, SOURCE_MOVED, GUARD, PLEDGE ->
          before.unstopped();
    };
  }

  private static List<Role.Elder> union(List<Role.Elder> old, List<Role.Elder> added) {
    return Stream.concat(without(old, added), added.stream()).toList();
  }

  private static Stream<Role.Elder> without(List<Role.Elder> all, List<Role.Elder> some) {
    return all.stream().filter(each -> !each.isAmong(some));
  }
}
