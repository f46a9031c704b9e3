package aeronpeer;

import io.aeron.driver.MediaDriver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.SystemUtil;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/** The flags, which the driver hands on to the servers, and the addresses that follow from them. */
final class Settings {
  static final int SERVERS = 3;
  static final String HOST = "127.0.0.1";
  private static final String DEFAULTS =
      "phases=closed:32768,next:8192,next:4096,lone,idle;warmup=15;seconds=20;clients=2;port=16000;"
          + "dir=target;keep=false;retain=4g;sync=1;threading=SHARED;archive-threading=SHARED;idle=park:200;"
          + "client-idle=park:100;mtu=65504;log-term=64m;term=16m;socket=4m;file-io=4m;segment=128m;fragments=1024;"
          + "log-params=|fc=min;sparse=true;service-nice=10;timeout-ms=0;jvm=-Xms2500m -Xmx2500m -Xmn2200m -XX:+UseParallelGC -Xlog:gc:stderr;server-cpus=;member=;shm=";

  private final Map<String, String> values = new LinkedHashMap<>();

  Settings(String[] args) {
    for (String pair : DEFAULTS.split(";"))
      values.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    for (int i = 0; i < args.length; i += 2) {
      if (!args[i].startsWith("--")
          || i + 1 == args.length
          || values.replace(args[i].substring(2), args[i + 1]) == null) {
        throw new IllegalArgumentException(
            "bad flag " + args[i] + "; flags and defaults: " + DEFAULTS);
      }
    }
  }

  String text(String name) {
    return values.get(name);
  }

  void set(String name, Object value) {
    values.put(name, value.toString());
  }

  long size(String name) {
    return SystemUtil.parseSize(name, text(name));
  }

  int number(String name) {
    return Math.toIntExact(size(name));
  }

  List<String> asArguments() {
    List<String> args = new ArrayList<>();
    values.forEach((name, value) -> args.addAll(List.of("--" + name, value)));
    return args;
  }

  /**
   * park:MICROS, backoff:MIN_MICROS:MAX_MICROS (no spinning), stock (Agrona's back-off) or yield.
   */
  IdleStrategy idle(String name) {
    String[] parts = text(name).split(":");
    return switch (parts[0]) {
      case "park" -> new SleepingIdleStrategy(Long.parseLong(parts[1]) * 1000);
      case "backoff" ->
          new BackoffIdleStrategy(
              0, 0, Long.parseLong(parts[1]) * 1000, Long.parseLong(parts[2]) * 1000);
      case "stock" -> new BackoffIdleStrategy();
      case "yield" -> new YieldingIdleStrategy();
      default -> throw new IllegalArgumentException("unknown idle strategy " + text(name));
    };
  }

  /** Each process has a hundred ports: the servers first, then the load. */
  String endpoint(int process, int offset) {
    return HOST + ":" + (number("port") + 100 * process + offset);
  }

  String dataChannel(String term) {
    return "aeron:udp?term-length=" + text(term) + "|mtu=" + text("mtu");
  }

  MediaDriver.Context mediaDriver(int process) {
    LoopbackPorts ports = new LoopbackPorts(number("port") + 100 * process + 10, 90);
    MediaDriver.Context context = new MediaDriver.Context();
    long timeout = number("timeout-ms") * 1_000_000L;
    if (timeout > 0)
      context
          .timerIntervalNs(timeout / 10)
          .statusMessageTimeoutNs(timeout / 10)
          .flowControlReceiverTimeoutNs(timeout);
    return context
        .aeronDirectoryName(text("shm") + "/" + process)
        .dirDeleteOnStart(true)
        .senderPortManager(ports)
        .receiverPortManager(ports)
        .termBufferSparseFile(Boolean.parseBoolean(text("sparse")))
        .publicationTermBufferLength(number("term"))
        .ipcTermBufferLength(number("term"))
        .socketRcvbufLength(number("socket"))
        .socketSndbufLength(number("socket"))
        .initialWindowLength(number("socket"));
  }
}
