package dev.understudy.cli;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState;
import dev.understudy.state.StateSettings;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import dev.understudy.state.runs.RunEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Two partitions' states on real threads, with no log, in a heap as full as a test says. */
final class RealPartitions implements Host.Events {
  BoundService service;
  volatile double heapShare;
  volatile long enabledVersion = 1;
  RealEnvironment env;
  List<LiveState> partitions;

  private final Map<String, CompletableFuture<String>> awaited = new ConcurrentHashMap<>();
  private final long[] lastIndex = new long[2];

  RealPartitions(Class<?> implementation) {
    service = Services.bind(implementation);
  }

  void start(Path directory, boolean disk, CallLimits limits) {
    start(directory, service, disk, limits);
  }

  void start(Path directory, Service hosted, boolean disk, CallLimits limits) {
    env =
        RealEnvironment.start(
            RuntimeOptions.server(
                "slow", new Address("127.0.0.1", 0), directory, Security.LOOPBACK));
    Environment gauged =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("log")) {
                    onLog(arguments[1].toString());
                  }
                  return method.getName().equals("heapShare")
                      ? heapShare
                      : method.invoke(env, arguments);
                });
    Host host =
        new Host(gauged, hosted, StateSettings.DEFAULTS.withCalls(limits), Observer.NONE, this);
    CompletableFuture<List<LiveState>> opened = new CompletableFuture<>();
    env.execute(
        () -> {
          Engine engine = disk ? new RunEngine(host, new DiskStore(1)) : new MemoryEngine(host);
          engine.open(
              none ->
                  opened.complete(
                      List.of(engine.attach(0, Position.EMPTY), engine.attach(1, Position.EMPTY))));
        });
    partitions = opened.join();
  }

  /** Runs a write, and commits it at once. */
  CompletableFuture<Object> write(int partition, String name) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    run(partition, name, ran -> apply(partition, ran, answer));
    return answer.thenApply(service.contract().method(name)::decode);
  }

  CompletableFuture<Entry> run(int partition, String name) {
    CompletableFuture<Entry> ran = new CompletableFuture<>();
    run(partition, name, ran::complete);
    return ran;
  }

  private void run(int partition, String name, PartitionState.Completed then) {
    Entry draft = draft(partition, name);
    env.execute(() -> partitions.get(partition).run(draft, then));
  }

  Entry draft(int partition, String name) {
    byte[] command = service.contract().method(name).encode("k");
    long index = ++lastIndex[partition];
    return new Entry(1, index, 0, 0, new Write(7, index, 0, 0, command));
  }

  CompletableFuture<byte[]> commit(int partition, Entry ran) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    env.execute(() -> apply(partition, ran, answer));
    return answer;
  }

  private void apply(int partition, Entry ran, CompletableFuture<byte[]> answer) {
    partitions.get(partition).apply(ran, (status, result) -> answer.complete(result));
  }

  /** The first line with that text that is logged from now on. */
  CompletableFuture<String> logOf(String text) {
    return awaited.computeIfAbsent(text, unused -> new CompletableFuture<>());
  }

  private void onLog(String line) {
    awaited.forEach(
        (text, found) -> {
          if (line.contains(text)) {
            found.complete(line);
          }
        });
  }

  @Override
  public long enabledVersion() {
    return enabledVersion;
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {}
}
