package dev.understudy.cli;

import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.options.IdleOptions;
import dev.understudy.cli.options.LocalPath;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.ManagerCommand;
import dev.understudy.process.NodeCommand;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Termination;
import dev.understudy.runtime.LogPipe;
import dev.understudy.runtime.Natives;
import dev.understudy.runtime.SetupException;
import dev.understudy.state.compression.Zstandard;
import dev.understudy.workload.scenario.ScenarioException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/**
 * The entry point. It exits with 0, with 1 for a broken promise or failed call, or 2 for bad input.
 */
@Command(
    name = "understudy",
    description =
        "Runs a single-machine service as a partitioned, replicated one, and tests it under faults.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    sortOptions = false,
    usageHelpWidth = 100)
public final class Main {
  private static final List<String> SERVERS = List.of("node", "manager", "gateway");

  /** These never meet a compressed row, so they start without unpacking that library. */
  private static final List<String> WITHOUT_ROWS =
      List.of("call", "check", "cluster", "gateway", "keys", "merge", "status", "watch");

  private Main() {}

  private static Map<String, Class<?>> commands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand.class);
    commands.put("drill", DrillCommand.class);
    commands.put("load", LoadCommand.class);
    commands.put("merge", MergeCommand.class);
    commands.put("check", CheckCommand.class);
    commands.put("cluster", ClusterCommand.class);
    commands.put("node", NodeCommand.class);
    commands.put("manager", ManagerCommand.class);
    commands.put("status", StatusCommand.class);
    commands.put("call", CallCommand.class);
    commands.put("watch", WatchCommand.class);
    commands.put("consumers", ConsumersCommand.class);
    commands.put("gateway", GatewayCommand.class);
    commands.put("dashboard", DashboardCommand.class);
    commands.put("check-service", CheckServiceCommand.class);
    commands.put("drain", OperatorCommands.Drain.class);
    commands.put("undrain", OperatorCommands.Undrain.class);
    commands.put("remove-node", OperatorCommands.RemoveNode.class);
    commands.put("add-manager", OperatorCommands.AddManager.class);
    commands.put("remove-manager", OperatorCommands.RemoveManager.class);
    commands.put("write-off", OperatorCommands.WriteOff.class);
    commands.put("resume", ResumeCommand.class);
    commands.put("rebuild-managers", RebuildCommand.class);
    commands.put("recover", RecoverCommand.class);
    commands.put("backup", BackupCommands.Backup.class);
    commands.put("restore", BackupCommands.Restore.class);
    commands.put("export", BackupCommands.Export.class);
    commands.put("import", ImportCommand.class);
    commands.put("erase", EraseCommand.class);
    commands.put("standby", StandbyCommands.Follow.class);
    commands.put("promote", StandbyCommands.Promote.class);
    commands.put("for-each", ForEachCommand.class);
    commands.put("failed", LaterCallCommands.Failed.class);
    commands.put("resume-timers", LaterCallCommands.ResumeTimers.class);
    commands.put("accept-clocks", AcceptClocksCommand.class);
    commands.put("incident", IncidentCommand.class);
    commands.put("replay", ReplayCommand.class);
    commands.put("sim", SimCommand.class);
    commands.put("keys", KeysCommand.class);
    return commands;
  }

  public static void main(String[] arguments) {
    if (arguments.length > 0 && SERVERS.contains(arguments[0])) {
      Termination.expect();
    }
    System.setOut(
        new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8));
    CommandLine line = new CommandLine(new Main());
    Map<String, Class<?>> commands = commands();
    // Describing every command takes longer than running most of them.
    if (arguments.length > 0 && commands.containsKey(arguments[0])) {
      commands.keySet().retainAll(List.of(arguments[0]));
    }
    commands.forEach(line::addSubcommand);
    line.registerConverter(Path.class, LocalPath::parse)
        .registerConverter(Storage.class, Main::storageAt)
        .setExpandAtFiles(false)
        // Or "-hello" would ask for help.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Main::run)
        .setParameterExceptionHandler(Main::onBadUsage)
        .setExecutionExceptionHandler((failure, where, parsed) -> onFailure(failure, where));
    int exitCode = isIntact(arguments) ? line.execute(arguments) : 2;
    LogPipe.drain();
    Termination.exit(exitCode);
  }

  private static int run(CommandLine.ParseResult parsed) {
    CommandLine.ParseResult command = parsed.subcommand();
    if (command != null && List.of("call", "for-each").contains(command.commandSpec().name())) {
      CallCommand.refuseHelpAmongArguments(command);
    }
    List<CommandLine> commands = parsed.asCommandLineList();
    IdleOptions.check(
        commands.get(commands.size() - 1),
        command != null && SERVERS.contains(command.commandSpec().name()));
    if (command != null
        && !WITHOUT_ROWS.contains(command.commandSpec().name())
        && commands.stream()
            .noneMatch(each -> each.isUsageHelpRequested() || each.isVersionHelpRequested())) {
      loadNatives(command.commandSpec().commandLine());
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** At the start, so that a machine which cannot load them says so before anything is changed. */
  private static void loadNatives(CommandLine command) {
    try {
      Natives.load(
          "zstd",
          directory -> {
            System.setProperty("ZstdTempFolder", directory.toString());
            Zstandard.load();
          });
    } catch (SetupException unloaded) {
      throw new CommandLine.ExecutionException(command, "", unloaded);
    }
  }

  /** The JVM puts this character in the place of bytes that it could not decode. */
  private static boolean isIntact(String[] arguments) {
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].contains("\uFFFD")) {
        refuse(
            arguments,
            "argument "
                + (i + 1)
                + " is not valid "
                + System.getProperty("native.encoding")
                + " text: set LC_ALL to an installed locale that fits it, such as C.UTF-8");
        return false;
      }
    }
    return true;
  }

  /** The last line of a command that fails with {@code --json}. */
  record Refusal(boolean ok, String error) {}

  /** For arguments that were not parsed, or not to their end. */
  private static void refuse(String[] arguments, String error) {
    System.err.println("understudy: " + error);
    if (Arrays.stream(arguments).takeWhile(word -> !word.equals("--")).anyMatch("--json"::equals)) {
      System.out.println(Json.line(new Refusal(false, error)));
    }
  }

  private static Storage storageAt(String place) {
    try {
      return Storage.at(place);
    } catch (IllegalArgumentException unusable) {
      throw new CommandLine.TypeConversionException(unusable.getMessage());
    }
  }

  private static int onBadUsage(CommandLine.ParameterException bad, String[] arguments) {
    CommandLine command = bad.getCommandLine();
    refuse(arguments, String.valueOf(bad.getMessage()));
    if (arguments.length == 0) {
      command.usage(System.err);
    } else {
      CommandLine.UnmatchedArgumentException.printSuggestions(bad, System.err);
      System.err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    return 2;
  }

  private static int onFailure(Throwable failure, CommandLine command) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException
            || cause instanceof ExecutionException
            || cause instanceof UncheckedIOException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (command.getParseResult().hasMatchedOption("--json")
        && !(command.getCommand() instanceof CallCommand call && call.hasPrintedFailure())) {
      String error =
          cause instanceof IOException
              ? describe(cause)
              : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      System.out.println(Json.line(new Refusal(false, error)));
    }
    if (cause instanceof IllegalArgumentException
        || cause instanceof SetupException
        || cause instanceof ScenarioException) {
      System.err.println("understudy: " + cause.getMessage());
      return 2;
    }
    if (cause instanceof IOException) {
      System.err.println("understudy: " + describe(cause));
      // These run long after their paths were accepted, so a disk that fails is no bad input.
      return command.getCommand() instanceof BackupCommands.OnPartitions && !isBadPath(cause)
          ? 1
          : 2;
    }
    if (cause instanceof Failure) {
      System.err.println("understudy: " + cause.getMessage());
    } else {
      cause.printStackTrace(System.err);
    }
    return 1;
  }

  private static boolean isBadPath(Throwable failure) {
    return failure instanceof NoSuchFileException
        || failure instanceof AccessDeniedException
        || failure instanceof FileAlreadyExistsException;
  }

  /** The messages of these three are only a path. */
  private static String describe(Throwable failure) {
    if (failure instanceof NoSuchFileException) {
      return "no such file or directory: " + failure.getMessage();
    } else if (failure instanceof AccessDeniedException) {
      return "permission denied: " + failure.getMessage();
    } else if (failure instanceof FileAlreadyExistsException) {
      return "a file is in the way: " + failure.getMessage();
    }
    return failure.toString();
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"understudy " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
