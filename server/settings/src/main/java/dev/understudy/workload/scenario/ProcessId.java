package dev.understudy.workload.scenario;

import org.jspecify.annotations.Nullable;

/** A process of a scenario. */
public record ProcessId(Role role, int index) implements Comparable<ProcessId> {
  /** What the process runs. */
  public enum Role {
    NODE,
    MANAGER,
    CLIENT
  }

  @Override
  public int compareTo(ProcessId other) {
    return role == other.role ? Integer.compare(index, other.index) : role.compareTo(other.role);
  }

  @Override
  public int hashCode() {
    return index * 3 + role.ordinal();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProcessId machine && role == machine.role && index == machine.index;
  }

  /** Such as {@code node:7}. */
  @Override
  public String toString() {
    return role.name().toLowerCase(java.util.Locale.ROOT) + ":" + index;
  }
}
