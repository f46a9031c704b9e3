package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.reach.MemberLocations;
import dev.understudy.state.snapshot.Frames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a real backup with an archive of an emulated cluster. It stands in for the threads of
 * {@link BackupWriter} and {@link Archiver}, which wait in real time.
 */
public final class EmulatedBackup implements LogTail.Listener, Snapshots, AutoCloseable {
  private static final long PAUSE_NANOS = 250_000_000;

  private final Environment env;
  private final BackupDirectory directory;
  private final int partitions;
  private final MemberLocations memberLocations;
  private final LogLinks links;
  private final ObjIntConsumer<Position> tail;
  private final Copies copies;
  private final Map<Integer, SnapshotFile> fetched = new TreeMap<>();
  private final Map<Integer, BackupManifest.Part> saved = new TreeMap<>();
  private final List<Position> reached;
  private final BackupManifest plan;
  private final ArchiveFile file;
  private final ArchiveWriter writer;
  private Archive.End synced;
  private long savedByMillis = Long.MIN_VALUE;
  private boolean hasForked;

  /** The starts were asked for before that time of the cluster. */
  public EmulatedBackup(
      Environment env,
      String address,
      Schema schema,
      List<Position> starts,
      long beganMillis,
      Path into)
      throws IOException {
    this.env = env;
    directory = new BackupDirectory(into);
    partitions = starts.size();
    reached = new ArrayList<>(starts);
    plan =
        new BackupManifest(
            address,
            Instant.ofEpochMilli(beganMillis).toString(),
            schema.encode(),
            List.of(),
            starts);
    synced = new Archive.End(0, beganMillis);
    file = new ArchiveFile(directory, plan, synced);
    writer = new ArchiveWriter(file, partitions, new GapTimes(null), env::wallMillis, () -> synced);
    Switchboard switchboard = new Switchboard(env, ClusterAddress.idIn(address), Member.NOBODY);
    memberLocations = new MemberLocations(env, switchboard, Address.parseAll(address));
    links = new LogLinks(env, switchboard);
    copies =
        Copies.receiving(env, switchboard, this, new CopySettings(false, 1, Long.MAX_VALUE, 3));
    tail = LogTail.start(env, switchboard, starts, this);
    IntStream.range(0, partitions).forEach(this::saveFirst);
    keepSyncing();
  }

  private void keepSyncing() {
    synced = writer.end();
    env.schedule(PAUSE_NANOS, this::keepSyncing);
  }

  private void saveFirst(int partition) {
    save(
        partition,
        (part, traced) -> {
          saved.put(partition, part);
          savedByMillis = Math.max(savedByMillis, traced.wallMillis());
        });
  }

  private void save(int partition, BiConsumer<BackupManifest.Part, LogMessage.Traced> then) {
    Runnable arrived =
        () -> {
          SnapshotFile copy = Objects.requireNonNull(fetched.get(partition));
          BackupManifest.Part part = assertDoesNotThrow(copy::check).part();
          trace(partition, traced -> then.accept(part, traced));
        };
    trace(
        partition,
        end ->
            copies.receive(
                partition, end.latestIndex(), () -> membersOf(partition), false, arrived));
  }

  private List<Address> membersOf(int partition) {
    memberLocations.doubt(partition);
    return memberLocations.known(partition);
  }

  private void trace(int partition, Consumer<LogMessage.Traced> then) {
    Consumer<LogMessage> answered =
        answer -> {
          if (!(answer instanceof LogMessage.Traced traced)) {
            env.schedule(PAUSE_NANOS, () -> trace(partition, then));
          } else if (traced.holds() && !hasForked) {
            then.accept(traced);
          } else {
            hasForked = true;
          }
        };
    List<Address> members = membersOf(partition);
    if (members.isEmpty()) {
      answered.accept(new LogMessage.NotNow(0));
    } else {
      links.ask(
          members.get(0),
          tag -> new LogMessage.Trace(tag, partition, reached.get(partition)),
          LogLinks.PATIENCE_NANOS,
          answered);
    }
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    SnapshotFile copy = directory.file(partition, new Position(index, term));
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    return new Import() {
      @Override
      public void add(byte[] block, Completion done) {
        Encoder frame = new Encoder(block.length + Long.BYTES);
        Frames.append(frame, frames.size(), out -> out.putRaw(block, 0, block.length));
        frames.writeBytes(frame.toBytes());
        done.onComplete(null);
      }

      @Override
      public void finish(Completion done) {
        if (Files.notExists(copy.path())) {
          assertDoesNotThrow(() -> Files.write(copy.path(), frames.toByteArray()));
        }
        fetched.put(partition, copy);
        done.onComplete(null);
      }

      @Override
      public void abandon() {}
    };
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    memberLocations.lookUp(partition, true, then);
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {
    if (!hasForked) {
      assertDoesNotThrow(() -> writer.add(partition, run, schema));
      reached.set(partition, new Position(run.lastIndex(), run.term()));
    }
  }

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    if (!hasForked) {
      writer.onCaughtUp(partition, time);
    }
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    if (cause == LogTail.Break.FORKED) {
      hasForked = true;
    } else if (!saved.containsKey(partition)) {
      env.schedule(PAUSE_NANOS, () -> onBroken(partition, cause));
    } else {
      save(
          partition,
          (part, traced) -> {
            assertDoesNotThrow(() -> writer.beginLeg(partition, part, traced));
            reached.set(partition, part.position());
            tail.accept(part.position(), partition);
          });
    }
  }

  /** Whether the archive has passed the saving of every partition. */
  public boolean isComplete() {
    return saved.size() == partitions && synced.throughMillis() > savedByMillis;
  }

  public long savedByMillis() {
    return savedByMillis;
  }

  public long throughMillis() {
    return synced.throughMillis();
  }

  /** Leaves the files as a kill would. */
  @Override
  public void close() throws IOException {
    file.sync(synced);
    file.close();
    directory.write(
        directory.finished(),
        new BackupManifest(
            plan.cluster(),
            plan.began(),
            plan.schema(),
            List.copyOf(saved.values()),
            plan.starts()));
  }

  /** A cluster of e2c9c0e7 refuses marks of any format but the first. */
  private static void assertFitsAnyRelease(byte[] group, byte[] key, byte[] value) {
    if (Marks.isGroup(group)) {
      assertEquals(1, value[0], "the format of a restored mark");
    }
  }

  /** The steps that a restore sends to each partition, and the time that it names. */
  public record Restore(List<List<RestoreStep>> steps, long throughMillis) {
    /** Throws {@link IllegalArgumentException} if it is refused. */
    public static Restore of(Path from, Schema schema, int partitions, @Nullable Instant at)
        throws IOException {
      try (SavedBackup backup = new SavedBackup(from)) {
        RestoredRows rows = new RestoredRows(backup, schema, partitions, at, 1);
        List<ArchiveCut> cuts = rows.check(ids -> {});
        long id = backup.id(at);
        List<List<RestoreStep>> all = new ArrayList<>();
        for (int partition = 0; partition < partitions; partition++) {
          List<RestoreStep> own = new ArrayList<>(List.of(RestoreStep.bare(id, 0, false)));
          Steps steps = new Steps(id, (step, bytes) -> own.add(step));
          long last = steps.end(rows.read(partition, cuts, steps));
          own.add(RestoreStep.bare(id, last, true));
          all.add(own);
        }
        rows.leaveOutTermEnds();
        for (int partition = 0; partition < partitions; partition++) {
          rows.read(partition, cuts, EmulatedBackup::assertFitsAnyRelease);
        }
        return new Restore(all, RestoredRows.through(cuts).toEpochMilli());
      } catch (CompletionException failed) {
        throw failed.getCause() instanceof IllegalArgumentException refusal ? refusal : failed;
      }
    }
  }
}
