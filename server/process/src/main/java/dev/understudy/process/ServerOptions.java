package dev.understudy.process;

import dev.understudy.env.Address;
import dev.understudy.process.options.SecurityOptions;
import dev.understudy.process.options.TuningOptions;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.Rack;
import dev.understudy.workload.scenario.Settings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that nodes and managers share. */
public final class ServerOptions {
  public static final int DEFAULT_RECORD_MB = 1000;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      description = "This process's number, from 0.")
  int id;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Its data directory.")
  Path directory = Path.of("");

  @Option(
      names = "--managers",
      required = true,
      paramLabel = "ADDRESS",
      description = "Every manager, as HOST:PORT,HOST:PORT,...")
  String managers = "";

  @Option(
      names = "--port",
      required = true,
      paramLabel = "PORT",
      description = "Where it listens. Each further loop takes the next port.")
  int port;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The name by which others reach it. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "The interface to listen on, if that is not --host.")
  @Nullable String bind;

  @Option(
      names = "--zone",
      paramLabel = "N",
      description = "Its zone, from 0: the racks that may fail together. Default: 0.")
  int zone;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serve /metrics, /health and /ready there.")
  int httpPort;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description =
          "Accepted connections for each loop. Default: 10000 for a node, 100000 for a manager.")
  @Nullable Integer maxConnections;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "For testing: suffer the faults that this JSON file names, as it changes.")
  @Nullable Path faults;

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Write every input to a new file there, for `replay`. It slows a busy node.")
  @Nullable Path record;

  @Option(
      names = "--record-mb",
      paramLabel = "N",
      description = "End each loop's recording at this size. Default: ${DEFAULT-VALUE}.")
  int recordMb = DEFAULT_RECORD_MB;

  @Option(names = "--tethered", hidden = true, description = "Stop when standard input closes.")
  boolean tethered;

  @Mixin SecurityOptions security = new SecurityOptions();
  @Mixin TuningOptions tuning = new TuningOptions();

  public int id() {
    return id;
  }

  public int zone() {
    return Ranges.require("--zone", zone, 0, Rack.MAX_NUMBER);
  }

  public Path directory() {
    return directory;
  }

  public List<Address> managers() {
    return Address.parseAll(managers);
  }

  public Settings settings() {
    return tuning.settings();
  }

  /** Where others reach one loop. */
  public Address address(int loop) {
    return new Address(host, Ranges.require("--port", port, 1, 65_535 - loop) + loop);
  }

  long recordBytes() {
    return Ranges.require("--record-mb", recordMb, 1, 1_000_000) * 1_000_000L;
  }

  Address listening(int atPort) {
    return new Address(bind == null ? host : bind, atPort);
  }
}
