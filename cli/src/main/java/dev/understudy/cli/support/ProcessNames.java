package dev.understudy.cli.support;

import dev.understudy.workload.scenario.ProcessId;
import java.util.Locale;

/** Reads the names of processes, such as {@code node:7}. */
public final class ProcessNames {
  private ProcessNames() {}

  public static ProcessId machine(String name) {
    ProcessId.Role role = name.startsWith("manager") ? ProcessId.Role.MANAGER : ProcessId.Role.NODE;
    return new ProcessId(role, index(role, name));
  }

  /** The number alone will do. */
  public static int index(ProcessId.Role role, String name) {
    String prefix = role.name().toLowerCase(Locale.ROOT) + ":";
    String digits = name.startsWith(prefix) ? name.substring(prefix.length()) : name;
    if (!digits.matches("[0-9]{1,7}")) {
      throw new IllegalArgumentException("'" + name + "' is not a name like " + prefix + "2");
    }
    return Integer.parseInt(digits);
  }
}
