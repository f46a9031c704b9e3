package dev.understudy.cli;

import static dev.understudy.cli.SavedInboxes.assertRestores;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.ObjectStore.Fate;
import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.storage.LoopbackBuckets;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever befalls a request, the last backup that has succeeded restores whole. */
@Timeout(900)
@Order(0)
class BucketFaultsTest {
  private static @Nullable ObjectStore sharedStore;
  private static @Nullable SavedInboxes sharedSource;

  private final ObjectStore store = Objects.requireNonNull(sharedStore);
  private final SavedInboxes source = Objects.requireNonNull(sharedSource);

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    sharedStore = new ObjectStore(directory);
    sharedSource = new SavedInboxes(directory, 2);
  }

  @AfterAll
  static void stop() throws Exception {
    Stream.ofNullable(sharedStore).forEach(ObjectStore::close);
    if (sharedSource != null) {
      sharedSource.down();
    }
  }

  private Storage direct(String prefix) {
    return LoopbackBuckets.at(prefix, store.port);
  }

  private void save(String prefix, boolean archives, BiFunction<String, String, Fate> fates)
      throws IOException {
    try (ObjectStore.Relay relay = store.new Relay(fates)) {
      source.save(LoopbackBuckets.at(prefix, relay.port()), archives);
    }
  }

  private List<String> writeAndSave(String prefix, boolean archives) throws IOException {
    List<String> written = source.write(4);
    source.save(direct(prefix), archives);
    return written;
  }

  /** So that the next command need not wait until this one's presence has lapsed. */
  private static Fate deniedUnlessLeaving(String method, String path) {
    return method.equals("DELETE") && path.contains("/busy/") ? Fate.PASSED : Fate.DENIED;
  }

  /** A denial lasts, and so ends the command at that request as a crash would. */
  private static BiFunction<String, String, Fate> at(int number, Fate fate) {
    AtomicInteger requests = new AtomicInteger();
    return (method, path) -> {
      int own = requests.getAndIncrement();
      if (fate == Fate.DENIED && own >= number) {
        return deniedUnlessLeaving(method, path);
      }
      return own == number ? fate : Fate.PASSED;
    };
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"PASSED", "CONDITION_IGNORED", "SWALLOWED"})
  void eachRequestInTurn(Fate fate) throws Exception {
    for (boolean archives : List.of(false, true)) {
      String prefix = "turns/" + fate + "-" + archives;
      List<String> saved = new ArrayList<>(writeAndSave(prefix, archives));
      saved.addAll(source.write(4));
      AtomicInteger requests = new AtomicInteger();
      save(
          prefix,
          archives,
          (method, path) -> {
            requests.incrementAndGet();
            return Fate.PASSED;
          });
      List<Integer> numbers = IntStream.range(0, requests.get()).boxed().toList();
      for (int number : Cases.some(numbers, archives ? 1 : 2, 31L * fate.ordinal())) {
        tryOne(prefix, archives, number, fate, saved);
      }
      saved.addAll(writeAndSave(prefix, archives));
      assertRestores(saved, direct(prefix), prefix);
    }
  }

  private void tryOne(String prefix, boolean archives, int number, Fate fate, List<String> saved)
      throws IOException {
    boolean mayFail = fate == Fate.DENIED || fate == Fate.UNLISTED;
    List<String> written = source.write(4);
    try {
      save(prefix, archives, at(number, fate));
      saved.addAll(written);
    } catch (IOException | UncheckedIOException | CompletionException | Failure failed) {
      if (!mayFail) {
        throw new AssertionError(prefix + ", request " + number, failed);
      }
    }
    try (ObjectStore.Relay relay = store.new Relay(at(number, mayFail ? Fate.PASSED : fate))) {
      assertRestores(saved, LoopbackBuckets.at(prefix, relay.port()), prefix + ", " + number);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_AFTER_HEAD", "EMPTIED", "UNLISTED"})
  void aBrokenListingCostsNoFileOfTheLastBackup(Fate fate) throws Exception {
    String prefix = "files-" + fate;
    List<String> saved = writeAndSave(prefix, false);
    // The relay's second page then has the partitions, and its first the list of what counts.
    long others =
        store.keysUnder(prefix + "/files/").stream()
            .filter(key -> key.compareTo(prefix + "/files/l") < 0)
            .count();
    for (long filler = others; filler < 20; filler++) {
      store.send("PUT", "/chat/" + prefix + "/files/other" + filler, new byte[1]);
    }
    source.write(4);
    AtomicBoolean hasBroken = new AtomicBoolean();
    assertThrows(
        Exception.class,
        () ->
            save(
                prefix,
                false,
                (method, path) -> {
                  if (path.contains("continuation-token") && !hasBroken.getAndSet(true)) {
                    return fate;
                  }
                  boolean saves = method.equals("PUT") && path.contains("/files/partition-");
                  return saves ? Fate.DENIED : Fate.PASSED;
                }));
    assertTrue(hasBroken.get());
    assertRestores(saved, direct(prefix), prefix);
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_AFTER_HEAD", "UNLISTED"})
  void aBrokenListingDoesNotShortenAnArchive(Fate fate) throws Exception {
    String prefix = "logs-" + fate;
    List<String> saved = new ArrayList<>(writeAndSave(prefix, true));
    saved.addAll(writeAndSave(prefix, true));
    AtomicBoolean hasBroken = new AtomicBoolean();
    source.write(4);
    assertThrows(
        Exception.class,
        () ->
            save(
                prefix,
                true,
                (method, path) -> {
                  if (path.matches(".*prefix=.*(/|%2F)logs.*") && !hasBroken.getAndSet(true)) {
                    return fate;
                  }
                  return method.equals("PUT") && path.contains("/logs/")
                      ? Fate.DENIED
                      : Fate.PASSED;
                }));
    assertTrue(hasBroken.get());
    assertRestores(saved, direct(prefix), prefix);
  }

  /** Only a saved partition or an archive's missing end can be made up for from the cluster. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void eachObjectInTurn(boolean archives, boolean removes) throws Exception {
    String first = "harmed/" + archives + "-" + removes;
    List<String> saved = new ArrayList<>(writeAndSave(first, archives));
    saved.addAll(writeAndSave(first, archives));
    List<String> keys = store.keysUnder(first + "/");
    for (String victim : Cases.some(keys, 2, removes ? 1 : 2)) {
      String prefix = first + "-" + keys.indexOf(victim);
      for (String key : keys) {
        byte[] bytes = store.send("GET", "/chat/" + key, new byte[0]).body();
        bytes[bytes.length / 2] ^= key.equals(victim) ? (byte) 1 : 0;
        if (!removes || !key.equals(victim)) {
          store.send("PUT", "/chat/" + prefix + key.substring(first.length()), bytes);
        }
      }
      assertMendedOrRefused(prefix, archives, victim, saved);
    }
  }

  private void assertMendedOrRefused(
      String prefix, boolean archives, String victim, List<String> saved) throws IOException {
    try {
      assertRestores(saved, direct(prefix), victim);
    } catch (IllegalArgumentException | CompletionException | Failure refused) {
      assertTrue(String.valueOf(refused.getMessage()).contains(prefix), victim + ": " + refused);
    }
    try {
      source.save(direct(prefix), archives);
    } catch (IllegalArgumentException | Failure refused) {
      assertFalse(victim.contains("/partition-"), victim + ": " + refused);
      return;
    }
    assertRestores(saved, direct(prefix), victim);
  }

  @Test
  void anUploadThatIsNoLongerReadIsRepeated(@TempDir Path scratch) throws Exception {
    AtomicInteger uploads = new AtomicInteger();
    try (ObjectStore.Relay relay =
            store
            .new Relay(
                (method, path) ->
                    path.contains("/large.") && uploads.getAndIncrement() == 0
                        ? Fate.STALLED_IN_REQUEST
                        : Fate.PASSED);
        Storage storage = LoopbackBuckets.at("stalled", relay.port())) {
      storage.beginWriting();
      Path draft = Files.write(scratch.resolve("draft"), new byte[16 << 20]);
      Path file = storage.root().resolve("large");
      Waiting.inBackground(
              "upload",
              () -> {
                storage.put(draft, file);
                return true;
              })
          .get(2, TimeUnit.MINUTES);
      storage.verify(Set.of(file));
    }
  }

  @Test
  void objectsThatAreNotABackupsStay() throws Exception {
    List<String> foreign =
        List.of(
            "foreign/busy/report.pdf",
            "foreign/busy/writer.txt",
            "foreign/logs/web.00000000.0000000000000000",
            "foreign/shares/00000000.pdf");
    for (String key : foreign) {
      store.send("PUT", "/chat/" + key, new byte[1]);
    }
    // By then a presence would have lapsed.
    Waiting.millis(12_000);
    writeAndSave("foreign", false);
    assertEquals(
        foreign, store.keysUnder("foreign/").stream().filter(foreign::contains).sorted().toList());
  }

  @Test
  void aRestoreThatMayNotDeleteSucceeds() throws Exception {
    List<String> saved = writeAndSave("undeleted", false);
    try (ObjectStore.Relay relay =
        store.new Relay((method, path) -> method.equals("DELETE") ? Fate.DENIED : Fate.PASSED)) {
      assertRestores(saved, LoopbackBuckets.at("undeleted", relay.port()), "no deleting");
    }
  }

  @Test
  void aCommandDoesNotWaitForEveryTryToDeleteItsPresence() throws Exception {
    List<String> saved = writeAndSave("silent", false);
    AtomicInteger tries = new AtomicInteger();
    BiFunction<String, String, Fate> fates =
        (method, path) -> {
          if (!method.equals("DELETE")) {
            return Fate.PASSED;
          }
          tries.incrementAndGet();
          return Fate.STALLED_IN_REQUEST;
        };
    try (ObjectStore.Relay relay = store.new Relay(fates)) {
      assertRestores(saved, LoopbackBuckets.at("silent", relay.port()), "silent at the end");
      assertTrue(tries.get() < 10, "it has waited for " + tries + " tries");
    }
  }

  @Test
  void aRestoreThatBeginsJustBeforeACommitKeepsItsBackup() throws Exception {
    List<String> saved = writeAndSave("read", false);
    source.write(4);
    CompletableFuture<Boolean> isCommitting = new CompletableFuture<>();
    CompletableFuture<Boolean> isReading = new CompletableFuture<>();
    CountDownLatch looks = new CountDownLatch(2);
    CompletableFuture<Void> saving =
        Waiting.inBackground(
            "backup",
            () -> {
              try {
                save(
                    "read",
                    false,
                    (method, path) -> {
                      if (method.equals("PUT") && path.contains("/files/backup.json")) {
                        isCommitting.complete(true);
                        isReading.join();
                      } else if (isReading.isDone() && path.matches(".*prefix=.*busy.*")) {
                        looks.countDown();
                      }
                      return Fate.PASSED;
                    });
              } finally {
                isCommitting.complete(false);
                looks.countDown();
                looks.countDown();
              }
              return true;
            });
    assertTrue(isCommitting.join());
    try (SavedBackup reading = new SavedBackup(direct("read"))) {
      isReading.complete(true);
      looks.await();
      assertRestores(saved, reading, "beside a commit");
    }
    saving.join();
    assertEquals(2, store.keysUnder("read/files/partition-").size());
  }

  @Test
  void anArchivesObjectsAreReadManyAtOnce() throws Exception {
    Path archive;
    try (Storage storage = direct("ahead")) {
      storage.beginWriting();
      archive = storage.root().resolve("log-1.archive");
      try (Storage.Appender log = storage.append(archive, Path.of(archive + "-end"), 0)) {
        for (int at = 0; at < 16; at++) {
          log.write(new byte[] {(byte) at});
          log.sync(at + 1, new byte[1]);
        }
      }
    }
    CompletableFuture<Boolean> lastIsAsked = new CompletableFuture<>();
    try (ObjectStore.Relay relay =
            store
            .new Relay(
                (method, path) -> {
                  if (path.matches(".*/logs/.*f")) {
                    lastIsAsked.complete(true);
                  }
                  return !path.contains("/logs/")
                          || lastIsAsked.completeOnTimeout(false, 20, TimeUnit.SECONDS).join()
                      ? Fate.PASSED
                      : Fate.DENIED;
                });
        Storage storage = LoopbackBuckets.at("ahead", relay.port());
        InputStream in = storage.open(archive, 0)) {
      for (int at = 0; at < 16; at++) {
        assertEquals(at, in.read());
      }
      assertEquals(-1, in.read());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"files/partition-", "logs/"})
  void aRunningArchiveNoticesADeletedObject(String folder, @TempDir Path scratch) throws Exception {
    String prefix = "running-" + folder.charAt(0);
    writeAndSave(prefix, true);
    writeAndSave(prefix, true);
    try (Run archive =
        Run.inShell(
            ObjectStore.variables(store.port) + "exec \"$@\"",
            scratch,
            "backup",
            source.node.option(),
            "--to=s3://chat/" + prefix,
            "--archive=forever",
            "--resume")) {
      archive.awaitOutput("The archive goes on");
      store.send("DELETE", "/chat/" + store.keysUnder(prefix + "/" + folder).get(0), new byte[0]);
      archive.refuses(1, "no longer whole");
    }
  }
}
