package aeronpeer;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.driver.status.SystemCounterDescriptor;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.ErrorHandler;

/**
 * One member: media driver, archive, consensus module and service. Answers each input line with its
 * status.
 */
public final class Server {
  public static void main(String[] args) {
    try {
      serve(new Settings(args));
    } catch (Throwable e) {
      e.printStackTrace();
    }
    Runtime.getRuntime().halt(1);
  }

  /** With service-nice, the threads that move the log preempt the one that applies it. */
  private static Thread lowPriority(Runnable task) {
    Thread thread = new Thread(task);
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  private static void serve(Settings settings) throws IOException {
    int member = settings.number("member");
    File dir = new File(settings.text("dir"), "s" + member);
    ErrorHandler errors = e -> System.err.println(System.currentTimeMillis() + " " + e);
    String anyPort = "aeron:udp?endpoint=" + Settings.HOST + ":0";
    String localControl = "aeron:ipc?term-length=64k";

    MediaDriver driver =
        MediaDriver.launch(
            settings
                .mediaDriver(member)
                .errorHandler(errors)
                .threadingMode(ThreadingMode.valueOf(settings.text("threading")))
                .sharedIdleStrategy(settings.idle("idle"))
                .sharedNetworkIdleStrategy(settings.idle("idle"))
                .conductorIdleStrategy(settings.idle("idle"))
                .senderIdleStrategy(settings.idle("idle"))
                .receiverIdleStrategy(settings.idle("idle")));
    String aeronDir = driver.aeronDirectoryName();

    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(aeronDir)
            .archiveDir(new File(dir, "archive"))
            .errorHandler(errors)
            .controlChannel("aeron:udp?endpoint=" + settings.endpoint(member, 4))
            .localControlChannel(localControl)
            .replicationChannel(anyPort)
            .recordingEventsEnabled(false)
            .archiveClientContext(new AeronArchive.Context().controlResponseChannel(anyPort))
            .fileSyncLevel(settings.number("sync"))
            .catalogFileSyncLevel(settings.number("sync"))
            .fileIoMaxLength(settings.number("file-io"))
            .segmentFileLength(settings.number("segment"))
            .threadingMode(ArchiveThreadingMode.valueOf(settings.text("archive-threading")))
            .idleStrategySupplier(() -> settings.idle("idle")));
    AeronArchive.Context archive =
        new AeronArchive.Context()
            .aeronDirectoryName(aeronDir)
            .controlRequestChannel(localControl)
            .controlResponseChannel(localControl);

    String members =
        IntStream.range(0, Settings.SERVERS)
            .mapToObj(
                m ->
                    m
                        + ","
                        + IntStream.range(0, 5)
                            .mapToObj(offset -> settings.endpoint(m, offset))
                            .collect(Collectors.joining(",")))
            .collect(Collectors.joining("|"));
    ConsensusModule.Context consensus =
        new ConsensusModule.Context()
            .aeronDirectoryName(aeronDir)
            .clusterDir(new File(dir, "cluster"))
            .errorHandler(errors)
            .archiveContext(archive.clone())
            .clusterMemberId(member)
            .clusterMembers(members)
            .replicationChannel(anyPort)
            .ingressChannel(settings.dataChannel("term"))
            .egressChannel(settings.dataChannel("term"))
            .logChannel(settings.dataChannel("log-term") + settings.text("log-params"))
            .fileSyncLevel(settings.number("sync"))
            .ingressFragmentLimit(settings.number("fragments"))
            .logFragmentLimit(settings.number("fragments"))
            .idleStrategySupplier(() -> settings.idle("idle"));
    long timeout = TimeUnit.MILLISECONDS.toNanos(settings.number("timeout-ms"));
    if (timeout > 0) {
      consensus
          .leaderHeartbeatTimeoutNs(timeout)
          .leaderHeartbeatIntervalNs(timeout / 10)
          .electionTimeoutNs(timeout / 2)
          .electionStatusIntervalNs(timeout / 20);
    }
    ConsensusModule.launch(consensus);

    InboxService service = new InboxService();
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(aeronDir)
            .clusterDir(new File(dir, "cluster"))
            .errorHandler(errors)
            .archiveContext(archive.clone())
            .threadFactory(Server::lowPriority)
            .clusteredService(service)
            .logFragmentLimit(settings.number("fragments"))
            .idleStrategySupplier(() -> settings.idle("idle")));

    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    while (input.readLine() != null) {
      System.out.println(
          (consensus.clusterNodeRoleCounter().get() == Cluster.Role.LEADER.code() ? 1 : 0)
              + " "
              + service.applied.get()
              + " "
              + consensus.electionCounter().get()
              + " "
              + driver
                  .context()
                  .systemCounters()
                  .get(SystemCounterDescriptor.NAK_MESSAGES_SENT)
                  .get());
    }
  }
}
