package dev.understudy.cli.options;

import dev.understudy.process.options.TuningOptions;
import dev.understudy.workload.scenario.ScenarioException;
import dev.understudy.workload.scenario.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Finds the options that would have no effect. A command refuses them. A server only names them,
 * since a refusal would keep it down in the middle of an upgrade.
 */
public final class IdleOptions {
  /** In these commands, these options have an effect only with, or only without, one of others. */
  private record Rule(
      List<String> commands, List<String> options, boolean onlyWith, List<String> others) {
    private Stream<String> complaints(ParseResult parsed) {
      return others.stream().anyMatch(parsed::hasMatchedOption) == onlyWith
          ? Stream.empty()
          : options.stream()
              .filter(parsed::hasMatchedOption)
              .map(
                  option ->
                      "%s has no effect %s %s"
                          .formatted(
                              option, onlyWith ? "without" : "with", String.join(" or ", others)));
    }
  }

  private static final List<Rule> RULES =
      List.of(
          onlyWith("call gateway node check-service", "--classpath", "--service"),
          onlyWith("call gateway", "--setting", "--service"),
          onlyWith("check drill load", "--classpath", "--service --workload"),
          onlyWith("manager", "--replicas", "--init"),
          onlyWith("manager node", "--record-mb", "--record"),
          onlyWith("replay", "--classpath", "--service --recording"),
          onlyWith("replay", "--loop", "--dir"),
          onlyWith("replay", "--partition", "--dir --backup --trace --stop-at"),
          onlyWith("sim", "--out --shrink --max-failures", "--explore"),
          onlyWithout("promote", "--without-tried-versions", "--give-up --forget"),
          onlyWithout(
              "restore", "--forget-ids --same-codecs --without-tried-versions", "--give-up"),
          onlyWithout("sim", "--weigh --process --partition --key --request", "--explore"),
          onlyWithout("standby", "--parallel", "--none"));

  /** The rest of a scenario's fleet describes the emulator's hardware. */
  private static final String REAL_FLEET =
      "fleet\\.(nodes|racks|zones|managers|partitions|replicas|loops)";

  private static final String OF_A_LOAD = "(workload|expect)\\..*|settings\\.misbehaving";

  private IdleOptions() {}

  private static Rule onlyWith(String commands, String options, String others) {
    return new Rule(words(commands), words(options), true, words(others));
  }

  private static Rule onlyWithout(String commands, String options, String others) {
    return new Rule(words(commands), words(options), false, words(others));
  }

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  /** Takes a command whose arguments have been parsed. */
  public static void check(CommandLine command, boolean isServer) {
    String name = command.getCommandName();
    List<String> idle = new ArrayList<>();
    RULES.stream()
        .filter(rule -> rule.commands().contains(name))
        .forEach(rule -> rule.complaints(command.getParseResult()).forEach(idle::add));
    for (TuningOptions tuning : tuningOf(command.getCommandSpec()).toList()) {
      for (String key : idleKeys(name, tuning.keysSet())) {
        idle.add("--set %s has no effect on `%s`".formatted(key, name));
      }
      try {
        // One file may serve several commands.
        for (String key : idleKeys(name, tuning.keysInFile())) {
          warn("%s in the --config file has no effect on `%s`".formatted(key, name));
        }
      } catch (ScenarioException bad) {
        throw new ParameterException(command, String.valueOf(bad.getMessage()), bad);
      }
    }
    if (isServer) {
      idle.forEach(IdleOptions::warn);
    } else if (!idle.isEmpty()) {
      throw new ParameterException(command, String.join(", and ", idle));
    }
  }

  private static Stream<TuningOptions> tuningOf(CommandSpec spec) {
    return spec.userObject() instanceof TuningOptions tuning
        ? Stream.of(tuning)
        : spec.mixins().values().stream().flatMap(IdleOptions::tuningOf);
  }

  private static List<String> idleKeys(String command, List<String> keys) {
    return keys.stream().filter(key -> !hasEffect(command, key)).toList();
  }

  private static boolean hasEffect(String command, String key) {
    String setting = key.replaceFirst("^" + TuningOptions.SETTINGS_TABLE, "");
    boolean isForServers = Settings.isForServers(setting);
    // The scenario's reader refuses an unknown name, and knows the nearest one.
    boolean isUnknown = !setting.equals(key) && !Settings.exists(setting);
    return isUnknown
        || switch (command) {
          case "sim" -> true;
          case "load" -> key.matches(OF_A_LOAD);
          case "drill" -> key.matches(OF_A_LOAD) || key.matches(REAL_FLEET) || isForServers;
          default -> isForServers;
        };
  }

  private static void warn(String text) {
    System.err.println("understudy: WARNING: " + text);
  }
}
